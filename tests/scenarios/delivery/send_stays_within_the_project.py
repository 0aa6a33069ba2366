"""A project's file is sent only to that project's members, and its delivery shows the file's name to nobody else.

Steps:
1. ana and ben are in a project. cy, in ben's site, is not. Both have inboxes.
2. ana sends files of the project to cy, to the site and to the project, and a file of the group to the project.

Promises: C13. Expected: naming cy is refused, and cy is neither listed nor gets anything.
"""

import sys

import lib
from delivery_steps import add_inbox, expect_states, list_inbox
from steps import require, run_command, share_file


def run_scenario(world):
    ana, ben, cy = world.add("ana"), world.add("ben", site="paris"), world.add("cy", site="paris")
    run_command(ana, "project", "create", "orion")
    run_command(ana, "project", "add", "orion", "ana", "ben")
    require(world.converge(), "the group did not converge")
    for node in (ben, cy):
        add_inbox(node)
    result = ana.cli("share", world.source(10), "--project", "orion", "--to", "ben,cy")
    world.expect(result[0] == 5 and "outside" in result[2] and not ana.ids(), "an outsider is refused", result)

    file_ids = [
        share_file(world, ana, "secret-a.mov", "--project", "orion", "--to", "site:paris")[0],
        share_file(world, ana, "secret-b.mov", "--project", "orion", "--to", "project:orion")[0],
        share_file(world, ana, "open.mov", "--to", "project:orion")[0],
    ]
    world.expect(ana.cli("send", file_ids[0], "--to", f"device:{cy.device_id}")[0] == 5, "so is its device")
    for file_id in file_ids:
        expect_states(world, ana, file_id, {"ben": "verified"}, "only the project's member is a recipient")
    names = list_inbox(ben), list_inbox(cy)
    world.expect(names == (["open.mov", "secret-a.mov", "secret-b.mov"], []), "only ben's inbox has them", names)
    result = cy.cli("--json", "delivery", file_ids[0])
    world.expect(result[0] == 0 and "secret" not in str(result), "an outsider sees no name", result)


lib.run(run_scenario, sys.argv[1])
