"""A device outside a project must neither open its files nor store their names, and must still keep them safe.

Steps:
1. ana (admin), cy and dee are outside the project of ben and eve. ben shares a file and a directory in it.
2. dee is added, and ben reshares. eve is removed, and ben shares again.
3. ben retracts the files. dee recovers one by name. ana removes ben, which asks witnesses for the names of his files.

Promise: M19. Expected: each step gives keys to exactly the roster, and no outsider's disk or log has a name or a tag.
"""

import json
import os
import subprocess
import sys

import lib
from steps import fetch_file, require, run_command, share_file, write_random_file

SECRET = "zebra"


def find_file(node, file_id):
    return next((file for file in node.get("files")["files"] if file["file_id"] == file_id), {})


def list_leaks(world, node):
    command = ["grep", "-rliF", SECRET, node.data, f"{world.logs}/{node.name}.log", "--devices=skip"]
    return subprocess.run(command, capture_output=True, text=True).stdout.split()


def check_listing(world, members, outsiders, file_id):
    rows = [find_file(node, file_id) for node in members + outsiders]
    private_fields = [(row.pop("private_name", None), row.pop("private_tags", None)) for row in rows]
    expected = [(f"{SECRET}.mov", [f"{SECRET}-tag"])] * len(members) + [(None, None)] * len(outsiders)
    world.expect(private_fields == expected, "only the roster lists the name and the tags", private_fields)
    public_fields = (rows[0]["name"], rows[0]["tags"], rows[0]["project"])
    is_identical = len({json.dumps(row) for row in rows}) == 1
    world.expect(
        is_identical and public_fields == (f"project-file-{file_id[:12]}", [], "Alpha"), "the rest is equal", rows
    )
    for node, match_count in [(members[-1], 1), (outsiders[0], 0)]:
        counts = [
            len(run_command(node, "list", *filters)["files"]) for filters in [[".mov"], ["--tag", f"{SECRET}-tag"]]
        ]
        world.expect(counts == [match_count] * 2, f"the search on {node.name} uses the names that it can read", counts)
    world.expect(f"{SECRET}.mov" in members[-1].cli("list")[1], "the table shows the name")


def run_scenario(world):
    os.environ["REELSWARM_LOG"] = "debug"
    ana, ben, cy, dee, eve = world.group(["ana", "ben", "cy", "dee", "eve"])
    run_command(ana, "project", "create", "Alpha")
    run_command(ana, "project", "add", "alpha", "ben", "eve")
    require(
        lib.wait(
            lambda: all(
                node.get("projects")["projects"][:1] and node.get("projects")["projects"][0]["members"]
                for node in world.nodes
            ),
            30,
        ),
        "the roster did not spread",
    )
    codes = [
        ana.cli("project", "create", " ALPHA")[0],
        ben.cli("project", "add", "alpha", "cy")[0],
        cy.cli("share", world.source(10), "--project", "alpha")[0],
        ben.cli("share", world.source(10), "--project", "alfa")[0],
        ben.cli("share", world.source(10), "--project", "alpha", "--name", "n" * 900)[0],
    ]
    world.expect(codes == [1, 5, 5, 1, 2] and not ana.ids(), "invalid commands are refused, and share nothing", codes)

    file_id, digest = share_file(world, ben, f"{SECRET}.mov", "--project", "alpha", "--tag", f"{SECRET}-tag")
    write_random_file(f"{ben.home}/{SECRET}-card/{SECRET}.wav", 1000)
    card_id = run_command(ben, "share", f"{ben.home}/{SECRET}-card", "--project", "alpha")["file_id"]
    require(
        lib.wait(lambda: all(node.ids() == {file_id, card_id} for node in world.nodes), 30), "the files did not spread"
    )
    check_listing(world, [ben, eve], [ana, cy, dee], file_id)
    world.expect(fetch_file(world, eve, f"{SECRET}.mov")[1] == digest, "a member fetches by name")
    output = run_command(eve, "fetch", card_id, "--output", eve.out + "/")
    world.expect(os.path.exists(f"{eve.out}/{SECRET}-card/{SECRET}.wav"), "an output gets the private name", output)
    codes = [fetch_file(world, cy, file_id)[0], cy.cli("play", file_id, "--no-open")[0], cy.cli("contents", card_id)[0]]
    world.expect(codes == [5, 5, 5], "an outsider can neither fetch, play nor list the items", codes)
    world.expect(cy.cli("seed", file_id)[0] == 0 and cy.has_copy(file_id), "an outsider stores the ciphertext")
    world.expect(not run_command(ana, "at-risk")["files"], "no file is at risk")

    run_command(ana, "project", "add", "alpha", "dee")
    project = run_command(ana, "project", "remove", "alpha", "eve")
    world.expect((project["members"], project["file_count"]) == (["ben", "dee"], 2), "the roster is listed", project)
    require(
        lib.wait(lambda: ben.get("projects")["projects"][0]["members"] == ["ben", "dee"], 30), "ben lacks the roster"
    )
    later_id, later_digest = share_file(world, ben, f"{SECRET}-2.mov", "--project", "alpha")
    results = [
        fetch_file(world, dee, file_id)[0],
        fetch_file(world, dee, later_id)[1],
        fetch_file(world, eve, later_id)[0],
    ]
    world.expect(results == [5, later_digest, 5], "a change of the roster applies to later files only", results)
    group_id, _ = share_file(world, ben, "memo.pdf")
    reshared = run_command(ben, "reshare", "--project", "alpha")["file_ids"]
    world.expect(set(reshared) == {file_id, card_id, later_id}, "the reshare selects the project's files", reshared)
    require(lib.wait(lambda: "private_name" in find_file(dee, file_id), 30), "the reshare did not reach dee")
    codes = [fetch_file(world, node, id)[0] for node, id in [(dee, file_id), (cy, file_id), (eve, later_id)]]
    world.expect(codes == [0, 5, 5], "the reshare reaches the present roster, and nobody else", codes)

    run_command(ben, "retract", "--project", "alpha", "--yes")
    require(
        lib.wait(lambda: all(node.ids() == {group_id} for node in world.nodes), 30), "the retraction did not spread"
    )
    run_command(dee, "recover", f"{SECRET}.mov", "--output", dee.out + "/")
    world.expect(lib.sha(f"{dee.out}/{SECRET}.mov") == digest, "a member recovers by name")
    code = cy.cli("recover", file_id, "--output", cy.out + "/x")[0]
    world.expect(code == 5, "an outsider cannot recover its own copy", code)
    records = [record for record in run_command(dee, "audit")["records"] if record["file_id"] == later_id]
    names = {
        (record["file_name"], record.get("private_name"), record.get("project"))
        for record in records
        if record["action"] == "retract"
    }
    world.expect(
        names == {(f"project-file-{later_id[:12]}", f"{SECRET}-2.mov", "Alpha")},
        "the audit record has both names",
        records,
    )

    late_admin = world.add("fay", admin=True)
    reply = late_admin.cli("--json", "remove", "ben", "--yes", "--force", "--undo-since", "1h")
    world.expect(
        reply[0] == 0 and file_id in reply[1] and SECRET not in reply[1] + reply[2],
        "witnesses send placeholders",
        reply,
    )
    for node in [ana, cy, late_admin]:
        node.stop()
        world.expect(not list_leaks(world, node), f"{node.name} stores no name", list_leaks(world, node))
    world.expect(list_leaks(world, dee), "the search finds a name on a member's disk")


lib.run(run_scenario, sys.argv[1])
