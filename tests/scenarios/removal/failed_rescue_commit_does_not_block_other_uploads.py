"""After a commit has timed out, a returning holder of that file makes the receiver refuse all other uploads.

Steps:
1. ben and cleo hold two files. cleo is stopped, and ben is removed with `--force`. He uploads one file to ana.
2. A piece of ana's partial copy is corrupted, and a fetch detects it.
3. cleo starts 5.5 s after the last piece has arrived. She has only the copy of that file.

Promise: S10. Expected: ben uploads the other file within 30 s.
--control omits the corruption.
"""

import os
import sys
import time
from pathlib import Path

import lib
from steps import add_device, fetch_file, require, run_command, share_file

SIZE_BYTES = 20_000_000


def get_sent_bytes():
    line = next(line for line in Path("/proc/self/net/dev").read_text().splitlines() if line.split()[0] == "v1:")
    return int(line.split()[9])


def run_scenario(world):
    ana = add_device(world, "ana", quota="1 kB")
    ben, cleo = (add_device(world, name) for name in ("ben", "cleo"))
    add_device(world, "dan", quota="1 kB")
    require(world.converge(), "no convergence after the joins")
    file_ids = [share_file(world, ben, name, size_bytes=SIZE_BYTES)[0] for name in ("a.mov", "b.mov")]
    require(world.converge(), "no convergence after the shares")
    for node in (ben, cleo, ana):
        node.stop()
    ana.configure(quota="unlimited")
    require(ana.start(ready=False), "ana did not start")
    run_command(ana, "remove", "ben", "--force", "--yes")
    require(world.converge(), "no convergence after the removal")
    lib.sh("tc qdisc add dev v1 root tbf rate 40mbit burst 256kb latency 200ms")
    initial_bytes = get_sent_bytes()
    require(ben.start(ready=False), "ben did not start")
    require(lib.wait(lambda: get_sent_bytes() > initial_bytes + SIZE_BYTES / 3, 60, 0.05), "no upload")

    def count_written_bytes(file_id):
        path = Path(f"{ana.data}/store/{file_id}.copy")
        return sum(map(bool, path.read_bytes()[1_000_000:1_001_000])) if path.exists() else 0

    second_id, first_id = sorted(file_ids, key=count_written_bytes)
    os.unlink(f"{cleo.data}/store/{second_id}.copy")
    if "--control" not in sys.argv:
        with open(f"{ana.data}/store/{first_id}.copy", "r+b") as file:
            file.seek(1_000_000)
            file.write(bytes(5000))
    else:
        lib.sh("tc qdisc change dev v1 root tbf rate 20mbit burst 256kb latency 200ms")
    world.say(fetch_file(world, ana, first_id, timeout=1))
    require(lib.wait(lambda: get_sent_bytes() > initial_bytes + SIZE_BYTES, 60, 0.05), "the upload did not end")
    time.sleep(5.5)
    require(cleo.start(ready=False), "cleo did not start")
    seconds = lib.wait(lambda: ana.has_copy(second_id) or cleo.has_copy(second_id), 30)
    world.expect(seconds, "the other file is uploaded", f"{seconds=}", f"{ana.has_copy(first_id)=}")


lib.run(run_scenario, sys.argv[1])
