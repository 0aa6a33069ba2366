"""Restoring one file of a bulk retraction splits the index if a device was rolled back unnoticed.

Steps:
1. ben's laptop retracts two files of his desktop with one command, and is removed.
2. cleo stops, and the admin's daemon restarts. The admin restores one of the files.
3. cleo starts again, with release 62e5c46.

Promises: B11, I15.
Expected: all devices list the same files, whether or not `restore` is refused.
--control starts cleo with this release.
"""

import os
import sys

import lib

IS_CONTROL = "--control" in sys.argv


def run_scenario(world):
    ana, ben = (world.add(name, machine=name) for name in ("ana", "ben"))
    laptop = world.add("laptop", device_of=ben, machine="laptop")
    cleo = world.add("cleo", machine="cleo")
    file_ids = [ben.share(tags=["season-1"]) for _ in range(2)]
    assert set(file_ids) <= set(world.saved) and world.converge()
    assert laptop.cli("retract", "--tag", "season-1")[0] == 0 and world.converge()
    laptop.stop()
    assert ana.cli("remove", "--device", laptop.device_id, "--force")[0] == 0 and world.converge()
    cleo.stop()
    ana.stop()
    assert ana.start()
    world.say("restore:", ana.cli("restore", file_ids[0]))
    if not IS_CONTROL:
        world.binary = os.environ["REELSWARM_EARLIER_BINARY"]
    assert cleo.start()
    world.expect(lib.wait(lambda: ana.ids() == cleo.ids(), 10), "both releases list the same files")


lib.run(run_scenario, sys.argv[1])
