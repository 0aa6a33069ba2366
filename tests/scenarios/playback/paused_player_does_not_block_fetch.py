"""A fetch to a local drive hangs if another fetch of the file writes to a stalled volume and a player is paused.

Expected: that fetch completes, and the player gets the rest of the file. Needs bindfs. --control leaves out the player.
"""

import ctypes
import http.client
import os
import signal
import subprocess
import sys
import time
import urllib.parse

import lib


def run_scenario(world):
    ana, ben = world.add("ana", lan_rate_limit="8 MB/s"), world.add("ben", quota="1 kB")
    file_id = ana.share(64 * lib.MB, saved=0)
    assert lib.wait(lambda: ana.has_copy(file_id), 60) and world.converge()
    export_directory, mount_point = world.dir + "/export", world.dir + "/nas"
    lib.sh(f"mkdir {export_directory} {mount_point}")
    server = subprocess.Popen(["bindfs", "-f", export_directory, mount_point])
    try:
        assert lib.wait(lambda: os.path.ismount(mount_point), 20)
        world.mounts.append(mount_point)
        url = urllib.parse.urlparse(ben.post("play", file=file_id)["url"])
        for directory in (mount_point, ben.out):
            assert ben.cli("fetch", file_id, "-o", directory + "/cut.mov", "--no-wait")[0] == 0
        if "--control" not in sys.argv:
            with open(ben.ns) as namespace:
                assert ctypes.CDLL(None).setns(namespace.fileno(), 0x40000000) == 0  # CLONE_NEWNET
            connection = http.client.HTTPConnection(url.netloc, timeout=90)
            connection.request("GET", url.path)
            response = connection.getresponse()
            content = response.read(lib.MB)
        time.sleep(1)
        server.send_signal(signal.SIGSTOP)
        start_time = time.monotonic()
        is_complete = lib.wait(lambda: os.path.exists(ben.out + "/cut.mov"), 50)
        world.expect(is_complete, "the fetch to the local drive completes", time.monotonic() - start_time)
        if is_complete and "--control" not in sys.argv:
            with open(ben.out + "/cut.mov", "rb") as output:
                world.expect(content + response.read() == output.read(), "the playback continues")
    finally:
        server.kill()


lib.run(run_scenario, sys.argv[1])
