"""A file that is retracted while a pin moves is not repaired: its remaining holder watches the pin that has ended.

Steps:
1. ben saves a file, which vault1 pins too. 10 s later his pin moves to vault2 by itself. He retracts the file as soon
   as vault2 has the copy, before that pin is announced.
2. vault2's machine is lost, and the admin removes it. ben runs `gc`.
3. 25 s later vault1's machine is lost too, and the admin recovers the file.

Promises: S8, S18, S19.
Expected: vault1 replaces the removed holder, so the recovery succeeds.
--control retracts after the move has been announced.
"""

import sys
import time

import lib
from steps import add_device, require, run_command, share_file

IS_CONTROL = "--control" in sys.argv


def run_scenario(world):
    ana, ben, _cleo = (add_device(world, name) for name in ("ana", "ben", "cleo"))
    vaults = [add_device(world, name, storage_role="storage") for name in ("vault1", "vault2")]
    require(world.converge(), "no convergence after the joins")
    # Moves are announced at multiples of 10 s of the wall clock.
    time.sleep(10 - time.time() % 10)
    file_id, digest = share_file(world, ben, "cut.mov")
    first_vault, second_vault = sorted(vaults, key=lambda vault: not vault.has_copy(file_id))
    require(not second_vault.has_copy(file_id), "both storage devices had a copy at `saved`")
    require(lib.wait(lambda: second_vault.has_copy(file_id), 60, 0.1), "the pin did not move")
    time.sleep(25 if IS_CONTROL else 3)
    require(run_command(ben, "retract", file_id)["is_propagated"], "the retraction did not spread")
    time.sleep(15)
    second_vault.destroy()
    run_command(ana, "remove", second_vault.name, "--force")
    run_command(ben, "gc")
    lib.wait(lambda: len(world.holders(file_id)) > 1, 25)
    world.say("holders after the first loss:", [node.name for node in world.holders(file_id)])
    first_vault.destroy()
    run_command(ana, "remove", first_vault.name, "--force")
    output_path = ana.out + "/cut.mov"
    exit_code, _, stderr = ana.cli("recover", file_id, "--output", output_path)
    world.expect(exit_code == 0 and lib.sha(output_path) == digest, "the file is recovered", exit_code, repr(stderr))


lib.run(run_scenario, sys.argv[1])
