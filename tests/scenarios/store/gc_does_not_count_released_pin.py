"""`gc` deletes a cached copy because a seeder confirms a file whose pin it has released, but which the log still lists.

Steps:
1. ben shares a file. ana has a cached copy, and takes no pins.
2. ben's pin moves to the storage devices cleo and dan. He announces the release 5 to 15 s later.
3. Meanwhile the store drives of cleo and dan die, and ana runs `gc`.

Promise: S10. Expected: ana's copy stays, since ben's own `gc` may be deleting his.
--control waits for the announcement.
"""

import sys
import time

import lib
import steps

MAX_ANNOUNCEMENT_DELAY_SECONDS = 15


def run_scenario(world):
    volumes = {name: f"{world.dir}/{name}-volume" for name in ("cleo", "dan")}
    for volume in volumes.values():
        lib.sh(f"mkdir {volume} && mount -t tmpfs tmpfs {volume}")
    ana, ben = (steps.add_device(world, name) for name in ("ana", "ben"))
    steps.run_command(ana, "drain", "--timeout", 60)
    for name, volume in volumes.items():
        steps.add_device(world, name, store_directory=volume, storage_role="storage")
    assert world.converge()
    file_id = ben.share(5000)
    assert file_id in world.saved
    steps.run_command(ana, "seed", file_id)
    steps.run_command(ana, "unseed", file_id)
    assert ana.has_copy(file_id)
    assert lib.wait(lambda: ben.get("drain")["pinned_file_count"] == 0, 90, 0.05), "ben's pin has not moved"
    if "--control" in sys.argv:
        time.sleep(MAX_ANNOUNCEMENT_DELAY_SECONDS + 1)
    for volume in volumes.values():
        lib.sh(f"umount -l {volume}")
    report = ana.post("gc")
    assert ben.get("drain")["pinned_file_count"] == 0, "ben has pinned the file again"
    world.expect(ana.has_copy(file_id), "`gc` keeps the copy while no pin is left", report)


lib.run(run_scenario, sys.argv[1])
