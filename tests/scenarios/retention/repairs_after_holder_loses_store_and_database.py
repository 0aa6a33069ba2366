"""A retracted file is not repaired when one of its holders loses its store together with its database.

Promise: S19. Expected: the file has two copies again. --control loses only the store.
"""

import os
import sys

import lib


def run_scenario(world):
    world.settings.update(repair_delay="5 s")
    nodes = [world.add(name, machine=name) for name in ("ana", "ben", "cleo")]
    file_id = nodes[0].share()
    assert file_id in world.saved and world.converge()
    assert nodes[0].cli("retract", file_id)[0] == 0 and world.converge()
    holder = world.holders(file_id)[-1]
    holder.stop()
    os.remove(f"{holder.data}/store/{file_id}.copy")
    if "--control" not in sys.argv:
        os.remove(f"{holder.data}/entries.redb")
    assert holder.start()
    world.expect(lib.wait(lambda: len(world.holders(file_id)) == 2, 40), "the file has two copies again")


lib.run(run_scenario, sys.argv[1])
