"""A watch publishes the old files of another directory that takes its path while the daemon is stopped.

--control replaces the directory while the daemon runs, and the watch then holds its items.
"""

import os
import sys
import time

import lib
from steps import get_rule, write_file

IS_CONTROL = "--control" in sys.argv


def run_scenario(world):
    ana, directory = world.add("ana"), f"{world.dir}/exports"
    os.mkdir(directory)
    assert ana.cli("watch", directory, "--quiet-period", "1")[0] == 0
    time.sleep(3)
    write_file(f"{world.dir}/other_client/private.bin")
    time.sleep(3)  # The watch lists its own directory several times after the other one was created.
    if not IS_CONTROL:
        ana.stop()
    lib.sh(f"mv {directory} {directory}.old && mv {world.dir}/other_client {directory}")
    assert IS_CONTROL or ana.start()
    assert lib.wait(lambda: ana.ids() or get_rule(ana)["waiting_reason"], 60)
    names = [file["name"] for file in ana.get("files")["files"]]
    world.expect(not names, "the other directory is not published", names, get_rule(ana)["waiting_reason"])


lib.run(run_scenario, sys.argv[1])
