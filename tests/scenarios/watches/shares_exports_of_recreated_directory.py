"""A watch holds the exports of a directory that was created again while offline, if the daemon restarts afterwards.

--control omits the restart.
"""

import os
import shutil
import sys
import time

import lib
from steps import get_waiting_reason

IS_CONTROL = "--control" in sys.argv


def write_file(path):
    with open(path, "wb") as file:
        file.write(os.urandom(1000))


def run_scenario(world):
    ana, ben = world.group(["ana", "ben"])
    directory = f"{world.dir}/exports"
    os.mkdir(directory)
    assert ana.cli("watch", directory, "--quiet-period", "1")[0] == 0
    write_file(f"{directory}/monday.bin")
    assert lib.wait(ben.ids, 60)
    ben.stop()
    ana.stop()
    shutil.rmtree(directory)
    os.mkdir(directory)
    write_file(f"{directory}/tuesday.bin")
    assert ana.start(ready=False)
    time.sleep(3)
    if not IS_CONTROL:
        ana.stop()
        assert ana.start(ready=False)
    assert ben.start()
    lib.wait(lambda: len(ana.ids()) == 2 or get_waiting_reason(ana), 60)
    world.expect(len(ana.ids()) == 2, "the new export is shared", get_waiting_reason(ana))


lib.run(run_scenario, sys.argv[1])
