"""A new version of a project file must not reach the whole group, even from a device of an earlier release.

Steps: ana shares two versions in a project. Her second device has an earlier release, and tries to replace each, by
its ID and by its placeholder.

Promise: M20. Expected: each attempt fails, no file is added, and both releases list the same fields.
"""

import os
import sys

import lib
from steps import require, run_command, share_file


def run_scenario(world):
    ana, ben, _ = world.group(["ana", "ben", "cy"])
    tested_binary, world.binary = world.binary, os.environ["REELSWARM_EARLIER_BINARY"]
    laptop, world.binary = world.add("laptop", device_of=ana), tested_binary
    run_command(ana, "project", "create", "heron")
    run_command(ana, "project", "add", "heron", "ana", "cy")
    first_id, _ = share_file(world, ana, "cut.mov", "--project", "heron")
    second_id, _ = share_file(world, ana, "cut2.mov", "--replaces", first_id)
    require(lib.wait(lambda: all(len(node.ids()) == 2 for node in [laptop, ben]), 30), "the files did not spread")

    old_files, new_files = (node.get("files")["files"] for node in [laptop, ben])
    for selector in [first_id, second_id, *(file["name"] for file in old_files)]:
        file_id = laptop.share(replaces=selector)
        is_refused = not file_id and "highest possible version number" in str(laptop.last)
        world.expect(is_refused, f"the earlier release refuses to replace {selector}", laptop.last)
    world.expect(set(laptop.ids()) == {first_id, second_id}, "no file is added", laptop.ids())
    is_equal = all(old.items() <= new.items() for old, new in zip(old_files, new_files, strict=True))
    world.expect(is_equal, "both releases list the same fields", (old_files, new_files))
    numbers = {file["file_id"]: file.get("project_version_number") for file in new_files}
    world.expect(numbers == {first_id: None, second_id: 2}, "this release has the real numbers", numbers)


lib.run(run_scenario, sys.argv[1])
