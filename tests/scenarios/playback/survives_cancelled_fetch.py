"""A playback hangs if a fetch of its file is cancelled while that writes a piece.

strace delays the writes to the staging. Promise: F14. Expected: the player gets the file. --control cancels nothing.
"""

import contextlib
import ctypes
import glob
import http.client
import os
import subprocess
import sys
import time
import urllib.parse

import lib
from steps import get_completed_bytes, write_file

WRITE_CALLS = "pwrite64,pwritev,pwritev2"


def run_scenario(world):
    ana, ben = world.add("ana", lan_rate_limit="2 MB/s"), world.add("ben", quota="1 kB")
    write_file(f"{world.dir}/cut.bin", 12 * lib.MB)
    file_id = ana.share(source=f"{world.dir}/cut.bin", saved=0)
    assert lib.wait(lambda: ana.has_copy(file_id), 60) and world.converge()
    url = urllib.parse.urlparse(ben.post("play", file=file_id)["url"])
    with open(ben.ns) as namespace:
        assert ctypes.CDLL(None).setns(namespace.fileno(), 0x40000000) == 0  # CLONE_NEWNET
    assert ben.cli("fetch", file_id, "-o", ben.out + "/cut.mov", "--no-wait")[0] == 0
    assert lib.wait(lambda: get_completed_bytes(ben), 60, 0.05)
    connection = http.client.HTTPConnection(url.netloc, timeout=40)
    connection.request("GET", url.path)
    response, content = connection.getresponse(), None
    (staged_path,) = glob.glob(f"{ben.out}/.reelswarm-staging-*/content")
    injection = f"inject={WRITE_CALLS}:delay_exit=5000000"
    command = ["strace", "-f", "-p", str(ben.proc.pid), "-o", os.devnull, "-e", f"trace={WRITE_CALLS}", "-e", injection]
    tracer = subprocess.Popen([*command, "-P", staged_path], stderr=subprocess.PIPE, text=True)
    try:
        assert "attached" in tracer.stderr.readline()
        time.sleep(1)
        # A running seeder would send the piece a second time before the write ends.
        ana.kill()
        if "--control" not in sys.argv:
            assert ben.cli("jobs", "cancel", "1")[0] == 0
        time.sleep(1)
    finally:
        tracer.terminate()
        tracer.wait()
    assert ana.start()
    with contextlib.suppress(TimeoutError), open(f"{world.dir}/cut.bin", "rb") as source:
        content, expected = response.read(), source.read()
    world.expect(content is not None and content == expected, "the player gets the whole file")


lib.run(run_scenario, sys.argv[1])
