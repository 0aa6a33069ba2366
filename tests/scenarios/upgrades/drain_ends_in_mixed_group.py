"""During a rolling upgrade, `drain` never ends on an upgraded device that pins a retracted file.

Steps:
1. ana and ben pin a file, which ana retracts. ben has this release. ana and cleo, who have room, run 62e5c46.
2. ben drains.

Promises: S13, O9.
Expected: the drain ends as at 62e5c46, or says that other devices have to be upgraded first.
--control runs this release everywhere.
"""

import os
import sys

import lib


def run_scenario(world):
    new_binary = world.binary
    if "--control" not in sys.argv:
        world.binary = os.environ["REELSWARM_EARLIER_BINARY"]
    ana, cleo = world.add("ana", machine="ana"), world.add("cleo", machine="cleo", quota="1 kB")
    other_binary, world.binary = world.binary, new_binary
    ben = world.add("ben", machine="ben")
    # A command needs the version of its daemon.
    world.binary = other_binary
    assert world.converge()
    file_id = ana.share()
    assert file_id in world.saved and ana.cli("retract", file_id)[0] == 0
    cleo.stop()
    cleo.configure(quota="1 GB")
    assert cleo.start() and world.converge()
    world.binary = new_binary
    result = ben.cli("drain", "--timeout", 20)
    names_obstacle = result[0] == 3 and "upgrade" in str(result)
    world.expect(result[0] == 0 or names_obstacle, "the drain ends, or names its obstacle", result)


lib.run(run_scenario, sys.argv[1], os.environ.get("RECORD_DIRECTORY"))
