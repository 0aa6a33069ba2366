"""Machines with the only copies of a retracted file, in its grace period, are called safe to erase.

Steps:
1. ana shares a file, whose pins move to the storage devices vault1 and vault2. She runs `gc`, and later retracts it.
2. Two new storage devices join. ana removes each old one without --force, keeps it running, and erases it once
   `status` calls it safe to erase.
3. ana runs `recover`, about a minute into the grace period of 7 days.

Promises: O11, S18 (pins stay for grace_period), S19 (`recover` works meanwhile).
Expected: `remove` refuses, or the verdict is withheld, or the copies are handed over; nothing that is erased is the
last copy.
--control retracts the file after step 2.
"""

import sys
import time

import lib

IS_CONTROL = "--control" in sys.argv


def run_scenario(world):
    ana = world.add("ana", machine="ana")

    def add_storage(name):
        return world.add(name, machine=name, storage_role="storage")

    old_nodes = [add_storage("vault1"), add_storage("vault2")]
    assert world.converge()
    file_id = ana.share()
    assert file_id in world.saved
    assert lib.wait(lambda: ana.get("status")["pinned_bytes"] == 0, 60, 1)
    assert ana.cli("unseed", file_id)[0] == 0 and ana.cli("gc")[0] == 0
    assert world.holders(file_id) == old_nodes
    time.sleep(12)  # Moved pins are announced at multiples of 10 s.
    assert IS_CONTROL or ana.cli("retract", file_id)[0] == 0
    add_storage("vault3"), add_storage("vault4")
    assert world.converge()
    assert IS_CONTROL or file_id in ana.ids("recoverable")
    for node in old_nodes:

        def is_safe_to_erase():
            devices = ana.get("fleet").get("removed_devices", [])
            return any(device["device_id"] == node.device_id and device["is_safe_to_erase"] for device in devices)

        is_removed = lib.wait(lambda: ana.cli("remove", node.name)[0] == 0, 20, 3)
        if not is_removed or not lib.wait(is_safe_to_erase, 40, 1):
            assert not IS_CONTROL
            return world.say(node.name, "is not called safe to erase")
        world.say(node.name, "is called safe to erase; copies on", [holder.name for holder in world.holders(file_id)])
        node.destroy()
    assert not IS_CONTROL or ana.cli("retract", file_id)[0] == 0
    result = ana.cli("recover", file_id, "--output", ana.out + "/recovered.mov")
    world.expect(result[0] == 0, "`recover` works within the grace period", result)


lib.run(run_scenario, sys.argv[1])
