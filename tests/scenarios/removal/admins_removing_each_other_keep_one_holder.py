"""In a partition, one admin removes the other, a file's holder, while that one removes the second holder.

Steps:
1. The founder ana and the member dan pin a file. A partition separates ana and eve from the admin ben and dan.
2. ben removes ana with the root key, and ana removes dan, both without --force.

Promise: M7. Expected: the file can be fetched after the partition. --control has no partition.
"""

import glob
import sys

import lib


def run_scenario(world):
    ana, dan = (world.add(name, machine=name) for name in ("ana", "dan"))
    ben, eve = (world.add(name, admin=name == "ben", machine=name, quota="1 kB") for name in ("ben", "eve"))
    [root_key_path] = glob.glob(f"{ana.data}/root*")
    assert world.converge()
    file_id = dan.share()
    assert file_id in world.saved and world.converge()
    if "--control" not in sys.argv:
        world.cut([ana, eve])
    removals = [(ben, "ana", "--root-key", root_key_path), (ana, "dan")]
    results = lib.parallel(lambda removal: removal[0].cli("remove", *removal[1:], "--yes"), removals)
    if results[0][0] == 0:
        ana.stop()
    world.heal()
    assert world.converge([ben, eve])
    reply = ben.fetch(file_id, timeout=10)
    world.expect(not lib.err(reply), "the saved file can be fetched", results, reply.get("error"))


lib.run(run_scenario, sys.argv[1])
