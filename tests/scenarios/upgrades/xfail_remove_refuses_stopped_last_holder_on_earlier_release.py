"""`remove` without --force takes the last copy of a recoverable file from a device of 62e5c46 that is off.

Steps:
1. ben and cleo run 62e5c46 and pin a file, which ben retracts. ben's machine is lost, and cleo's is off.
2. ana, the admin, has this release, and removes cleo. cleo's machine then runs again.

Promises: M7, S19, O9.
Expected: the removal is refused, or the file stays recoverable. --control leaves cleo running.
"""

import os
import sys

import lib


def run_scenario(world):
    ana, _ = (world.add(name, machine=name, quota="1 kB") for name in ("ana", "dan"))
    world.binary, new_binary = os.environ["REELSWARM_EARLIER_BINARY"], world.binary
    ben, cleo = (world.add(name, machine=name) for name in ("ben", "cleo"))
    file_id = ben.share()
    assert file_id in world.saved and ben.cli("retract", file_id)[0] == 0
    assert lib.wait(lambda: not ana.ids() and not cleo.ids(), 30)
    # cleo withdraws the announcement of her pin.
    lib.wait(lambda: False, 3)
    ben.destroy()
    if "--control" not in sys.argv:
        cleo.stop()
    world.binary, old_binary = new_binary, world.binary
    result = ana.cli("remove", "cleo", "--yes")
    world.binary = old_binary
    assert cleo.proc or cleo.start(ready=False)
    reply = ana.fetch(file_id, route="recover")
    world.expect(not lib.err(reply), "the file stays recoverable", result, reply.get("error"))


lib.run(run_scenario, sys.argv[1])
