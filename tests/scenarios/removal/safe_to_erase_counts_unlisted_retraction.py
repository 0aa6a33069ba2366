"""A removed machine with the last copy of a retracted file is "safe to erase" if the admin never listed the file.

Steps (default grace_period):
1. While the admin's laptop is off, ana shares a file, which she and ben pin. ben's laptop is turned off.
2. ana retracts the file, and her machine is lost. The admin's laptop starts.
3. The admin removes ben with --force. ben's laptop starts, and reports its copies.

Promise: O11: two other machines confirm each file, "recoverable ones too". Expected: is_safe_to_erase is false.
--control lets the admin's laptop list the file.
"""

import sys
import time

import lib
import steps


def run_scenario(world):
    admin = steps.add_device(world, "admin", quota="1 kB")
    ana, ben = (steps.add_device(world, name) for name in ("ana", "ben"))
    steps.add_device(world, "dan", quota="1 kB")
    assert world.converge()
    if "--control" not in sys.argv:
        admin.stop()
    file_id = ana.share()
    assert file_id in world.saved and world.converge()
    ben.stop()
    assert ana.cli("retract", file_id)[0] == 0 and world.converge()
    assert (admin.proc or admin.start()) and world.converge()
    ana.destroy()
    steps.run_command(admin, "remove", "ben", "--yes", "--force")
    assert ben.start(ready=False)

    def get_removed_device():
        return admin.get("fleet")["removed_devices"][0]

    assert lib.wait(lambda: get_removed_device()["has_reported"], 60), "ben's laptop has not reported"
    time.sleep(3)
    assert world.holders(file_id) == [ben]
    device = get_removed_device()
    world.expect(not device["is_safe_to_erase"], "the last holder is not safe to erase", device)


lib.run(run_scenario, sys.argv[1])
