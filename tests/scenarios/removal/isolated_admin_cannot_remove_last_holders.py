"""An admin whose device is `isolated` for lack of a quorum removes every holder of a saved file without `--force`.

Steps:
1. ana, the admin, and ben stop their daemons. cleo saves a cut, of which only cleo, dan and eve have the entry.
2. Those three stop. ana and ben start, and report `isolated`. `doctor` advises to remove devices that are off.
3. ana removes cleo, dan and eve, without `--force`.

Promises: M7 ("exits 1 if isolated or if a file would lose its last copy or key holder"), M9.
Expected: a removal exits 1, so that a holder of the cut stays in the group.
--control lets ana and ben catch up before step 2. They store no copy in either case.
"""

import sys

import lib
from steps import add_device, require, share_file


def run_scenario(world):
    ana, ben = (add_device(world, name, quota="1 kB") for name in ("ana", "ben"))
    cleo, dan, eve = (add_device(world, name) for name in ("cleo", "dan", "eve"))
    require(world.converge(), "no convergence after the joins")
    ana.stop()
    ben.stop()
    file_id, _ = share_file(world, cleo, "cut.mov")
    if "--control" in sys.argv:
        require(ana.start() and ben.start() and world.converge(), "no catch-up")
    for node in world.nodes:
        node.stop()
    require(ana.start(ready=False) and ben.start(ready=False), "a daemon did not start")
    require(lib.wait(lambda: ana.state() == "isolated", 60), "ana is not isolated")
    world.say([line for line in ana.cli("doctor")[1].splitlines() if line.startswith("error")])
    exit_codes = {node.name: ana.cli("remove", node.name, "--yes")[0] for node in (cleo, dan, eve)}
    holder_names = [node.name for node in world.holders(file_id)]
    is_holder_kept = any(exit_codes.get(name) != 0 for name in holder_names)
    world.expect(is_holder_kept, "a holder stays in the group", f"{exit_codes=}", f"{holder_names=}", ana.state())


lib.run(run_scenario, sys.argv[1])
