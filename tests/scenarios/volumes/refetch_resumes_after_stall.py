"""A fetch from the device's own earlier output does not resume after that output's volume has stalled for over 10 s.

Steps: ben has the file only as an output on bindfs, and the sharer is offline. The volume stops answering for 14 s,
like disks that spin up, while ben fetches the file to his local disk. Expected: exit 0. --control stalls for 5 s.
"""

import json
import os
import signal
import subprocess
import sys
import threading

import lib

STALL_SECONDS = 5 if "--control" in sys.argv else 14


def run_scenario(world):
    ana, ben = world.add("ana"), world.add("ben", quota="1 kB")
    file_id = ana.share(4 * lib.MB, saved=0)
    assert lib.wait(lambda: ana.has_copy(file_id), 30) and world.converge()
    export_directory, mount_point = world.dir + "/export", world.dir + "/nas"
    lib.sh(f"mkdir {export_directory} {mount_point}")
    server = subprocess.Popen(["bindfs", "-f", export_directory, mount_point])
    try:
        assert lib.wait(lambda: os.path.ismount(mount_point), 20)
        world.mounts.append(mount_point)
        assert ben.cli("fetch", file_id, "-o", mount_point + "/cut.mov")[0] == 0
        assert lib.wait(lambda: ben.device_id in json.dumps(ana.get("seeders", file=file_id)), 40)
        ana.stop()
        server.send_signal(signal.SIGSTOP)
        threading.Timer(STALL_SECONDS, server.send_signal, [signal.SIGCONT]).start()
        result = ben.cli("fetch", file_id, "-o", ben.out + "/cut.mov", "--timeout", 50)
        world.expect(result[0] == 0, "the fetch completes once the volume answers", result)
    finally:
        server.kill()


lib.run(run_scenario, sys.argv[1])
