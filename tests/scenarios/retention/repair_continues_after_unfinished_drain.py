"""After another holder's unfinished `drain`, the remaining holder of a retracted file never repairs it.

Steps:
1. ana and ben pin a file, which ana retracts. ben drains, but no third device has room yet.
2. ben's machine is lost and removed. dan joins, with room.
3. 15 s later ana's machine is lost too, and the admin recovers the file.

Promises: S8, S13 (a failed drain has no later effect), S19.
Expected: ana replaces the removed holder, so the recovery succeeds.
--control omits the drain.
"""

import os
import sys

import lib


def run_scenario(world):
    admin = world.add("admin", machine="admin", quota="1 kB")
    ana, ben = (world.add(name, machine=name) for name in ("ana", "ben"))
    assert world.converge()
    file_id = ana.share()
    assert file_id in world.saved and world.converge() and ana.cli("retract", file_id)[0] == 0
    if "--control" not in sys.argv:
        assert ben.cli("drain", "--timeout", 6)[0] == 3
    ben.destroy()
    world.add("dan", machine="dan")
    assert world.converge() and admin.cli("remove", "ben", "--force", "--yes")[0] == 0
    is_repaired = lib.wait(lambda: len(world.holders(file_id)) >= 2, 15)
    world.expect(is_repaired, "the removed holder is replaced", [node.name for node in world.holders(file_id)])
    ana.destroy()
    reply = admin.fetch(file_id, route="recover")
    world.expect(not lib.err(reply), "`recover` works within the grace period", lib.err(reply))


lib.run(run_scenario, sys.argv[1], os.environ.get("RECORD_DIRECTORY"))
