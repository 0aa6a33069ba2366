"""`remove` accepts the stopped last holder of a retracted file if the admin's own grace_period is shorter.

Steps:
1. The admin's device has grace_period = 5 s. ana and ben have the default, and pin a file, which ana retracts.
2. ana's machine is lost, and ben's is off. After 6 s, the admin removes ben, who then runs again for 10 s.
3. dan recovers the file, which has 7 days left.

Promises: M7, S19. Expected: `remove` exits 1, or the file is still recoverable.
--control gives the admin's device the default grace_period. --only-holders gives 5 s to all but ana and ben.
"""

import sys
import time

import lib


def run_scenario(world):
    grace_period = "7 days" if "--control" in sys.argv else "5 s"
    other_period = grace_period if "--only-holders" in sys.argv else "7 days"
    admin = world.add("admin", machine="admin", quota="1 kB", grace_period=grace_period)
    ana, ben = (world.add(name, machine=name) for name in ("ana", "ben"))
    dan = world.add("dan", machine="dan", quota="1 kB", grace_period=other_period)
    assert world.converge()
    file_id = ana.share()
    assert file_id in world.saved and world.converge() and ana.cli("retract", file_id)[0] == 0
    world.add("eve", machine="eve", grace_period=other_period)
    assert world.converge()
    ana.destroy()
    ben.stop()
    time.sleep(6)
    world.say(admin.cli("remove", "ben", "--yes"))
    assert ben.start(ready=False)
    time.sleep(10)
    reply = dan.fetch(file_id, route="recover")
    world.expect(not lib.err(reply), "`recover` works within the grace period", reply.get("error"))


lib.run(run_scenario, sys.argv[1])
