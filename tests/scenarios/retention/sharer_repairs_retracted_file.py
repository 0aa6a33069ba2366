"""A sharer never repairs a saved, retracted file whose other holder is gone, because it takes it for a cancelled share.

Steps (default grace_period):
1. ana shares a file, which she and ben pin. ana's laptop is turned off. ben's machine dies, and the admin removes it.
2. ana retracts the file on her desktop, which has no copy. cleo joins with room. ana's laptop starts.

Promise: docs/durability.md, Retraction: a holder without a known peer "makes sure that another machine has a pin".
Expected: cleo gets a copy. --control removes ben after the laptop has received the retraction.
--upgrade (needs REELSWARM_62E5C46_BINARY) does that too, but on 62e5c46, and then upgrades the group.
"""

import os
import sys

import lib
import steps


def run_scenario(world):
    new_binary = world.binary
    if "--upgrade" in sys.argv:
        world.binary = os.environ["REELSWARM_62E5C46_BINARY"]
    admin = steps.add_device(world, "admin", quota="1 kB")
    ana, ben = (steps.add_device(world, name) for name in ("ana", "ben"))
    desktop = steps.add_device(world, "desktop", device_of=ana, quota="1 kB")
    file_id = ana.share()
    assert file_id in world.saved and world.converge()
    is_laptop_off = not {"--control", "--upgrade"} & set(sys.argv)
    if is_laptop_off:
        ana.stop()
    else:
        assert desktop.cli("retract", file_id)[0] == 0 and world.converge()
    ben.destroy()
    steps.run_command(admin, "remove", "ben", "--force")
    if is_laptop_off:
        assert desktop.cli("retract", file_id)[0] == 0
    if "--upgrade" in sys.argv:
        world.binary = new_binary
        for node in world.live():
            node.stop()
            assert node.start()
    cleo = steps.add_device(world, "cleo")
    assert (ana.proc or ana.start()) and world.converge()
    repair_seconds = lib.wait(lambda: cleo.has_copy(file_id), 45)
    holder_names = [node.name for node in world.holders(file_id)]
    world.expect(repair_seconds, "a second machine gets the file", repair_seconds, holder_names)


lib.run(run_scenario, sys.argv[1])
