"""A watch for the whole group must not share the exports of a project's watch in or below its directory.

Steps:
1. ana has a watch without an audience. She adds a project's watch on a subdirectory, and one with a pattern beside it.
2. She adds the former in config.toml. Each of the three watches gets an export.
3. She removes the project's watch with the pattern, and makes another export for the group.

Promise: M22. Expected: the command refuses the nested watch, and the outsider ben reads only the exports for the group.
"""

import os
import sys

import lib
from steps import require, run_command, write_file


def list_visible_names(node):
    return sorted(file["name"] for file in node.get("files")["files"] if "project" not in file)


def run_scenario(world):
    ana, ben, _ = world.group(["ana", "ben", "cy"])
    run_command(ana, "project", "create", "heron")
    run_command(ana, "project", "add", "heron", "ana", "cy")
    directory, options = ana.home + "/exports", ["--quiet-period", "1"]
    os.makedirs(directory + "/heron")
    run_command(ana, "watch", directory, *options)
    exit_code, _, message = ana.cli("watch", directory + "/heron", *options, "--project", "heron")
    world.expect(exit_code == 2 and "another audience" in message, "the nested watch is refused", exit_code, message)
    rule_id = run_command(ana, "watch", directory, *options, "--project", "heron", "--pattern", "h_*")["rule_id"]

    ana.stop()
    with open(ana.data + "/config.toml", "a") as file:
        file.write(f'[[watch]]\ndirectory = "{directory}/heron"\nproject = "heron"\nquiet_period = "1s"\n')
        file.write("include_existing = true\n")
    require(ana.start(), "the daemon did not become ready")
    for name in ["heron/nested.bin", "h_cut.bin", "memo.txt"]:
        write_file(f"{directory}/{name}")
    require(lib.wait(lambda: len(ben.ids()) >= 3, 60), "the exports were not shared")
    # The outer watch inspects items in the order of their names, so it has then decided about the earlier ones.
    write_file(directory + "/notes.txt")
    require(lib.wait(lambda: "notes.txt" in list_visible_names(ben), 60), "the export was not shared")
    run_command(ana, "unwatch", rule_id)
    write_file(directory + "/plan.txt")
    require(lib.wait(lambda: "plan.txt" in list_visible_names(ben), 60), "the export was not shared")
    names = list_visible_names(ben)
    world.expect(names == ["memo.txt", "notes.txt", "plan.txt"], "the outsider gets only the group's exports", names)
    names = sorted(file["private_name"] for file in ana.get("files")["files"] if "project" in file)
    world.expect(names == ["h_cut.bin", "nested.bin"], "the project gets its exports", names)


lib.run(run_scenario, sys.argv[1])
