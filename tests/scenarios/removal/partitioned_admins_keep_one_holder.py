"""Two admins in a partition still remove both holders of a saved file if one holder belongs to a third admin.

Steps:
1. The admin cleo and the member dan pin a file. The admins ana and ben have no copy.
2. A partition separates ana and dan from ben and cleo.
3. ana removes cleo with the root key, and ben removes dan, both without --force.
4. The removed machines are turned off, and the partition heals.

Promises: M7, B16.
Expected: one removal exits 1, and the file can be fetched.
--control makes cleo an ordinary member.
"""

import glob
import os
import sys

import lib


def run_scenario(world):
    # The founder decides a tie.
    ana, ben = (world.add(name, admin=True, machine=name, quota="1 kB") for name in ("ana", "ben"))
    [root_key_path] = glob.glob(f"{ana.data}/root*")
    cleo = world.add("cleo", admin="--control" not in sys.argv, machine="cleo")
    dan = world.add("dan", machine="dan")
    assert world.converge()
    file_id = dan.share()
    assert file_id in world.saved and world.converge()
    world.cut([ana, dan])
    removals = [(ana, cleo, ["--root-key", root_key_path]), (ben, dan, [])]
    results = lib.parallel(lambda removal: removal[0].cli("remove", removal[1].name, *removal[2], "--yes"), removals)
    world.say(results)
    assert all(result[0] in (0, 1) for result in results)
    for (_, target, _), result in zip(removals, results, strict=True):
        if result[0] == 0:
            target.stop()
    world.heal()
    world.expect(any(result[0] == 1 for result in results), "one of the removals is refused")
    assert world.converge()
    reply = ana.fetch(file_id, timeout=10)
    world.expect(not lib.err(reply), "the saved file can be fetched", reply.get("error"))


lib.run(run_scenario, sys.argv[1], os.environ.get("RECORD_DIRECTORY"))
