"""An earlier release must list, pin, repair and compact a project file, and must neither read nor reshare it.

Steps:
1. cy and dee are storage devices of an earlier release, outside the project. So is a second device of the sharer ben.
2. ben shares a file with three copies. The holders of the present release drain, and one of the others loses its copy.
3. ben's second device is upgraded. ben retracts the file.

Promises: O9, M19. Expected: one index throughout. Only the upgrade gives the second device the key.
"""

import os
import re
import sys

import lib
from steps import fetch_file, require, run_command, share_file


def has_one_index(world):
    return len({node.get("status").get("index_digest") for node in world.nodes}) == 1


def run_scenario(world):
    tested_binary = world.binary
    ana, ben = world.add("ana"), world.add("ben")
    world.binary = os.environ["REELSWARM_EARLIER_BINARY"]
    old_nodes = [world.add("cy"), world.add("dee"), world.add("laptop", device_of=ben)]
    laptop, world.binary = old_nodes[-1], tested_binary
    require(world.converge(), "the group did not converge")
    run_command(ana, "project", "create", "alpha")
    project = run_command(ana, "project", "add", "alpha", "ana", "ben")
    device_ids = [device["device_id"] for device in project["outdated_devices"]]
    world.expect(device_ids == [laptop.device_id], "the member's earlier release is named", project)
    device_ids = {device["device_id"] for device in run_command(ana, "project", "require")["outdated_devices"]}
    world.expect(
        device_ids == {node.device_id for node in old_nodes}, "`project require` names all of them", device_ids
    )

    require(lib.wait(lambda: ben.get("projects")["is_audience_required"], 30), "the project did not spread")
    file_id, digest = share_file(world, ben, "zebra.mov", "--project", "alpha", "--copies", "3")
    world.expect(lib.wait(lambda: has_one_index(world), 60), "both releases have the same index")
    names = {file["name"] for node in world.nodes for file in node.get("files")["files"]}
    world.expect(names == {f"project-file-{file_id[:12]}"}, "every device lists the placeholder", names)
    kinds = [lib.err(node.fetch(file_id)) for node in old_nodes] + [lib.err(laptop.post("reshare", file=file_id))]
    world.expect(kinds == ["not_permitted"] * 4, "the earlier release neither fetches nor reshares", kinds)

    for node in [ana, ben]:
        run_command(node, "drain", "--timeout", "80")
        run_command(node, "unseed", file_id)
        run_command(node, "gc")
    world.expect(all(node.has_copy(file_id) for node in old_nodes), "the earlier release takes over every pin")
    ana.stop()
    ben.stop()
    world.files[file_id] = {"size": 100_000}
    expected_hash = old_nodes[0].hash_copy(file_id)
    with open(f"{old_nodes[0].data}/store/{file_id}.copy", "r+b") as copy:
        copy.seek(50_000)
        copy.write(bytes(64))
    report = old_nodes[0].post("scrub")
    is_repaired = lib.wait(lambda: old_nodes[0].hash_copy(file_id) == expected_hash, 60)
    world.expect(is_repaired, "the earlier release repairs a damaged copy from another one", report)
    require(ana.start() and ben.start(), "the daemons did not become ready")
    world.expect(fetch_file(world, ana, "zebra.mov")[1] == digest, "a member fetches from the earlier release")
    world.expect(not any(node.has_entry("zebra") for node in old_nodes), "the earlier release stores no name")

    laptop.stop()
    require(laptop.start(), "the upgraded daemon did not become ready")
    world.expect(fetch_file(world, laptop, "zebra.mov")[1] == digest, "the upgraded device has the key")
    run_command(ben, "retract", file_id, "--yes")
    world.expect(
        lib.wait(lambda: has_one_index(world) and not old_nodes[0].ids(), 60), "the retraction reaches both releases"
    )

    def count_entries():
        return {re.search(r"log_entries (\d+)", node.get("metrics")["text"])[1] for node in world.nodes}

    world.expect(lib.wait(lambda: len(count_entries()) == 1, 60), "both releases compact it alike", count_entries())


lib.run(run_scenario, sys.argv[1])
