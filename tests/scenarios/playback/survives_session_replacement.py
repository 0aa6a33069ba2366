"""A playback is truncated if one of two fetches of its file writes to a volume that stalls for 15 s.

Needs bindfs. --control stalls the volume for 3 s.
"""

import ctypes
import hashlib
import http.client
import os
import signal
import subprocess
import sys
import threading
import urllib.parse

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
        url = urllib.parse.urlparse(ben.post("play", file=file_id)["url"])
        for directory in (mount_point, ben.out):
            assert ben.cli("fetch", file_id, "-o", directory + "/cut.mov", "--no-wait")[0] == 0
        with open(ben.ns) as namespace:
            assert ctypes.CDLL(None).setns(namespace.fileno(), 0x40000000) == 0  # CLONE_NEWNET
        connection = http.client.HTTPConnection(url.netloc, timeout=90)
        connection.request("GET", url.path)
        response = connection.getresponse()
        content = response.read(lib.MB)
        server.send_signal(signal.SIGSTOP)
        threading.Timer(3 if IS_CONTROL else 15, server.send_signal, [signal.SIGCONT]).start()
        try:
            content += response.read()
        except http.client.IncompleteRead as error:
            content += error.partial
        is_complete = hashlib.sha256(content).hexdigest() == world.files[file_id]["sha"]
        world.expect(is_complete, "the playback delivers the whole file", len(content))
    finally:
        server.kill()


lib.run(run_scenario, sys.argv[1])
