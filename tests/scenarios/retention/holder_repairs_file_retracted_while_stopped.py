"""A holder that was off during a retraction never replaces the file's other holder.

Steps:
1. ana and ben pin a saved file. ben is off while ana retracts it, and returns after ana's next share.
2. dan and eve join, with room. ana's machine is lost, and the admin removes it.
3. 20 s later ben's machine is lost too, and the admin recovers the file.

Promises: S8, S18, S19.
Expected: ben replaces the removed holder, so the recovery succeeds.
--control leaves ben running. --upgrade=OLD_BINARY does so too, but retracts on that release and then upgrades.
"""

import os
import sys

import lib

OLD_BINARY = next((argument[10:] for argument in sys.argv if argument.startswith("--upgrade=")), None)


def run_scenario(world):
    new_binary = world.binary
    world.binary = os.path.abspath(OLD_BINARY or new_binary)
    admin = world.add("admin", machine="admin", quota="1 kB")
    ana, ben = (world.add(name, machine=name) for name in ("ana", "ben"))
    assert world.converge()
    file_id = ana.share()
    assert file_id in world.saved and world.converge()
    if "--control" not in sys.argv and not OLD_BINARY:
        ben.stop()
    assert ana.cli("retract", file_id)[0] == 0
    ana.share(saved=12)
    assert ben.proc or ben.start()
    assert world.converge()
    world.binary = new_binary
    for node in world.nodes if OLD_BINARY else []:
        node.stop()
        assert node.start()
    for name in ("dan", "eve"):
        world.add(name, machine=name)
    assert world.converge() and ben.has_copy(file_id)
    ana.destroy()
    result = admin.cli("remove", "ana", "--force", "--yes")
    assert result[0] == 0, result
    is_repaired = lib.wait(lambda: len(world.holders(file_id)) >= 2, 20)
    world.expect(is_repaired, "the removed holder is replaced", [node.name for node in world.holders(file_id)])
    ben.destroy()
    reply = admin.fetch(file_id, route="recover")
    world.expect(not lib.err(reply), "`recover` works within the grace period", reply.get("error"))


lib.run(run_scenario, sys.argv[1], os.environ.get("RECORD_DIRECTORY"))
