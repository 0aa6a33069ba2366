"""One side of a partition has most devices and the other has the storage device, and an admin on each removes a holder.

Steps:
1. The founder ana and the storage device dan pin a file. The admin ben and dan are cut off from the three others.
2. ben removes ana with the root key, and ana removes dan, both without --force.

Promise: M7. Expected: at most one removal succeeds. --control has no partition.
"""

import glob
import sys

import lib
from steps import add_device, require


def run_scenario(world):
    ana, dan = add_device(world, "ana"), add_device(world, "dan", storage_role="storage")
    ben, _, _ = (add_device(world, name, admin=name == "ben", quota="1 kB") for name in ("ben", "eve", "finn"))
    [root_key_path] = glob.glob(f"{ana.data}/root*")
    require(world.converge() and dan.share() in world.saved and world.converge(), "the file was not saved")
    if "--control" not in sys.argv:
        world.cut([ben, dan])
    removals = [(ben, "ana", "--root-key", root_key_path), (ana, "dan")]
    results = lib.parallel(lambda removal: removal[0].cli("remove", *removal[1:], "--yes"), removals)
    world.expect(1 in [result[0] for result in results], "one of the removals is refused", results)


lib.run(run_scenario, sys.argv[1])
