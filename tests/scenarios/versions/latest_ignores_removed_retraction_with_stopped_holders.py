"""A removed device's retraction selects the older cut while every device that has the newer share is stopped.

Steps:
1. ben shares cut.mov. While ana is off, his laptop saves its next version. dan holds no pins.
2. ben and cleo stop. The laptop retracts version 2, and stops. dan stops, which discards the compacted share.
3. ana starts and removes the laptop. dan starts twice, and runs `fetch cut.mov` and `fetch ID --latest`.

Promises: M10, F17, B13.
Expected: neither command writes version 1, but its full ID fetches it.
--control starts the holders again before the fetches.
"""

import os
import sys

import lib


def run_scenario(world):
    ana = world.add("ana", machine="ana", storage_role="storage")
    ben, cleo, dan = (world.add(name, machine=name) for name in ("ben", "cleo", "dan"))
    laptop = world.add("laptop", device_of=ben, machine="laptop")
    assert dan.cli("drain")[0] == 0
    old_id = ben.share(name="cut.mov")
    assert not lib.err(dan.fetch(old_id, keep=True)) and world.converge()
    ana.stop()
    new_id = laptop.share(name="cut.mov", replaces=old_id)
    assert new_id in world.saved and world.converge()
    for node in (ben, cleo):
        node.stop()
    assert laptop.post("retract", file=new_id)["is_propagated"]
    for node in (laptop, dan):
        node.stop()
    assert ana.start(ready=False) and ana.cli("remove", "--device", laptop.device_id, "--force")[0] == 0
    assert dan.start() and world.converge([ana, dan])
    dan.stop()
    assert dan.start()
    if "--control" in sys.argv:
        assert ben.start() and cleo.start()

    for index, arguments in enumerate((["cut.mov"], [old_id, "--latest"])):
        path = f"{dan.out}/cut-{index}.mov"
        result = dan.cli("fetch", *arguments, "--output", path, "--timeout", 30)
        world.expect(result[0] == 6 and not os.path.exists(path), f"fetch {arguments[-1]} exits 6", result)
    world.expect(not lib.err(dan.fetch(old_id)), "the full ID fetches version 1")


lib.run(run_scenario, sys.argv[1])
