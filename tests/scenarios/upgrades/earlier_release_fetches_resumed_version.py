"""A device of an earlier release knows nothing of resumed shares, and has to wait for the sharer.

Steps: ben, of the earlier release, and cleo have version 1. They fetch version 2, which differs in its first bytes,
and ana's daemon is killed during its sealing.
Promises: S3, I15.
Expected: both fetches succeed, cleo has taken the first pieces from her base, and version 2 is the latest.
"""

import os
import shutil
import sys

import lib
from sealing import attach_drive, get_transfer, has_equal_content, start_fetch, wait_for_command
from steps import add_device, require, run_command, write_file

# The selection of a base samples the source for 2 s, and the matcher reads 24 MiB ahead.
SOURCE_BYTES, READ_BYTES_PER_SECOND = 120 * lib.MB, 8 * lib.MB


def run_scenario(world):
    new_binary, earlier_binary = world.binary, os.environ["REELSWARM_EARLIER_BINARY"]
    ana, cleo = add_device(world, "ana"), add_device(world, "cleo")
    with attach_drive(world) as drive:
        first_path, second_path = world.dir + "/v1.mov", drive.path + "/v2.mov"
        write_file(first_path, SOURCE_BYTES)
        shutil.copyfile(first_path, second_path)
        with open(second_path, "r+b") as source:
            source.write(b"version 2")
        drive.slow_down(READ_BYTES_PER_SECOND)
        # A command needs the version of its daemon.
        world.binary = earlier_binary
        ben = add_device(world, "ben")
        first_id = ana.share(source=first_path)
        run_command(ben, "fetch", first_id, "--output", ben.out + "/v1.mov")
        world.binary = new_binary
        run_command(cleo, "fetch", first_id, "--output", cleo.out + "/v1.mov")
        file_id = ana.post("share", path=second_path, replaces=first_id)["file_id"]
        fetches = {cleo: start_fetch(ana, cleo, file_id, cleo.out + "/v2.mov")}
        world.binary = earlier_binary
        fetches[ben] = start_fetch(ana, ben, file_id, ben.out + "/v2.mov")
        world.binary = new_binary
        ana.kill()
        require(get_transfer(cleo, file_id)["reused_bytes"], "the share has no base")
        drive.speed_up()
        require(ana.start(), "ana is not ready")
        for node, fetch in fetches.items():
            result = wait_for_command(fetch)
            is_delivered = result[0] == 0 and has_equal_content(second_path, node.out + "/v2.mov")
            world.expect(is_delivered, f"{node.name}'s fetch succeeds", result)
        status = ana.get("share", file=file_id, should_wait=True, timeout_seconds=40)
        world.expect(status.get("state") == "saved", "the share is saved", status)
        versions = [version["file_id"] for version in cleo.get("versions", file=first_id)["versions"]]
        world.expect(versions == [first_id, file_id], "the version keeps its link", versions)


lib.run(run_scenario, sys.argv[1])
