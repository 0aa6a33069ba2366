"""`remove` accepts the stopped last holder of a file that `recover` lists, if that holder received the retraction late.

Steps (grace_period = 40 s on every device stands for 7 days):
1. ana and ben pin a file. ana retracts it while ben's laptop is off.
2. ben's laptop runs again when ana's grace period has ended, so its own starts then. `recover` lists the file.
3. The laptop is off again, and the admin removes ben. It then runs for 6 s, and the admin recovers the file.

Promises: M7, S19. Expected: `remove` exits 1, or the file is still recoverable.
--control leaves ben running during the removal.
"""

import sys
import time

import lib


def run_scenario(world):
    world.settings.update(grace_period="40 s")
    admin = world.add("admin", machine="admin", quota="1 kB")
    ana, ben = (world.add(name, machine=name) for name in ("ana", "ben"))
    file_id = ana.share()
    assert file_id in world.saved and world.converge()
    ben.stop()
    assert ana.cli("retract", file_id)[0] == 0
    world.add("eve", machine="eve")
    assert lib.wait(lambda: not ana.has_copy(file_id), 90)
    time.sleep(2)
    assert ben.start() and world.converge()
    deadline = time.monotonic() + 35
    assert file_id[:12] in admin.cli("recover")[1]
    if "--control" not in sys.argv:
        ben.stop()
    world.say(admin.cli("remove", "ben", "--yes"))
    assert ben.proc or ben.start(ready=False)
    time.sleep(6)
    reply = admin.fetch(file_id, route="recover")
    assert not lib.err(reply) or time.monotonic() < deadline, "ben's grace period may have ended"
    world.expect(not lib.err(reply), "`recover` works within the grace period", reply.get("error"))


lib.run(run_scenario, sys.argv[1])
