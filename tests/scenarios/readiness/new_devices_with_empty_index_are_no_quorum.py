"""Devices that have joined but never reconciled form a quorum, and answer from an empty index without a warning.

Steps:
1. ben saves a cut in a group of three. Three devices of a new site run `join`; the last is the only storage device.
2. The new site is cut off, and its three daemons start for the first time.
3. The storage device runs `list`, and `fetch` by name.

Promises: L3, L4 (an empty disk catches up before it answers).
Expected: `list` exits 3, or shows the cut.
--control leaves out the partition.
"""

import sys
from unittest import mock

import lib


def join_without_start(world, name, **settings):
    with mock.patch.object(lib.Node, "start"), mock.patch.object(lib.Node, "get"):
        return world.add(name, machine=name, site="paris", **settings)


def run_scenario(world):
    _ana, ben, _cleo = (world.add(name, machine=name) for name in ("ana", "ben", "cleo"))
    assert ben.share(name="cut.mov") in world.saved and world.converge()
    new_nodes = [join_without_start(world, name) for name in ("dan", "eve")]
    vault = join_without_start(world, "vault", storage_role="storage")
    new_nodes.append(vault)
    if "--control" not in sys.argv:
        world.cut(new_nodes)
    for node in new_nodes:
        assert node.start(ready=False)
    lib.wait(lambda: vault.state() == "ready", 20)
    world.say("states:", [node.state() for node in new_nodes])
    code, stdout, stderr = vault.cli("list")
    world.expect(code == 3 or "cut.mov" in stdout, "list shows the saved cut or exits 3", code, stdout, stderr)
    if code == 0:
        world.say("fetch:", vault.cli("fetch", "cut.mov", "--output", vault.out + "/cut.mov", "--timeout", 10))


lib.run(run_scenario, sys.argv[1])
