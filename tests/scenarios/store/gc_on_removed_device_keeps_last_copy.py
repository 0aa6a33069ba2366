"""`gc` on a removed device deletes the cached last copy of a live file before the device can upload it.

Steps:
1. ana and ben pin a file. cleo joins, and ben drains, so his copy becomes cache.
2. The admin removes ben. ana's and cleo's machines are lost, while ben's laptop is off.
3. ben's laptop starts without a network, and he runs `gc`. The network returns, and the admin fetches the file.

Promise: S10; docs/commands.md, `gc`: a cached copy stays "if no holder of a pin answers, also offline".
Expected: the copy stays and is uploaded. --control leaves out `gc`.
"""

import sys
import time

import lib
import steps


def run_scenario(world):
    admin = steps.add_device(world, "admin", quota="1 kB")
    ana, ben = (steps.add_device(world, name) for name in ("ana", "ben"))
    file_id = ana.share()
    assert file_id in world.saved
    cleo = steps.add_device(world, "cleo")
    steps.run_command(ben, "drain", "--timeout", 60)
    steps.add_device(world, "dan")
    assert world.converge()
    steps.run_command(admin, "remove", "ben", "--yes")
    time.sleep(3)
    ben.stop()
    ana.destroy()
    cleo.destroy()
    world.cut([ben])
    assert ben.start(ready=False) and world.holders(file_id) == [ben]
    if "--control" not in sys.argv:
        world.say(ben.cli("gc"))
    world.heal()
    reply = admin.fetch(file_id, timeout=45)
    world.expect(not lib.err(reply), "the file can be fetched", reply.get("error"), ben.has_copy(file_id))


lib.run(run_scenario, sys.argv[1])
