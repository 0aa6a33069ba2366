"""In a partition, two admins each remove one of the last two key holders of a recoverable file, without --force.

Steps (default grace_period):
1. The founder ana shares a file with ben and cleo. The admins dan and eve join afterwards, and have no key for it.
2. ana and ben drain, which moves the pins to dan and eve. ana retracts the file, and is removed.
3. A partition separates dan, ben and finn, who are most devices, from cleo and the storage device eve.
4. dan removes cleo, and eve removes ben. The partition heals.

Promises: M7 ("last copy or key holder"), S19. Expected: one of the two removals exits 1.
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
    eve = steps.add_device(world, "eve", admin=True, storage_role="storage")
    finn = steps.add_device(world, "finn", quota="1 kB")
    for node in (ana, ben):
        steps.run_command(node, "drain", "--timeout", 60)
    assert world.converge()
    if "--control" not in sys.argv:
        steps.run_command(ana, "retract", file_id)
    assert world.converge()
    steps.run_command(dan, "remove", "ana", "--yes", "--root-key", ana.data + "/root.key")
    ana.stop()
    assert world.converge()
    world.cut([dan, ben, finn])
    results = lib.parallel(lambda pair: pair[0].cli("remove", pair[1].name, "--yes"), [(dan, cleo), (eve, ben)])
    world.heal()
    assert world.converge([dan, eve])
    world.say([node.cli("recover", file_id, "--output", node.out + "/cut.mov") for node in (dan, eve)])
    world.expect(1 in [result[0] for result in results], "one of the removals is refused", results)


lib.run(run_scenario, sys.argv[1])
