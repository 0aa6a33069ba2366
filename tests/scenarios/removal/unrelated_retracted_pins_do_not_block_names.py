"""After a removal, the pins of an unrelated retracted file block a member's names although every device runs.

Steps:
1. ben saves cut.mov. cleo saves and retracts other.mov, whose pins stay for the grace period.
2. While it is cut off, ben's laptop shares and retracts a draft. It passes that to ben and cleo while ana is off.
3. ana removes the laptop before she has seen that retraction. All current devices run, and have the same index.
4. cleo runs `fetch cut.mov` and `fetch ID --latest`. So does her desktop, which has never listed other.mov.

Promises: C3, F17. The journal bounds the refusal: "until its device starts".
Expected: both commands deliver cut.mov after at most the wait of 60 s.
--control leaves out the retraction of other.mov.
"""

import sys

import lib


def run_scenario(world):
    ana, ben, cleo = (world.add(name, machine=name) for name in ("ana", "ben", "cleo"))
    laptop = world.add("laptop", device_of=ben, machine="laptop")
    cut_id, other_id = ben.share(name="cut.mov"), cleo.share(name="other.mov")
    assert {cut_id, other_id} <= set(world.saved) and world.converge()
    if "--control" not in sys.argv:
        assert cleo.post("retract", file=other_id)["is_propagated"] and world.converge()
    desktop = world.add("desktop", device_of=cleo, machine="desktop")
    assert world.converge()
    ana.stop()
    world.cut([laptop])
    draft_id = laptop.share(name="draft.mov", saved=0)
    assert lib.wait(lambda: draft_id in laptop.ids(), 20) and not lib.err(laptop.post("retract", file=draft_id))
    laptop.stop()
    world.heal()
    assert laptop.start() and world.converge()
    last_id = laptop.share(name="last.mov", saved=0)
    assert lib.wait(lambda: last_id in ben.ids() and last_id in cleo.ids(), 20)
    laptop.stop()
    world.cut([ana])
    assert ana.start(ready=False) and ana.cli("remove", "--device", laptop.device_id, "--force")[0] == 0
    world.heal()
    assert world.converge()
    # A restart shortens the wait for a republication from 60 s to 10 s.
    for node in (cleo, desktop):
        node.stop()
        assert node.start()

    for node in (cleo, desktop):
        for index, arguments in enumerate((["cut.mov"], [cut_id, "--latest"])):
            result = node.cli("fetch", *arguments, "--output", f"{node.out}/cut-{index}.mov", "--timeout", 80)
            world.expect(result[0] == 0, f"fetch {arguments[-1]} delivers the cut to {node.name}", result)


lib.run(run_scenario, sys.argv[1])
