"""An admin's `doctor` does not name a device that still runs 3583b36, if it is off and the admin's daemon has
restarted.

Steps: three devices run 3583b36; cleo's is switched off; ana and ben upgrade; ana runs `doctor`.
Promise: O10, and docs/guide-admins.md, Upgrade ("names the devices that remain").
Expected: some check about versions or upgrades names cleo's device, as outdated or as unknown.
--control leaves cleo's device on.
"""

import json
import os
import sys

import lib

IS_CONTROL = "--control" in sys.argv


def run_scenario(world):
    new_binary, world.binary = world.binary, os.environ["REELSWARM_3583B36_BINARY"]
    ana, ben, cleo = world.group(["ana", "ben", "cleo"])
    if not IS_CONTROL:
        cleo.stop()
    world.binary = new_binary
    for node in (ana, ben):
        node.stop()
        assert node.start()
    checks = json.loads(ana.cli("doctor", "--json")[1])["checks"]
    lines = [" ".join(check.values()) for check in checks if "cleo" in check["message"]]
    world.expect(
        any("upgrade" in line or "version" in line for line in lines), "`doctor` names the remaining device", lines
    )


lib.run(run_scenario, sys.argv[1])
