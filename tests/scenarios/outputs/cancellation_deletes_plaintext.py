"""A cancelled fetch keeps its plaintext for as long as its pieces are being sealed into the cache.

strace delays the daemon's writes, so that this small file takes as long as one of tens of GB.
Promise: F12. Expected: the staging is gone within 10 s. --control delays nothing.
With --directory, the share is a directory.
"""

import os
import subprocess
import sys

import lib
from steps import write_file

DELAY_MICROSECONDS = 1 if "--control" in sys.argv else 3_000_000
WRITE_CALLS = "pwrite64,pwritev,pwritev2"


def run_scenario(world):
    ana, ben = world.add("ana", lan_rate_limit="2 MB/s"), world.add("ben")
    assert ben.cli("drain")[0] == 0
    if "--directory" in sys.argv:
        write_file(f"{world.dir}/card/clip.bin", 24 * lib.MB)
        file_id = ana.post("share", path=f"{world.dir}/card")["file_id"]
    else:
        file_id = ana.share(24 * lib.MB, saved=0)
    assert lib.wait(lambda: ana.has_copy(file_id), 60) and world.converge()
    assert ben.cli("fetch", file_id, "-o", ben.out + "/cut.mov", "--no-wait")[0] == 0

    def has_fetched_part():
        return (ben.get("progress", file=file_id)["transfer"] or {}).get("completed_bytes", 0) > 8 * lib.MB

    assert lib.wait(has_fetched_part, 60, 0.05)
    ana.stop()
    injection = f"inject={WRITE_CALLS}:delay_enter={DELAY_MICROSECONDS}"
    command = ["strace", "-f", "-p", str(ben.proc.pid), "-o", os.devnull, "-e", f"trace={WRITE_CALLS}", "-e", injection]
    # Only the sealed copy is delayed.
    tracer = subprocess.Popen([*command, "-P", f"{ben.data}/store/{file_id}.copy"], stderr=subprocess.PIPE, text=True)
    try:
        assert "attached" in tracer.stderr.readline()
        assert ben.cli("jobs", "cancel", "1")[0] == 0
        world.expect(lib.wait(lambda: not os.listdir(ben.out), 10), "the staging is removed within 10 s")
    finally:
        tracer.terminate()
        tracer.wait()
    assert ana.start() and ben.cli("fetch", file_id, "-o", ben.out + "/cut.mov", "--no-wait")[0] == 0
    assert lib.wait(lambda: ben.get("progress", file=file_id)["transfer"], 60, 0.05)
    assert lib.wait(has_fetched_part, 60, 0.05)
    downloaded_bytes = ben.get("progress", file=file_id)["transfer"]["downloaded_bytes"]
    world.expect(downloaded_bytes < 8 * lib.MB, "the next fetch reuses the pieces", downloaded_bytes)


lib.run(run_scenario, sys.argv[1])
