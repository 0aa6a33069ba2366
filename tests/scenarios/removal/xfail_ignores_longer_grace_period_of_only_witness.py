"""`remove` refuses a laptop whose pins have expired, if the only device that answers has a longer grace period.

Steps (grace_period = 10 s stands for 7 days, and the archive's 600 s for a year):
1. ana and ben pin a file. The archive joins afterwards, and has no copy. ben's laptop is turned off.
2. ana retracts the file. The grace period ends, and ben has been silent for longer than that.
3. ana's laptop is turned off, and the admin removes ben.

Promise: M7; the removal loses nothing, and earlier builds accept it. Expected: `remove` exits 0.
--control leaves ana's laptop running. --mixed (needs REELSWARM_62E5C46_BINARY) adds a running device of that release
with the common grace period.
"""

import os
import sys
import time

import lib
import steps


def run_scenario(world):
    world.settings.update(grace_period="10 s")
    admin = steps.add_device(world, "admin", quota="1 kB")
    ana, ben = (steps.add_device(world, name) for name in ("ana", "ben"))
    file_id = ana.share()
    assert file_id in world.saved
    steps.add_device(world, "archive", grace_period="600 s")
    if "--mixed" in sys.argv:
        new_binary, world.binary = world.binary, os.environ["REELSWARM_62E5C46_BINARY"]
        steps.add_device(world, "dan", quota="1 kB")
        world.binary = new_binary
    assert world.converge()
    ben.stop()
    steps.run_command(ana, "retract", file_id)
    assert lib.wait(lambda: world.holders(file_id) == [ben], 40)
    time.sleep(5)
    if "--control" not in sys.argv:
        ana.stop()
    result = admin.cli("remove", "ben", "--yes")
    world.expect(result[0] == 0, "a device whose pins have expired is removed", result)


lib.run(run_scenario, sys.argv[1])
