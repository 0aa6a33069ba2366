"""A fetch to a network volume that hangs stops a second fetch of the same file to the local disk.

Needs bindfs. Promise: F19. Expected: the second fetch exits 0. --control leaves the volume running.
"""

import os
import signal
import subprocess
import sys

import lib

IS_CONTROL = "--control" in sys.argv


def run_scenario(world):
    ana, ben = world.add("ana", lan_rate_limit="2 MB/s"), world.add("ben", quota="1 kB")
    file_id = ana.share(12 * lib.MB, saved=0)
    assert lib.wait(lambda: ana.has_copy(file_id), 60) and world.converge()
    export_directory, mount_point = world.dir + "/export", world.dir + "/nas"
    lib.sh(f"mkdir {export_directory} {mount_point}")
    server = subprocess.Popen(["bindfs", "-f", export_directory, mount_point])
    try:
        assert lib.wait(lambda: os.path.ismount(mount_point), 20)
        world.mounts.append(mount_point)
        assert ben.cli("fetch", file_id, "-o", mount_point + "/cut.mov", "--no-wait")[0] == 0
        assert lib.wait(lambda: (ben.get("progress", file=file_id)["transfer"] or {}).get("completed_bytes"), 60, 0.05)
        if not IS_CONTROL:
            server.send_signal(signal.SIGSTOP)
        result = ben.cli("fetch", file_id, "-o", ben.out + "/cut.mov", "--timeout", 70)
        world.expect(result[0] == 0, "the fetch to the local disk completes", result)
    finally:
        server.kill()


lib.run(run_scenario, sys.argv[1])
