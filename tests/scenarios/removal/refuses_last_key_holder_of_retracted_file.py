"""`remove` without --force accepts the last member that has the key of a recoverable file.

Steps (default grace_period):
1. The founder ana shares a file with ben and cleo. The admin dan and eve join afterwards, and have no key for it.
2. ana retracts the file. dan removes ben and cleo. ana drains, which moves the pins to dan and eve.
3. dan removes ana with the root key.

Promises: M7 ("last copy or key holder"), S19. Expected: the last removal exits 1.
--control leaves out the retraction.
"""

import sys

import lib
import steps


def run_scenario(world):
    ana, ben = (steps.add_device(world, name) for name in ("ana", "ben"))
    cleo = steps.add_device(world, "cleo", quota="1 kB")
    file_id = ana.share()
    assert file_id in world.saved
    dan = steps.add_device(world, "dan", admin=True)
    steps.add_device(world, "eve")
    if "--control" not in sys.argv:
        assert ana.cli("retract", file_id)[0] == 0
    assert world.converge()
    for node in (cleo, ben):
        steps.run_command(dan, "remove", node.name, "--yes")
        node.stop()
    steps.run_command(ana, "drain", "--timeout", 60)
    result = dan.cli("remove", "ana", "--yes", "--root-key", ana.data + "/root.key")
    world.say(dan.cli("recover", file_id, "--output", dan.out + "/cut.mov"))
    world.expect(result[0] == 1, "the removal of the last key holder is refused", result)


lib.run(run_scenario, sys.argv[1])
