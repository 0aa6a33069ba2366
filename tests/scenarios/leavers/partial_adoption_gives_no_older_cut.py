"""An adoption that stops before the latest version must not make an earlier one the latest.

Steps: ben shares two versions and is removed. cy has no space for the second, so it adopts only the first. ana discards
all files of ben. With more space, cy then adopts the second.

Promises: M14, M21. Expected: `--latest` fails and the second version stays listed, until that is adopted too.
"""

import sys

import lib
from steps import fetch_file, require, run_command, share_file


def run_scenario(world):
    ana, ben, dee = world.group(["ana", "ben", "dee"])
    cy = world.add("cy", quota="2 MB")
    first_id, _ = share_file(world, ben, "cut.mov", "--copies", 3)
    second_id, digest = share_file(world, ben, "cut.mov", "--replaces", first_id, "--copies", 3, size_bytes=3_000_000)
    require(world.converge(), "the daemons did not converge")
    run_command(ana, "remove", "ben", "--force")
    ben.stop()
    require(world.converge(), "the daemons did not converge")
    require(cy.cli("adopt", "--from", "ben")[0] == 1 and world.converge(), "the second adoption did not fail")
    (adoption_id,) = dee.ids() - {first_id, second_id}

    result = fetch_file(world, dee, adoption_id, "--latest")
    world.expect(result[:2] == (6, None) and second_id in result[2], "`--latest` names the later version", result)
    result = fetch_file(world, dee, adoption_id)
    world.expect(result[0] == 0 and second_id in result[2], "a fetch by ID warns of it", result)
    require(lib.wait(lambda: ana.cli("discard", "--from", "ben")[0] == 0, 60), "the discard failed")
    require(world.converge(), "the daemons did not converge")
    world.expect(dee.ids() == {adoption_id, second_id}, "the discard leaves the later version", dee.ids())
    result = fetch_file(world, dee, "cut.mov", "--latest")
    world.expect(result[1] in (None, digest), "the name gives no earlier cut", result)
    if world.failures:
        return

    cy.stop()
    cy.configure(quota="20 MB")
    require(cy.start(), "cy did not become ready")
    run_command(cy, "adopt", "--from", "ben")
    require(world.converge(), "the daemons did not converge")
    world.expect(run_command(ana, "discard", "--from", "ben")["file_count"] == 1, "the adopted version is discarded")
    require(world.converge(), "the daemons did not converge")
    world.expect(fetch_file(world, dee, "cut.mov", "--latest")[1] == digest, "the name gives the latest cut")


lib.run(run_scenario, sys.argv[1])
