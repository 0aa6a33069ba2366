"""An adoption cites the present roster, which must not make it a later cut than a file of an earlier roster.

Steps: ben shares cut.mov in a project and is removed. After that change of the roster, cy, whose clock is an hour
behind, shares another cut.mov. dee joins the project, and ana adopts ben's file.

Promise: M21. Expected: dee's fetch of the name is refused, also after the discard. Needs libfaketime.
"""

import glob
import sys

import lib
from steps import fetch_file, require, run_command, share_file


def run_scenario(world):
    ana, ben, cy, dee = world.group(["ana", "ben", "cy", "dee"])
    (library_path,) = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
    variables = [f"LD_PRELOAD={library_path}", "FAKETIME=-3600", "FAKETIME_DONT_FAKE_MONOTONIC=1", "NO_FAKE_STAT=1"]
    build_command = cy.command
    cy.stop()
    cy.command = lambda *arguments: ["env", *variables, *build_command(*arguments)]
    require(cy.start(), "the daemon did not become ready")

    def change_roster(action, *members):
        run_command(ana, "project", action, "heron", *members)
        is_known = lib.wait(lambda: len({str(node.get("projects")) for node in world.live()}) == 1, 30)
        require(is_known, "the roster did not spread")

    change_roster("create")
    change_roster("add", "ana", "ben", "cy")
    original_id, _ = share_file(world, ben, "cut.mov", "--project", "heron", "--copies", 3)
    change_roster("remove", "ben")
    later_id, _ = share_file(world, cy, "cut.mov", "--project", "heron")
    run_command(ana, "remove", "ben", "--force")
    ben.stop()
    change_roster("add", "dee")
    adoption_id = run_command(ana, "adopt", "--from", "ben")["files"][0]["adoption_id"]
    for file_ids in [{original_id, later_id, adoption_id}, {later_id, adoption_id}]:
        if original_id not in file_ids:
            run_command(ana, "discard", "--from", "ben")
        require(lib.wait(lambda file_ids=file_ids: dee.ids() == file_ids, 30), "the files did not spread")
        result = fetch_file(world, dee, "cut.mov")
        world.expect(result[:2] == (5, None), "the name is refused", result)


lib.run(run_scenario, sys.argv[1])
