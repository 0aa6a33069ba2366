"""`remove` without --force accepts the last holder of a recoverable file while that machine is off.

Steps:
1. ana and ben pin a file, which ana retracts. ana's machine is lost.
2. ben's machine is off, and the admin removes ben. It then runs again for 10 s.
3. The admin recovers the file.

Promises: M7, S19.
Expected: `remove` exits 1, or the file is still recoverable.
--control leaves ben running. With --unlisted, the admin's device is off during step 1.
"""

import os
import sys
import time

import lib


def run_scenario(world):
    admin = world.add("admin", machine="admin", quota="1 kB")
    ana, ben = (world.add(name, machine=name) for name in ("ana", "ben"))
    assert world.converge()
    if "--unlisted" in sys.argv:
        world.add("eve", machine="eve", quota="1 kB")
        admin.stop()
    file_id = ana.share()
    assert file_id in world.saved and world.converge() and ana.cli("retract", file_id)[0] == 0
    assert admin.proc or admin.start()
    world.add("dan", machine="dan")
    assert world.converge()
    ana.destroy()
    if "--control" not in sys.argv:
        ben.stop()
    world.say(admin.cli("remove", "ben", "--yes"))
    assert ben.proc or ben.start(ready=False)
    time.sleep(10)
    reply = admin.fetch(file_id, route="recover")
    world.expect(not lib.err(reply), "`recover` works within the grace period", reply.get("error"))


lib.run(run_scenario, sys.argv[1], os.environ.get("RECORD_DIRECTORY"))
