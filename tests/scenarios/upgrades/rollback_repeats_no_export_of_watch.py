"""After a rollback to 8964bde, a watch shared again the exports whose sealing had ended just before the stop.

Steps: ana's watch gets three directories, which it hashes after their sealing. She stops the daemon as soon as one is
sealed, and runs 8964bde.

Promises: O9, A7. Expected: each export is listed once.
"""

import os
import sys

import lib
from steps import list_names, require, run_command, write_file
from tree_steps import export_marker

NAMES = ["reel1", "reel2", "reel3"]


def run_scenario(world):
    new_binary, earlier_binary = world.binary, os.environ["REELSWARM_8964BDE_BINARY"]
    ana = world.add("ana")
    for name in NAMES:
        write_file(f"{ana.out}/{name}/clip.bin", 100_000_000)
    run_command(ana, "watch", ana.out, "--quiet-period", 1, "--include-existing")
    require(lib.wait(ana.ids, 60, 0.005), "nothing was shared")
    for index, binary in enumerate([earlier_binary, new_binary]):
        ana.stop()
        world.binary = binary
        require(ana.start(), "the daemon did not become ready")
        lib.wait(lambda: set(NAMES) <= set(list_names(ana)), 90)
        names = export_marker(ana, ana.out, f"zz{index}.bin")
        world.expect(names == NAMES, "each export is listed once", names)


lib.run(run_scenario, sys.argv[1])
