"""The plaintext of a cancelled job stays if the directory of its output has moved to another parent.

Promise: F12. Expected: the staging is removed. --control only renames the directory.
"""

import os
import sys

import lib
from steps import get_completed_bytes


def run_scenario(world):
    ana, ben = world.add("ana", lan_rate_limit="2 MB/s"), world.add("ben", quota="1 kB")
    file_id = ana.share(24 * lib.MB, saved=0)
    directory = f"{ben.out}/incoming"
    moved_directory = f"{ben.out}/old" if "--control" in sys.argv else f"{ben.home}/archive/old"
    lib.sh(f"mkdir {directory} {ben.home}/archive")
    assert world.converge() and ben.cli("fetch", file_id, "-o", directory + "/cut.mov", "--no-wait")[0] == 0
    assert lib.wait(lambda: os.listdir(directory) and get_completed_bytes(ben), 60, 0.05)
    assert ben.cli("jobs", "pause", "1")[0] == 0
    os.rename(directory, moved_directory)
    assert ben.cli("jobs", "cancel", "1")[0] == 0
    world.expect(lib.wait(lambda: not os.listdir(moved_directory), 10), "the staging is removed within 10 s")


lib.run(run_scenario, sys.argv[1])
