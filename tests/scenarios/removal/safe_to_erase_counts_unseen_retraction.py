"""A removed machine that was off during a retraction is "safe to erase", although it has the file's last copy.

Steps:
1. ben and cleo pin a file. ana, the admin, has no room for it. cleo's machine is switched off.
2. ben retracts the file, and ana removes cleo. ben's disk then fails.
3. cleo's machine is started, as the guide says, and reports its pin.

Promises: O11, S18, S19. Expected: cleo is not safe to erase. --control switches cleo off after the retraction.
"""

import os
import sys

import lib


def run_scenario(world):
    ana = world.add("ana", machine="ana", quota="1 kB")
    world.add("dan", machine="dan", quota="1 kB")
    ben, cleo = world.add("ben", machine="ben"), world.add("cleo", machine="cleo")
    assert world.converge()
    file_id = ben.share()
    assert file_id in world.saved and world.converge()
    if "--control" not in sys.argv:
        cleo.stop()
    assert ben.cli("retract", file_id)[0] == 0 and world.converge()
    cleo.stop()
    removal = ana.cli("remove", "cleo")
    assert removal[0] == 0 or ana.cli("remove", "cleo", "--force")[0] == 0
    ben.destroy()
    assert cleo.start(ready=False)
    assert lib.wait(lambda: ana.get("fleet")["removed_devices"][0]["has_reported"], 60)
    assert world.holders(file_id) == [cleo]
    verdict = ana.get("fleet")["removed_devices"][0]
    world.expect(not verdict["is_safe_to_erase"], "the last holder is not safe to erase", verdict, removal)


lib.run(run_scenario, sys.argv[1], os.environ.get("RECORD_DIRECTORY"))
