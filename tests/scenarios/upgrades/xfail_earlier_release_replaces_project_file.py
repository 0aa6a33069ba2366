"""A new version of a project file must not reach the whole group, even from a device of an earlier release.

Steps: ana shares a file in a project. Her second device has an earlier release, and shares its next version.

Promise: M20. Expected: the outsider ben cannot read that version. It can, because 62e5c46 and 8964bde know no
audiences.
"""

import os
import sys

import lib
from steps import fetch_file, require, run_command, share_file


def run_scenario(world):
    ana, ben, _ = world.group(["ana", "ben", "cy"])
    tested_binary, world.binary = world.binary, os.environ["REELSWARM_EARLIER_BINARY"]
    earlier_binary, laptop = world.binary, world.add("laptop", device_of=ana)
    world.binary = tested_binary
    run_command(ana, "project", "create", "heron")
    run_command(ana, "project", "add", "heron", "ana", "cy")
    first_id, _ = share_file(world, ana, "cut.mov", "--project", "heron")
    require(lib.wait(lambda: first_id in laptop.ids(), 30), "the file did not spread")
    world.binary = earlier_binary
    second_id, world.binary = laptop.share(replaces=first_id), tested_binary
    digest = second_id and fetch_file(world, ben, second_id)[1]
    world.expect(not digest, "the outsider cannot read the new version", laptop.last)


lib.run(run_scenario, sys.argv[1])
