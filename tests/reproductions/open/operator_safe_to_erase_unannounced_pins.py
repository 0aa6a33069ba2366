"""In a healthy group, a removed machine is called safe to erase while it has one of only two copies of a saved file,
because a moved pin is announced up to 10 s late, and never after the removal.

Steps:
1. ana shares a file, timed so that the move of her pin to the second storage device ends early in a period of the
   announcements. She frees her cached copy with `gc`.
2. ana removes that storage device without --force, and runs `doctor`.
3. If it is called safe to erase, it is erased, and the other storage device crashes. ana fetches the file.

Promises: O11 (a file depends on the machine until it has two pinned copies), B16.
Expected: the verdict is withheld until two other machines have the file.
--control waits 20 s before step 2.
"""

import sys
import time

import lib

IS_CONTROL = "--control" in sys.argv


def run_scenario(world):
    ana, _ben, _cleo = [world.add(name, machine=name) for name in ("ana", "ben", "cleo")]
    vaults = [world.add(name, machine=name, storage_role="storage") for name in ("vault1", "vault2")]
    assert world.converge()
    time.sleep((0.3 - time.time()) % 10)
    file_id = ana.share()
    assert file_id in world.saved
    second_vault, first_vault = sorted(vaults, key=lambda node: node.has_copy(file_id))
    assert lib.wait(lambda: ana.get("status")["pinned_bytes"] == 0, 60, 0.2)
    assert ana.cli("gc")[0] == 0 and world.holders(file_id) == vaults
    if IS_CONTROL:
        time.sleep(20)
    exit_code = ana.cli("remove", second_vault.name)[0]
    verdict = "".join(line for line in ana.cli("doctor")[1].splitlines() if "erase" in line)
    world.say("exit code:", exit_code, "|", verdict, "| copies on", [node.name for node in world.holders(file_id)])
    if "safe to erase:" in verdict:
        second_vault.destroy()
        first_vault.destroy()
    reply = ana.fetch(file_id, timeout=20)
    world.expect(not lib.err(reply), "the saved file survives the erasure and one crash", reply.get("error"))


lib.run(run_scenario, sys.argv[1])
