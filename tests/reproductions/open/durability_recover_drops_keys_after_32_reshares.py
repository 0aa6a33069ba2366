"""After more than 32 reshares of a file, members who could fetch it cannot recover it.

Steps: alice shares 8 files. Then 100 times a new member joins and alice runs `reshare` (the daemons of these members
never run). The last joiner runs a daemon and fetches each file, and then
alice retracts them.
Promise: S19 (`recover` works on any device that had the key).
Expected: the last joiner recovers every file.
--control: 10 joiners.
"""

import sys

import lib

JOINER_COUNT = 10 if "--control" in sys.argv else 100


def run_scenario(world):
    alice, _bob, carol = [world.add(name, machine=name) for name in ("alice", "bob", "carol")]
    assert world.converge()
    file_ids = [alice.share() for _ in range(8)]
    assert world.saved == file_ids
    for index in range(JOINER_COUNT - 1):
        joiner = lib.Node(world, f"joiner{index}", f"joiner{index}", 3)
        joiner.ns, joiner.data = carol.ns, joiner.home
        token = alice.post("invite", invitee={"member": {"name": joiner.name}})["token"]
        result = joiner.cli("join", token, "--site", "london", "--listen", f"{carol.ip}:{27000 + index}")
        assert result[0] == 0, result
        assert not lib.err(alice.post("reshare", files=file_ids))
    zoe = world.add("zoe", machine="zoe")
    assert not lib.err(alice.post("reshare", files=file_ids)) and world.converge()
    assert not any(lib.err(zoe.fetch(file_id, keep=True)) for file_id in file_ids)
    assert not lib.err(alice.post("retract", files=file_ids)) and world.converge()
    for file_id in file_ids:
        reply = zoe.fetch(file_id, route="recover")
        world.expect(not lib.err(reply), "a device that has fetched the file can recover it", reply.get("error"))


lib.run(run_scenario, sys.argv[1])
