"""A directory that becomes one item does not publish a file that existed before the watch, or was retracted.

Steps: ana's tree has private files when her watch begins.
1. A long render arrives beside a private image whose name ends with a number.
2. A short render arrives beside a private file, and is shared frame by frame. Then its parent directory is renamed.
3. ana moves a retracted file into the directory of a new render, and private frames into one of their own.
4. She runs `touch` on one of those frames.

Promise: A15. Expected: no directory with such a file is shared before step 4.
"""

import os
import sys

import lib
from steps import list_names, require, run_command, write_file
from tree_steps import export_marker, write_frames


def run_scenario(world):
    ana = world.add("ana")
    show = ana.home + "/show"
    for name in ["long/contract_1.ari", "ep1/short/notes.txt"]:
        write_file(f"{show}/{name}")
        os.utime(f"{show}/{name}", (0, 0))
    write_frames(show, [1, 2, 3])
    run_command(ana, "watch", show, "--recursive", "--quiet-period", 1)

    def check_not_shared(name, claim):
        names = export_marker(ana, show, f"zz_{os.path.basename(name)}.bin")
        world.expect(name not in names, claim, names)

    write_frames(show + "/long", range(101))
    check_not_shared("long", "a numbered image stays private")

    write_frames(show + "/ep1/short", [1, 2, 3])
    write_file(show + "/invoice.txt")
    os.utime(show + "/invoice.txt", (0, 0))
    expected = {"ep1/short/plate.0003.ari", "invoice.txt"}
    require(lib.wait(lambda: expected <= set(list_names(ana)), 60), list_names(ana))
    os.rename(show + "/ep1", show + "/ep2")
    check_not_shared("ep2/short", "a rename publishes nothing")

    run_command(ana, "retract", "invoice.txt", "--yes")
    os.mkdir(show + "/sh010")
    os.rename(show + "/invoice.txt", show + "/sh010/invoice.txt")
    write_frames(show + "/sh010", [1, 2, 3])
    check_not_shared("sh010", "a moved file stays retracted")
    os.mkdir(show + "/old")
    for name in ["plate.0001.ari", "plate.0002.ari", "plate.0003.ari"]:
        os.rename(f"{show}/{name}", f"{show}/old/{name}")
    check_not_shared("old", "moved frames stay private")

    os.utime(show + "/old/plate.0001.ari")
    world.expect(lib.wait(lambda: "old" in list_names(ana), 60), "`touch` shares the directory")


lib.run(run_scenario, sys.argv[1])
