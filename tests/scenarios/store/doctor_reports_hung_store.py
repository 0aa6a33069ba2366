"""`doctor` prints nothing and never ends while the store's volume hangs.

Steps: ana's store is on a FUSE volume, like a NAS. Its server stops, and she runs `doctor`.

Promise: O10. Expected: exit 1 with an error that names the store. --control does not stop the server.
"""

import os
import signal
import subprocess
import sys
import time

import lib


def stall_store(world, server, mount_point):
    assert lib.wait(lambda: os.path.ismount(mount_point), 10)
    ana = world.add("ana", store_directory=mount_point)
    is_control = "--control" in sys.argv
    if not is_control:
        server.send_signal(signal.SIGSTOP)
        # The kernel caches attributes for 1 s.
        time.sleep(2)
    result = ana.cli("doctor", limit=25)
    world.expect(result[0] == 0 if is_control else result[0] == 1 and "store" in result[1], "doctor reports", result)


def run_scenario(world):
    source_directory, mount_point = f"{world.dir}/export", f"{world.dir}/nas"
    lib.sh(f"mkdir {source_directory} {mount_point}")
    server = subprocess.Popen(["bindfs", "-f", source_directory, mount_point])
    world.mounts.append(mount_point)
    try:
        stall_store(world, server, mount_point)
    finally:
        server.kill()


lib.run(run_scenario, sys.argv[1], os.environ.get("RECORD_DIRECTORY"))
