"""Transfers stall once a stateful firewall has expired the idle lanes of a link whose primary connection stays in use.

Steps: a fetch of 68 MB opens lanes between two devices. Then every packet of those idle TCP connections is dropped,
as by a firewall or NAT after its idle timeout. The primary connection and all new connections still work. The
fetcher deletes its output and fetches a second file.
Promises B20, F4: a fetch waits only while no seeder is live.
Expected: the second fetch completes within 120 s. `--control` drops nothing. `--wan` puts the devices in two sites.
"""

import re
import subprocess
import sys
import time

import lib

FILE_BYTES = 68_000_000


def list_connections(node):
    """Returns the ephemeral port and the transferred bytes of each established connection of `node`."""
    output = subprocess.check_output(["nsenter", "--net=" + node.ns, "ss", "-HOtni", "state", "established"], text=True)
    return {
        max(map(int, re.findall(r"\.2:(\d+)", line))): sum(
            map(int, re.findall(r"bytes_(?:acked|received):(\d+)", line))
        )
        for line in output.splitlines()
    }


def share_and_fetch(sharer, fetcher, timeout_seconds):
    file_id = sharer.share(size=FILE_BYTES, saved=0)
    assert file_id, sharer.last
    return fetcher.fetch(file_id, timeout=timeout_seconds)


def run_scenario(world):
    sharer, fetcher = world.add("a"), world.add("b", site="sydney" if "--wan" in sys.argv else "london")
    world.converge()
    primary_ports = set(list_connections(fetcher))
    assert not lib.err(share_and_fetch(sharer, fetcher, 40))
    time.sleep(4)
    lane_ports = set(list_connections(fetcher)) - primary_ports
    assert lane_ports and primary_ports & set(list_connections(fetcher)), list_connections(fetcher)
    if "--control" not in sys.argv:
        for port in lane_ports:
            lib.sh("nft -f -", f"add rule ip t f tcp sport {port} drop\nadd rule ip t f tcp dport {port} drop\n")
    start_time = time.monotonic()
    reply = share_and_fetch(sharer, fetcher, 120)
    world.expect(
        not lib.err(reply),
        "the second fetch completes",
        f"seconds={time.monotonic() - start_time:.1f}",
        f"lane_count={len(lane_ports)}",
        reply.get("error"),
        [node.state() for node in (sharer, fetcher)],
    )


lib.run(run_scenario, sys.argv[1])
