"""A new admin cannot remove a laptop that is off, because of a retracted file that has expired on every running holder.

Steps (grace_period = 30 s stands for 7 days):
1. ana and ben pin a file, which ana retracts. The admin cleo joins afterwards.
2. ben's laptop is turned off late in the grace period. The period ends.
3. cleo removes ben.

Promise: M7. Expected: exit 0, as no file is recoverable. --control lets ana, who has the audit record, remove ben.
"""

import sys
import time

import lib


def run_scenario(world):
    world.settings.update(grace_period="30 s")
    ana, ben = (world.add(name, machine=name) for name in ("ana", "ben"))
    world.add("dan", machine="dan", quota="1 kB")
    file_id = ana.share()
    assert file_id in world.saved and world.converge() and ana.cli("retract", file_id)[0] == 0
    stop_time = time.monotonic() + 25
    cleo = world.add("cleo", machine="cleo", admin=True)
    time.sleep(max(0, stop_time - time.monotonic()))
    ben.stop()
    assert ben.has_copy(file_id) and lib.wait(lambda: not ana.has_copy(file_id), 60)
    time.sleep(2)
    result = (ana if "--control" in sys.argv else cleo).cli("remove", "ben", "--yes")
    world.expect(result[0] == 0, "the removal succeeds", result)


lib.run(run_scenario, sys.argv[1])
