"""A job that starts while the store's volume stalls fails for good, although the volume returns.

Steps:
1. ben's store is on a FUSE volume, like a NAS. Its server stops for 26 s. The store is probed each second.
2. 23 s into the stall, ben queues a fetch to his local disk.

Promises: A1, and Robustness (a pause may cost only time).
Expected: as at 62e5c46, the job ends after the volume has returned.
--control does not stop the server.
"""

import os
import signal
import subprocess
import sys
import time

import lib


def stall_store(world, server, mount_point):
    assert lib.wait(lambda: os.path.ismount(mount_point), 10)
    ana = world.add("ana", machine="ana")
    ben = world.add("ben", machine="ben", store_directory=mount_point, scrub_interval="1s", quota="1 kB")
    file_id = ana.share(saved=0)
    assert lib.wait(lambda: file_id in ben.ids(), 20)
    if "--control" not in sys.argv:
        server.send_signal(signal.SIGSTOP)
        time.sleep(23)
    result = ben.cli("fetch", file_id, "--output", f"{ben.out}/cut.mov", "--no-wait", limit=10)
    assert result[0] == 0, result
    time.sleep(3)
    server.send_signal(signal.SIGCONT)
    has_output = lib.wait(lambda: os.path.exists(f"{ben.out}/cut.mov"), 15)
    world.expect(has_output, "the job ends after the stall", ben.get("jobs"))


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
