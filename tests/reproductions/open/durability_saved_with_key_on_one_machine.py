"""A share is reported as saved while only one machine can derive its key.

Steps: alice and bob use one workstation (equal `machine`). alice shares a file, which is pending because the group
has two members. carol and dave join from their own machines; as later joiners they get no key. If the share is
reported as saved, the workstation is destroyed and carol fetches the file.
Promise: B16, and docs/durability.md: "A share is `saved` once the loss of any one machine can no longer lose it".
Expected: the share stays pending, or a surviving device can fetch it.
--control: bob has his own machine, and survives.
"""

import sys

import lib

IS_CONTROL = "--control" in sys.argv


def run_scenario(world):
    alice = world.add("alice", machine="suite-1")
    bob = world.add("bob", machine="suite-2" if IS_CONTROL else "suite-1")
    assert world.converge()
    file_id = alice.share(saved=3)
    assert alice.get("share", file=file_id)["state"] == "pending"
    world.add("carol", machine="laptop-1")
    world.add("dave", machine="laptop-2")
    status = alice.wait_saved(file_id, 30)
    world.say("state:", status["state"], "| reason:", status.get("reason"), "| at-risk:", alice.get("at-risk"))
    if status["state"] != "saved":
        assert not IS_CONTROL, status
        return
    for node in [alice] if IS_CONTROL else [alice, bob]:
        node.destroy()
    replies = {node.name: node.fetch(file_id, timeout=15) for node in world.live()}
    world.expect(
        any(not lib.err(reply) for reply in replies.values()),
        "a saved share can be fetched after the loss of one machine",
        replies,
    )


lib.run(run_scenario, sys.argv[1])
