"""`restore` of an undone share also makes a reshare valid that the admin has rejected.

Steps: ben's laptop saves a file, and dan joins. The laptop reshares it while ana is off. ana removes it, rejects
that reshare, undoes the share, and restores it.
Promises: B14, M12. Expected: dan cannot fetch the file, and cleo can. --control leaves out the undoing and `restore`.
"""

import sys

import lib


def run_scenario(world):
    ana, ben, cleo = (world.add(name, machine=name) for name in ("ana", "ben", "cleo"))
    laptop = world.add("laptop", device_of=ben, machine="laptop")
    file_id = laptop.share()
    dan = world.add("dan", machine="dan")
    assert file_id in world.saved and world.converge()
    ana.stop()
    assert laptop.cli("reshare", file_id)[0] == 0 and world.converge()
    laptop.stop()
    world.cut([ana])
    assert ana.start(ready=False) and ana.cli("--offline", "remove", "--device", laptop.device_id, "--force")[0] == 0
    world.heal()
    assert world.converge() and ana.cli("reject", "--device", laptop.device_id, "--yes")[0] == 0
    if "--control" not in sys.argv:
        assert ana.cli("reject", "--device", laptop.device_id, "--undo", file_id, "--yes")[0] == 0
        assert ana.cli("restore", file_id)[0] == 0
    assert world.converge()
    errors = [lib.err(node.fetch(file_id)) for node in (cleo, dan)]
    world.expect(errors == [None, "not_permitted"], "only the earlier member fetches the file", errors)


lib.run(run_scenario, sys.argv[1])
