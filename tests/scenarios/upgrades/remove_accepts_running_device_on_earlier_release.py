"""`remove` refuses a running device of 62e5c46 with "does not answer" while another admin is off.

Steps:
1. cleo and dan pin a file. dan runs 62e5c46.
2. The admin whose device decides a tie is off. The other admin removes dan, who is running.

Promises: O9; docs/commands.md, "What `remove` checks".
Expected: `remove` exits 0, because dan answers and cleo confirms her copy.
--control runs dan on BINARY.
"""

import os
import sys

import lib


def run_scenario(world):
    admins = [world.add(name, admin=True, machine=name, quota="1 kB") for name in ("ana", "ben")]
    cleo, new_binary = world.add("cleo", machine="cleo"), world.binary
    if "--control" not in sys.argv:
        world.binary = os.environ["REELSWARM_EARLIER_BINARY"]
    world.add("dan", machine="dan")
    world.binary = new_binary
    assert world.converge()
    assert cleo.share() in world.saved and world.converge()
    senior_admin, other_admin = sorted(admins, key=lambda node: node.device_id)
    senior_admin.stop()
    result = other_admin.cli("remove", "dan", "--yes")
    world.expect(result[0] == 0, "the running device is removed", result)


lib.run(run_scenario, sys.argv[1], os.environ.get("RECORD_DIRECTORY"))
