"""`remove` accepts the stopped last holder of a recoverable file because another laptop received the retraction late.

Steps (grace_period = 60 s on every device stands for 7 days):
1. ana and ben pin a file. ana retracts it at 0 s, while the laptops of ben and dan are off. dan has no copy.
2. dan's laptop starts at 13 s, and ben's at 50 s, so ben's pin lasts until 110 s. ana's ends at 60 s.
3. ben's laptop is turned off at 69 s, after the grace period has ended on the admin's device.
4. At 80 s, the admin removes ben. The laptop then runs again, and the admin recovers the file.

Promises: M7, S19; docs/durability.md, Limits: such a pin is missed only "unless the holder has run since that ended".
Expected: `remove` exits 1, or the file is still recoverable. --control leaves dan's laptop running.
--late-admin lets dan run too, and the admin's device be the one that starts at 13 s.
"""

import sys
import time

import lib
import steps


def run_scenario(world):
    world.settings.update(grace_period="60 s")
    admin = steps.add_device(world, "admin", quota="1 kB")
    ana, ben = (steps.add_device(world, name) for name in ("ana", "ben"))
    dan = steps.add_device(world, "dan", quota="1 kB")
    file_id = ana.share()
    assert file_id in world.saved and world.converge()
    ben.stop()
    late_node = admin if "--late-admin" in sys.argv else dan
    if "--control" not in sys.argv:
        late_node.stop()
    assert ana.cli("retract", file_id)[0] == 0
    retraction_time = time.monotonic()

    def sleep_until(elapsed_seconds):
        time.sleep(max(0, retraction_time + elapsed_seconds - time.monotonic()))

    sleep_until(13)
    assert (late_node.proc or late_node.start()) and world.converge()
    sleep_until(50)
    assert ben.start() and world.converge()
    sleep_until(66)
    assert not ana.has_copy(file_id) and file_id[:12] in admin.cli("recover")[1]
    steps.share_file(world, ana, "other.mov")  # Gives the admin's device a recent contact with ben's.
    ben.stop()
    assert world.holders(file_id) == [ben] and time.monotonic() < retraction_time + 73
    sleep_until(80)
    world.say(admin.cli("remove", "ben", "--yes"))
    assert ben.start(ready=False)
    time.sleep(4)
    reply = admin.fetch(file_id, route="recover")
    assert not lib.err(reply) or time.monotonic() < retraction_time + 110, "ben's grace period may have ended"
    world.expect(not lib.err(reply), "`recover` works within the grace period", reply.get("error"))


lib.run(run_scenario, sys.argv[1])
