"""A group with an earlier release keeps one index through an adoption and a discard.

Steps: ben, who runs the earlier release, shares a file and is removed. ana adopts it while cy runs that release too. cy
is upgraded, and rolled back for the discard.

Promises: O9, M14. Expected: cy reads the adoption, blocks the discard until its upgrade, and then hides the original.
"""

import os
import sys

import lib
from steps import fetch_file, require, run_command, share_file


def run_scenario(world):
    tested_binary, earlier_binary = world.binary, os.environ["REELSWARM_EARLIER_BINARY"]
    ana, _ = world.add("ana"), world.add("dee")
    world.binary = earlier_binary
    ben, cy = world.add("ben"), world.add("cy")
    require(world.converge(), "the group did not converge")
    file_id, digest = share_file(world, ben, "cut.mov", "--copies", 4)
    world.binary = tested_binary
    require(world.converge(), "the group did not converge")
    run_command(ana, "remove", "ben", "--force")
    ben.stop()
    adoption_id = run_command(ana, "adopt", "--from", "ben", "--timeout", 60)["files"][0]["adoption_id"]
    world.expect(world.converge() and adoption_id in cy.ids(), "both releases have the same index and list")
    world.binary = earlier_binary
    result, world.binary = fetch_file(world, cy, adoption_id), tested_binary
    world.expect(result[1] == digest, "the earlier release reads the adoption", result)
    exit_code, _, stderr = ana.cli("discard", "--from", "ben")
    world.expect(exit_code == 1 and "cy" in stderr and file_id in ana.ids(), "it blocks a discard", stderr)

    cy.stop()
    require(cy.start(), "the upgraded daemon did not become ready")
    require(lib.wait(lambda: ana.cli("discard", "--from", "ben", "--dry-run")[0] == 0, 60), "the upgrade is unknown")
    cy.stop()
    run_command(ana, "discard", "--from", "ben")
    world.binary = earlier_binary
    require(cy.start(), "the earlier release did not become ready")
    is_hidden = world.converge() and cy.ids() == {adoption_id}
    world.expect(is_hidden and cy.has_copy(file_id), "after a rollback it hides the original, and keeps its copy")


lib.run(run_scenario, sys.argv[1])
