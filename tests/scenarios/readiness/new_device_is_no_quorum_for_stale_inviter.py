"""A new device that has only its stale inviter's index completes that inviter's quorum, so a retracted cut is fetched.

Steps:
1. ana, the admin, holds a cut and stops her daemon. ben retracts it, and cleo has that retraction.
2. ana starts while she is cut off from both, and reports `isolated`. She admits the group's first storage device.
3. ana fetches the cut by name.

Promises: L3, L4, L6.
Expected: ana is not `ready`, and the fetch fails.
--control admits the device without the storage role. --pair admits two such devices, which shows the bug too.
"""

import os
import sys
from unittest import mock

import lib


def join_without_start(world, name, **settings):
    with mock.patch.object(lib.Node, "start"), mock.patch.object(lib.Node, "get"):
        return world.add(name, machine=name, **settings)


def run_scenario(world):
    ana, ben, cleo = (world.add(name, machine=name) for name in ("ana", "ben", "cleo"))
    cut_id = ben.share(name="cut.mov")
    assert cut_id in world.saved and not lib.err(ana.post("seed", file=cut_id)) and world.converge()
    ana.stop()
    assert ben.post("retract", file=cut_id)["is_propagated"] and world.converge()
    world.cut([ben, cleo])
    assert ana.start(ready=False) and lib.wait(lambda: ana.state() == "isolated", 30)
    settings = {} if {"--control", "--pair"} & set(sys.argv) else {"storage_role": "storage"}
    for name in ("dan", "eve") if "--pair" in sys.argv else ("vault",):
        assert join_without_start(world, name, **settings).start(ready=False)
    lib.wait(lambda: ana.state() == "ready", 50)
    result = ana.cli("fetch", "cut.mov", "--output", ana.out + "/cut.mov", "--timeout", 10)
    world.expect(not os.path.exists(ana.out + "/cut.mov"), "the retracted cut is not fetched", ana.state(), result)


lib.run(run_scenario, sys.argv[1])
