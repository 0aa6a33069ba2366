"""During a rolling upgrade, `remove` without --force takes the last copy of a recoverable file.

Steps:
1. ben and cleo run 62e5c46 and pin a file, which ben retracts. ana, the admin, has this release. dan has room.
2. ana removes ben and then cleo, who are both running.

Promises: M7, S19, O9.
Expected: a removal is refused, or the file stays recoverable. --control runs this release everywhere.
"""

import os
import sys

import lib


def run_scenario(world):
    ana, new_binary = world.add("ana", machine="ana", quota="1 kB"), world.binary
    if "--control" not in sys.argv:
        world.binary = os.environ["REELSWARM_EARLIER_BINARY"]
    ben, _ = world.add("ben", machine="ben"), world.add("cleo", machine="cleo")
    assert world.converge()
    file_id = ben.share()
    assert file_id in world.saved and ben.cli("retract", file_id)[0] == 0
    world.binary = new_binary
    world.add("dan", machine="dan")
    assert ana.cli("recover", file_id, "--output", ana.out + "/before")[0] == 0
    removals = [ana.cli("remove", name) for name in ["ben", "cleo"]]
    result = ana.cli("recover", file_id, "--output", ana.out + "/after")
    world.expect(result[0] == 0, "the file stays recoverable", removals, result)


lib.run(run_scenario, sys.argv[1], os.environ.get("RECORD_DIRECTORY"))
