"""While a subscription's volume hangs, `watch` on a local directory hangs, and its repetitions freeze the whole daemon.

Steps: ben subscribes into a directory on a FUSE volume, like a NAS. Its server stops. He runs `watch` on a local
directory, interrupts it, and repeats it (the daemon has up to 4 worker threads). Then he runs `status`.

Promises: L5. Expected: `status` answers. --control does not stop the server.
"""

import os
import signal
import sys
import time

import lib
import steps

MAX_WORKER_COUNT = 4


def run_scenario(world):
    ben = world.add("ben")
    source_directory, mount_point, export_directory = (f"{world.dir}/{name}" for name in ("server", "nas", "exports"))
    lib.sh(f"mkdir -p {source_directory}/incoming {export_directory}")
    with steps.mount_fuse(["bindfs", "-f", source_directory], mount_point) as server:
        steps.run_command(ben, "subscribe", f"{mount_point}/incoming")
        if "--control" not in sys.argv:
            server.send_signal(signal.SIGSTOP)
            # The kernel caches attributes for 1 s.
            time.sleep(2)
        exit_codes = [ben.cli("watch", export_directory, limit=2)[0] for _ in range(MAX_WORKER_COUNT)]
        result = ben.cli("status", limit=15)
    world.expect(result[0] == 0, "status answers", exit_codes, result)


lib.run(run_scenario, sys.argv[1], os.environ.get("RECORD_DIRECTORY"))
