"""A discarded file keeps its copies until the grace period has ended and its adoption is saved.

Steps: ben's three files are pinned, and his only device is removed. cy is cut off with the holder dee, and adopts one
file, which two members cannot save. ana discards it and another one on the other side. cy stops before the heal.

Promises: M14, P3. Expected: only the file that is being adopted outlasts the grace period, until cy has saved it.
"""

import sys

import lib
from steps import fetch_file, require, run_command, share_file

GRACE_PERIOD_SECONDS = 5


def run_scenario(world):
    ana, ben, cy, dee, eve = world.group(["ana", "ben", "cy", "dee", "eve"])
    files = [share_file(world, ben, name, "--copies", 5) for name in ["adopted.mov", "freed.mov", "restored.mov"]]
    (adopted_id, digest), (freed_id, _), (restored_id, restored_digest) = files
    holders = [ana, cy, dee, eve]
    run_command(ana, "remove", "--device", ben.device_id, "--force")
    ben.stop()
    require(world.converge(), "the daemons did not converge")
    exit_code, _, stderr = ana.cli("discard", "--from", "ben")
    world.expect(exit_code == 5 and "reelswarm remove" in stderr, "a discard needs the member's removal", stderr)
    run_command(ana, "remove", "ben")

    world.expect(run_command(ana, "discard", "--from", "ben", "restored.mov")["file_count"] == 1, "one is discarded")
    run_command(ana, "recover", "restored.mov", "--output", f"{ana.out}/recovered")
    world.expect(lib.sha(f"{ana.out}/recovered") == restored_digest, "`recover` decrypts a discarded file")
    run_command(ana, "restore", "restored.mov")
    require(world.converge(), "the daemons did not converge")
    world.expect(fetch_file(world, eve, "restored.mov")[1] == restored_digest, "`restore` undoes a discard")

    for node in holders:
        node.stop()
        node.configure(grace_period=f"{GRACE_PERIOD_SECONDS}s")
        require(node.start(), f"{node.name} did not become ready")
    world.cut([cy, dee])
    adoption = run_command(cy, "adopt", "--from", "ben", adopted_id, "--no-wait", "--offline")["files"][0]
    require(adoption["state"] == "pending", f"the adoption is {adoption}")
    require(lib.wait(lambda: adoption["adoption_id"] in dee.ids(), 30), "the adoption did not reach dee")
    cy.stop()
    start_time = world.now()
    run_command(ana, "discard", "--from", "ben", adopted_id, freed_id, "--offline")
    world.heal()

    require(lib.wait(lambda: not all(node.has_copy(freed_id) for node in holders), 90), "no copy was freed")
    world.expect(world.now() - start_time >= GRACE_PERIOD_SECONDS, "no copy ends within the grace period")
    running = [ana, dee, eve]
    world.expect(lib.wait(lambda: not any(node.has_copy(freed_id) for node in running), 60), "the copies are freed")
    world.expect(dee.has_copy(adopted_id), "the holder that knows of the pending adoption keeps the original")
    exit_code, _, stderr = ana.cli("restore", freed_id)
    world.expect(exit_code == 6 and freed_id not in ana.ids(), "`restore` refuses a file without a copy", stderr)

    require(cy.start(), "cy did not become ready")
    is_freed = lib.wait(lambda: not any(node.has_copy(adopted_id) for node in holders), 90)
    world.expect(is_freed, "the original is freed once its adoption is saved")
    world.expect(fetch_file(world, eve, "adopted.mov")[1] == digest, "the adoption has the content")
    world.expect(len(world.holders(restored_id)) == 5, "the restored file keeps its copies")


lib.run(run_scenario, sys.argv[1])
