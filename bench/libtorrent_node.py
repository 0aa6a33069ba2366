"""One libtorrent peer: `libtorrent_node.py ADDRESS JOB_JSON`.

Prints "ready", reads a JSON list of peer addresses from stdin, and prints "done" once the file is written.
"""

import json
import sys
from typing import Any

import libtorrent


def main() -> None:
    address, job = sys.argv[1], json.loads(sys.argv[2])
    settings: Any = {
        "listen_interfaces": f"{address}:{job['port']}",
        "enable_dht": False,
        "dht_bootstrap_nodes": "",
        "enable_lsd": False,
        "enable_upnp": False,
        "enable_natpmp": False,
        "enable_outgoing_utp": False,
        "enable_incoming_utp": False,
        "alert_mask": libtorrent.alert_category.status | libtorrent.alert_category.storage,
        **job["settings"],
    }
    # flags=0 omits peer exchange, so the peer list defines the topology.
    client = libtorrent.session(settings, flags=0)
    parameters = libtorrent.load_torrent_file(job["torrent_path"])
    parameters.save_path = job["output_directory"]
    parameters.flags &= ~(libtorrent.torrent_flags.paused | libtorrent.torrent_flags.auto_managed)
    for flag in job["flags"]:
        parameters.flags |= getattr(libtorrent.torrent_flags, flag)
    handle = client.add_torrent(parameters)
    print("ready", flush=True)
    for peer_address in json.loads(sys.stdin.readline()):
        handle.connect_peer((peer_address, job["port"]))
    is_finished = False
    while True:
        client.wait_for_alert(1000)
        for alert in client.pop_alerts():
            # A torrent finishes when its pieces are hashed, which can be before they are written.
            if isinstance(alert, libtorrent.torrent_finished_alert):
                is_finished = True
                handle.flush_cache()
            elif is_finished and isinstance(alert, libtorrent.cache_flushed_alert):
                print("done", flush=True)


if __name__ == "__main__":
    main()
