"""An adoption gives no key by omission, selects no older cut by its name, and reaches a project's subscription.

Steps: ben shares a file with the group, and two takes with one name in a project, while its subscriber dee is stopped.
cy is outside the project during the second take. ben leaves the project and the group, an
audience is required, and the freelancer fay joins.

Promises: M14, M21, M22. Expected: fay gets a key only through `--everyone`, cy cannot adopt by that name, and dee
receives the adoption although its rule refuses the original.
"""

import os
import sys
import time

import lib
from steps import fetch_file, require, run_command, share_file


def wait_for_one_index(world):
    def get_view(node):
        return node.get("status").get("index_digest"), str([it["members"] for it in node.get("projects")["projects"]])

    require(lib.wait(lambda: len(set(map(get_view, world.live()))) == 1, 60), "the daemons did not converge")


def run_scenario(world):
    ana, ben, cy, dee = world.group(["ana", "ben", "cy", "dee"])
    run_command(ana, "project", "create", "heron")
    run_command(ana, "project", "add", "heron", "ana", "ben", "cy", "dee")
    wait_for_one_index(world)
    os.mkdir(inbox := f"{dee.out}/inbox")
    run_command(dee, "subscribe", inbox, "--project", "heron")
    dee.stop()
    share_file(world, ben, "contract.pdf", "--copies", 3)
    first_id, first_digest = share_file(world, ben, "take.mov", "--project", "heron", "--copies", 3)
    run_command(ana, "project", "remove", "heron", "cy")
    wait_for_one_index(world)
    time.sleep(1)
    share_file(world, ben, "take.mov", "--project", "heron", "--copies", 3)
    run_command(ana, "project", "add", "heron", "cy")
    run_command(ana, "project", "remove", "heron", "ben")
    run_command(ana, "remove", "ben", "--force")
    ben.stop()
    run_command(ana, "project", "require")
    require(dee.start(), "dee did not become ready")
    fay = world.add("fay")
    wait_for_one_index(world)

    exit_code, _, stderr = cy.cli("adopt", "--from", "ben", "take.mov", "--dry-run")
    world.expect(exit_code == 5, "a name does not select the older take", exit_code, stderr)
    reply = run_command(cy, "adopt", "--from", "ben")
    file_ids = [file["file_id"] for file in reply["files"]]
    world.expect(file_ids == [first_id] and "--everyone" in str(reply["warnings"]), "no audience is implied", reply)
    wait_for_one_index(world)
    exit_codes = {fetch_file(world, fay, file_id)[0] for file_id in fay.ids()}
    world.expect(exit_codes == {5}, "the freelancer reads no earlier file", exit_codes)
    is_delivered = lib.wait(lambda: os.path.exists(f"{inbox}/take.mov"), 60)
    world.expect(is_delivered and lib.sha(f"{inbox}/take.mov") == first_digest, "the subscription gets the adoption")
    if world.failures:
        return

    world.expect(cy.cli("adopt", "--from", "ben", "contract.pdf")[0] == 2, "a named file needs the option too")
    (file,) = run_command(cy, "adopt", "--from", "ben", "--everyone")["files"]
    world.expect(fetch_file(world, fay, file["adoption_id"])[0] == 0, "`--everyone` gives the group the key")


lib.run(run_scenario, sys.argv[1])
