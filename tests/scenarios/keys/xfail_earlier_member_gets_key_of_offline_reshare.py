"""A member who joined before an offline `reshare` never gets the key.

Steps: ben saves a file, and is cut off. dan joins. ben runs `reshare`, and reconnects without a restart.
Promise: M5. Expected: dan can fetch the file within 15 s of the convergence. --control runs `reshare` after that.
"""

import sys
import time

import lib
from steps import add_device, fetch_file, require, run_command, share_file

IS_CONTROL = "--control" in sys.argv


def run_scenario(world):
    ana, ben, cleo = (add_device(world, name) for name in ("ana", "ben", "cleo"))
    file_id, digest = share_file(world, ben, "cut.mov")
    world.cut([ben])
    dan = add_device(world, "dan")
    require(world.converge([ana, cleo, dan]), "no convergence after the join")
    time.sleep(2)
    if not IS_CONTROL:
        run_command(ben, "reshare", file_id)
    world.heal()
    require(world.converge(), "no convergence after the partition")
    if IS_CONTROL:
        run_command(ben, "reshare", file_id)
    has_key = lib.wait(lambda: fetch_file(world, dan, file_id)[1] == digest, 15, 1)
    world.expect(has_key, "dan fetches the file", "warnings on ben:", ben.get("status").get("warnings"))


if __name__ == "__main__":
    lib.run(run_scenario, sys.argv[1])
