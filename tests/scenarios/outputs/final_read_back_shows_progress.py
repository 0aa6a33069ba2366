"""On a slow drive, a fetch shows `fetching` at 100% for half of its time, without any progress.

Steps: ben fetches to an ext4 volume that reads 10 MB/s. Another program sets the staged file's mode, so
the whole read-back follows the last piece.

Promise: C7. Expected: `transfers` and the command line show the phase `verifying`, whose counter advances.
"""

import glob
import os
import sys
import threading

import lib
import steps

FILE_BYTES = 80_000_000


def run_scenario(world):
    sharer, fetcher = world.add("ana", lan_rate_limit="20 MB/s"), world.add("ben", quota="1 kB")
    file_id = steps.share_path(world, sharer, world.source(FILE_BYTES))
    volume, _ = steps.mount_ext4(world, 400)
    device_number, replies, counters, tables = os.stat(volume).st_dev, [], set(), []
    fetch = threading.Thread(target=lambda: replies.append(fetcher.fetch(file_id, 120, f"{volume}/cut.mov")))
    try:
        steps.limit_device(device_number, 10_000_000, 0)
        fetch.start()
        steps.require(lib.wait(lambda: steps.get_completed_bytes(fetcher), 60, 0.05), "the fetch did not start")
        os.chmod(*glob.glob(f"{volume}/.reelswarm-staging-*/content"), 0o644)
        while fetch.is_alive():
            fetch.join(0.2)
            for transfer in fetcher.get("transfers")["transfers"]:
                if transfer["phase"] == "verifying":
                    counters.add(transfer["verified_bytes"])
                    tables.append(fetcher.cli("transfers")[1])
    finally:
        steps.limit_device(device_number, 0, 0)
    steps.require(not lib.err(replies[0]), replies)
    world.expect(len(counters) > 1 and max(counters) <= FILE_BYTES, "the final read has a counter", sorted(counters))
    world.expect(any("verifying" in table for table in tables), "the command line names the phase", tables[:1])


lib.run(run_scenario, sys.argv[1])
