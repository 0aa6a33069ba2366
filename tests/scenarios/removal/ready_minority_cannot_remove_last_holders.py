"""An admin in the minority of a partition stays `ready`, and removes every holder of a saved file without `--force`.

Steps:
1. The site of ana, the admin, and ben is cut off while their daemons run.
2. cleo saves a cut, of which only cleo, dan and eve have the entry.
3. ana removes cleo, dan and eve, without `--force`.

Promises: M7, M9. Expected: a removal exits 1, so that a holder of the cut stays in the group.
--control omits the partition. ana and ben store no copy in either case.
"""

import sys

import lib
from steps import add_device, require, share_file


def run_scenario(world):
    ana, ben = (add_device(world, name, quota="1 kB") for name in ("ana", "ben"))
    cleo, dan, eve = (add_device(world, name) for name in ("cleo", "dan", "eve"))
    require(world.converge(), "no convergence after the joins")
    if "--control" not in sys.argv:
        world.cut([ana, ben])
    file_id, _ = share_file(world, cleo, "cut.mov")
    exit_codes = {node.name: ana.cli("remove", node.name, "--yes")[0] for node in (cleo, dan, eve)}
    holder_names = [node.name for node in world.holders(file_id)]
    is_holder_kept = any(exit_codes.get(name) != 0 for name in holder_names)
    world.expect(is_holder_kept, "a holder stays in the group", f"{exit_codes=}", f"{holder_names=}", ana.state())


lib.run(run_scenario, sys.argv[1])
