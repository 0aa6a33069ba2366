"""`adopt` shares a removed member's files again, with their content, project, versions and metadata.

Steps: ben shares a plain file, a directory, and two versions in a project, and is removed. gil joins the project, and
cy, who subscribes to everything, adopts the files. The admin ana is outside the project.

Promises: M14, M19. Expected: gil reads all of them, ana no project file, and no subscription repeats a delivery.
"""

import json
import os
import sys

import lib
from steps import fetch_file, require, run_command, share_file, write_file


def list_adoptions(reply):
    return {file["file_id"]: file["adoption_id"] for file in reply["files"]}


def wait_for_one_index(world):
    """`world.converge` would also compare the private names."""
    is_equal = lib.wait(lambda: len({node.get("status").get("index_digest") for node in world.live()}) == 1, 60)
    require(is_equal, "the daemons did not converge")


def run_scenario(world):
    ana, ben, cy, dee = world.group(["ana", "ben", "cy", "dee"])
    run_command(ana, "project", "create", "heron")
    run_command(ana, "project", "add", "heron", "ben", "cy", "dee")
    require(lib.wait(lambda: "dee" in json.dumps(ben.get("projects")), 30), "no roster")
    inbox = f"{dee.out}/inbox"
    os.makedirs(inbox)
    run_command(dee, "subscribe", inbox)
    source = world.source(3_000_000)
    os.utime(source, (1_000_000, 1_000_000))
    plain_id = run_command(ben, "share", source, "--name", "plain.mov", "--tag", "keep", "--copies", 3)["file_id"]
    write_file(f"{world.dir}/card/clips/a.mov", 300_000)
    directory_id = run_command(ben, "share", f"{world.dir}/card")["file_id"]
    first_id, _ = share_file(world, ben, "zebra_1.mov", "--project", "heron", "--tag", "first")
    second_id, second_digest = share_file(world, ben, "zebra_2.mov", "--replaces", first_id)
    require(lib.wait(lambda: [job["state"] for job in dee.get("jobs")["jobs"]] == ["completed"] * 4, 60), "no delivery")

    exit_codes = [ana.cli(command, "--from", "ben")[0] for command in ["adopt", "discard"]]
    world.expect(exit_codes == [5, 5], "neither command applies to a current member", exit_codes)
    run_command(ben, "drain", "--timeout", 60)
    run_command(ana, "remove", "ben", "--force")
    ben.stop()
    gil = world.add("gil")
    run_command(ana, "project", "add", "heron", "gil")
    require(lib.wait(lambda: "gil" in cy.get("projects")["projects"][0]["members"], 30), "no roster")
    wait_for_one_index(world)
    preview = run_command(ana, "adopt", "--from", "ben", "--dry-run")
    world.expect(list_adoptions(preview).keys() == {plain_id, directory_id}, "an outsider adopts no project file")
    preview = run_command(gil, "adopt", "--from", "ben")
    world.expect((preview["file_count"], len(preview["warnings"])) == (0, 4), "an adoption needs the key", preview)
    preview = run_command(cy, "adopt", "--from", "ben", "--older-than", "1d", "--dry-run")
    world.expect(preview["file_count"] == 0, "the age filters", preview)
    preview = run_command(cy, "adopt", "--from", "ben", "--prefix", "card", "--dry-run")
    world.expect(list_adoptions(preview).keys() == {directory_id}, "the prefix filters", preview)
    world.expect(lib.err(cy.post("adopt", **{"from": "ben", "tags": "x"})) == "usage", "an unknown filter is refused")

    ids = list_adoptions(run_command(cy, "adopt", "--from", "ben", "--tag", "first"))
    world.expect(ids.keys() == {first_id, second_id}, "a version brings its later ones", ids)
    reply = run_command(cy, "adopt", "--from", "ben", "--timeout", 60)
    ids |= list_adoptions(reply)
    world.expect([file["state"] for file in reply["files"]] == ["saved"] * 2, "the others are saved", reply)
    world.expect(run_command(cy, "adopt", "--from", "ben")["file_count"] == 0, "a repetition adopts nothing")
    wait_for_one_index(world)

    files = {file["file_id"]: file for file in cy.get("files")["files"]}
    for original_id, file_id in ids.items():
        names = files[original_id].keys() - {"file_id", "sharer", "name" if "project" in files[file_id] else ""}
        is_equal = all(files[file_id].get(name) == files[original_id][name] for name in names)
        world.expect(is_equal and files[file_id]["sharer"] == "cy", "the description is kept", files[file_id])
    world.expect(fetch_file(world, gil, ids[first_id], "--latest")[1] == second_digest, "the stack is rebuilt")
    run_command(gil, "fetch", ids[plain_id], "--output", f"{gil.out}/plain")
    run_command(gil, "fetch", ids[directory_id], "--output", f"{gil.out}/card")
    actual = [lib.sha(f"{gil.out}/plain"), os.stat(f"{gil.out}/plain").st_mtime, lib.sha(f"{gil.out}/card/clips/a.mov")]
    expected = [lib.sha(source), 1_000_000, lib.sha(f"{world.dir}/card/clips/a.mov")]
    world.expect(actual == expected, "a later joiner gets the content and the mtime", actual)
    world.expect(run_command(cy, "status", ids[plain_id])["required_copy_count"] == 3, "the copy count is kept")
    world.expect(fetch_file(world, ana, ids[second_id])[0] == 5, "the outsider cannot read the adoption")

    world.expect(cy.cli("discard", "--from", "ben")[0] == 5, "only an admin discards")
    world.expect(run_command(ana, "discard", "--from", "ben")["file_count"] == 4, "the admin discards all four")
    is_hidden = lib.wait(lambda: all(node.ids() == set(ids.values()) for node in [ana, cy, dee, gil]), 30)
    world.expect(is_hidden, "every device lists only the adoptions")
    world.expect(fetch_file(world, gil, "zebra_2.mov")[1] == second_digest, "the name selects the adoption")
    # The subscription handles files in the order of their times, so this one follows any adoption.
    last_id, _ = share_file(world, ana, "last.mov")
    require(lib.wait(lambda: last_id in json.dumps(dee.get("jobs")), 60), "the subscription did not take the file")
    job_ids = {job["file_id"] for job in dee.get("jobs")["jobs"]}
    world.expect(job_ids == {*ids, last_id}, "the subscription delivers no adoption", job_ids)

    records = run_command(ana, "audit")["records"]
    actions = [record["action"] for record in records]
    counts = [actions.count(action) for action in ["adopt", "discard", "send", "reshare"]]
    world.expect(counts == [4, 4, 0, 0], "the audit record has each adoption and discard", actions)
    world.expect("zebra" not in json.dumps(records) and not ana.has_entry("zebra"), "the outsider stores no name")

    def list_retracted_ids():
        return {event["file_id"] for event in ana.get("events", since=0)["events"] if event["kind"] == "retracted"}

    # Each event is written in the background.
    lib.wait(lambda: list_retracted_ids() >= ids.keys(), 60)
    world.expect(list_retracted_ids() == ids.keys(), "each discard has an event", list_retracted_ids())


lib.run(run_scenario, sys.argv[1])
