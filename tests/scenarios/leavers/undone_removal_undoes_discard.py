"""A discard is refused while an adoption is pending, and ends with the removal on which it rests.

Steps: the admin tom is stolen. Cut off, the thief removes ben and discards his file. ana removes tom, and rejects what
arrives from it later. Then she removes ben herself, and adopts the file while too few members run to save it.

Promises: M14, P3. Expected: ben and his file return. ana's discard waits for the adoption.
"""

import sys

import lib
from steps import fetch_file, require, run_command, share_file


def run_scenario(world):
    ana, ben, cy = world.group(["ana", "ben", "cy"])
    tom = world.add("tom", admin=True)
    require(world.converge(), "the daemons did not converge")
    file_id, digest = share_file(world, ben, "cut.mov", "--copies", 4)
    require(world.converge(), "the daemons did not converge")
    world.cut([tom, cy])
    run_command(tom, "remove", "ben", "--force", "--offline")
    run_command(tom, "discard", "--from", "ben", "--offline")
    require(lib.wait(lambda: not cy.ids() and len(cy.get("members").get("members", [])) == 3, 30), "cy lacks it")
    tom.stop()
    run_command(ana, "remove", "tom", "--force", "--offline")
    world.heal()
    require(lib.wait(lambda: file_id in str(ana.get("unconfirmed")), 60), "the thief's entries did not arrive")
    exit_codes = [ana.cli(command, "--from", "ben")[0] for command in ["adopt", "discard"]]
    world.expect(exit_codes == [5, 5], "neither command applies to a suspended member", exit_codes)
    run_command(ana, "unconfirmed")
    run_command(ana, "reject", "tom")
    is_listed = lib.wait(lambda: all(node.ids() == {file_id} for node in [ana, ben, cy]), 60)
    world.expect(is_listed and fetch_file(world, cy, "cut.mov")[1] == digest, "the file returns with its sharer")

    run_command(ana, "remove", "ben", "--force")
    ben.stop()
    adoption = run_command(ana, "adopt", "--from", "ben", "--no-wait")["files"][0]
    exit_code, _, stderr = ana.cli("discard", "--from", "ben")
    world.expect(exit_code == 1 and "not saved yet" in stderr, "a pending adoption refuses the discard", stderr)
    world.expect(ana.cli("adopt", "--from", "ben", "--timeout", 1)[0] == 3, "a repetition waits for that adoption")
    ana.stop()
    require(ana.start(), "ana did not become ready")
    world.add("dee")
    is_discarded = lib.wait(lambda: ana.cli("discard", "--from", "ben")[0] == 0, 60)
    world.expect(is_discarded and ana.ids() == {adoption["adoption_id"]}, "it works once the adoption is saved")


lib.run(run_scenario, sys.argv[1])
