"""A running mount could differ from a new one after changes of the membership, or give a name another file's path.

Steps: cy mounts the group. ben shares files whose names collide or imitate a path. cy leaves a project. ben is removed
while he is partitioned with cy, and shares another file. ana confirms that, adopts his files and discards them.
Promises: F20, F21. Expected: after each step, the mount has exactly the confirmed files that cy can read, each with its
content and at the path that a new mount gives it.
"""

import os
import re
import sys

import lib
from mounts import get_error_name, list_files, mount_files, wait_for_path
from steps import add_device, require, run_command, share_file


def read_digests(mount_point):
    """By the prefix of the file ID. Returns None if the mount changes meanwhile."""
    try:
        paths = list_files(mount_point)
        return {re.search(r" \[(\w{12})\]/", path)[1]: lib.sha(f"{mount_point}/{path}") for path in paths}
    except OSError:
        return None


def run_scenario(world):
    ana, ben, cy = (add_device(world, name) for name in ("ana", "ben", "cy"))
    run_command(ana, "project", "create", "alpha")
    run_command(ana, "project", "add", "alpha", "ana", "ben", "cy")

    with mount_files(cy) as (mount_point, _):

        def expect_files(digests, claim):
            expected = {file_id[:12]: digest for file_id, digest in digests.items()}
            is_shown = lib.wait(lambda: read_digests(mount_point) == expected, 60)
            world.expect(is_shown, claim, *[] if is_shown else list_files(mount_point))
            with mount_files(cy, mount_point=cy.out) as (new_mount_point, _):
                paths = [list_files(root) for root in (mount_point, new_mount_point)]
            world.expect(paths[0] == paths[1], "a new mount has the same paths", set(paths[0]) ^ set(paths[1]))

        first_id, first_digest = share_file(world, ben, "cut")
        names = ["cut/a.mov", f"cut [{first_id[:12]}]/cut", f"cut [{first_id[:12]}]", "é" * 127 + "x/" + "猫" * 200]
        leaver_files = dict(share_file(world, ben, name) for name in names) | {first_id: first_digest}
        own_files = dict([share_file(world, ana, "early.mov", "--project", "alpha")])
        expect_files(leaver_files | own_files, "each name has its own content")

        run_command(ana, "project", "remove", "alpha", "cy")
        share_file(world, ana, "late.mov", "--project", "alpha")
        own_files |= [share_file(world, ana, "public.mov", "--everyone")]
        expect_files(leaver_files | own_files, "a former member of a project has only its earlier files")

        world.cut([ben, cy])
        run_command(ana, "remove", "ben", "--force", "--offline")
        source_path = world.source(100_000)
        late_id = run_command(ben, "share", source_path, "--name", "disputed.mov", "--offline", "--no-wait")["file_id"]
        descriptor = os.open(wait_for_path(mount_point, late_id, "disputed.mov"), os.O_RDONLY)
        require(os.pread(descriptor, 1, 0), "the file is empty")
        ben.stop()
        world.heal()
        expect_files(leaver_files | own_files, "an unconfirmed file is hidden")
        world.expect(get_error_name(lambda: os.pread(descriptor, 1, 0)) == "EIO", "its descriptor has ended")
        require(lib.wait(lambda: late_id in str(ana.get("unconfirmed")), 60), "the share did not arrive")
        run_command(ana, "unconfirmed")
        run_command(ana, "confirm", "ben")
        leaver_files[late_id] = lib.sha(source_path)
        expect_files(leaver_files | own_files, "a confirmed file returns")

        add_device(world, "dee")
        adoptions = run_command(ana, "adopt", "--from", "ben", "--timeout", 60)["files"]
        own_files |= {file["adoption_id"]: leaver_files[file["file_id"]] for file in adoptions}
        expect_files(leaver_files | own_files, "an adoption has its own path")
        run_command(ana, "discard", "--from", "ben")
        expect_files(own_files, "a discarded file is hidden")
        run_command(ana, "restore", first_id)
        expect_files(own_files | {first_id: first_digest}, "a restored file returns")


if __name__ == "__main__":
    lib.run(run_scenario, sys.argv[1])
