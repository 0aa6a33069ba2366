"""After a bulk `reshare`, other devices refuse an honest member's retraction, and fetch the retracted cut.

Steps:
1. The group has 103 devices, of which three run. ben, who has three devices, shares a cut.
2. ben signs 1,500 grants. To save time, he reshares 30 files 50 times, instead of 1,500 files once.
3. ben retracts the cut. 30 s later, cleo fetches it.

Promises: B12, L8 (only 48 MiB of entries limit a member), S18.
Expected: the lists converge within 30 s, and the fetch fails.
--control leaves out step 2. With --devices, ben adds 8 devices instead.
"""

import os
import sys

import lib

IS_CONTROL = "--control" in sys.argv


def join_offline_device(world, inviter, index, invitee):
    node = lib.Node(world, f"offline{index}", None, 1)
    node.ns = world.nodes[0].ns
    os.mkdir(node.home)
    token = inviter.post("invite", invitee=invitee)["token"]
    assert node.cli("join", token, "--site", "london", "--listen", f"{node.ip}:{27000 + index}")[0] == 0


def run_scenario(world):
    ana, ben, cleo = [world.add(name, machine=name) for name in ("ana", "ben", "cleo")]
    cut_id = ben.share()
    project_ids = [ben.share(size=100, saved=0) for _ in range(30)]
    for index in range(2):
        join_offline_device(world, ben, index, "device")
    for index in range(2, 100):
        join_offline_device(world, ana, index, {"member": {"name": f"editor{index}"}})
    assert cut_id in world.saved and world.converge()
    if "--devices" in sys.argv:
        for index in range(100, 108):
            join_offline_device(world, ben, index, "device")
    elif not IS_CONTROL:
        assert not any(map(lib.err, lib.parallel(lambda _: ben.post("reshare", files=project_ids), range(50))))
    reply = ben.post("retract", file=cut_id)
    assert not lib.err(reply)
    world.say("is_propagated:", reply["is_propagated"])
    seconds = world.converge(limit=30)
    statuses = [(status["state"], status["warnings"]) for status in (node.get("status") for node in world.nodes)]
    world.expect(seconds, "the lists converge within 30 s", statuses)
    world.expect(lib.err(cleo.fetch(cut_id, timeout=5)), "the retracted cut is not fetched")


lib.run(run_scenario, sys.argv[1], os.environ.get("RECORD_DIRECTORY"))
