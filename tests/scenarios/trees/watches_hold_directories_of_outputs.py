"""A watch on a file server shares nothing that another machine's subscription has put into its directories.

The directories that a job creates have no mark in their mtimes. A watch whose item was such a directory shared a
project's files with the group. So did one whose record of an earlier file had the size of a new output, and one
that found a delivered directory after a further output had erased its mark.

Steps: cy subscribes to a project with paths, into two directories. The outsider ben watches one flat, and one
recursively.
1. ana shares a clip, frames one by one, and a directory below another one.
2. Before the watches begin, ana shares a file below the name of that delivered directory.
3. ben deletes an export of his own and a held output, and outputs of the same names and sizes arrive.
4. ben runs `touch` on a held file.

Promise: M22. Expected: ben shares only his exports, and the item of step 4.
"""

import os
import sys

import lib
from steps import require, run_command, share_file, write_file
from tree_steps import is_queue_idle, list_visible_names, write_frames


def run_scenario(world):
    ana, ben, cy = world.group(["ana", "ben", "cy"])
    run_command(ana, "project", "create", "heron")
    run_command(ana, "project", "add", "heron", "ana", "cy")
    require(world.converge(), "the daemons did not converge")
    flat, tree = directories = [world.dir + "/flat", world.dir + "/tree"]
    for directory in directories:
        os.makedirs(directory)
        run_command(cy, "subscribe", directory, "--preserve-paths", "--project", "heron")
    write_file(tree + "/own.bin", 5000)
    expected = ["own.bin"]

    def wait_for_jobs(count):
        require(lib.wait(lambda: len(cy.get("jobs")["jobs"]) == 2 * count and is_queue_idle(cy), 60), cy.get("jobs"))

    def check_names(claim):
        for directory in directories:
            expected.append(name := f"zz{len(expected)}.bin")
            write_file(f"{directory}/{name}")
        # A watch seals several items at once, so an expected item can be listed after the markers.
        require(lib.wait(lambda: set(expected) <= set(list_visible_names(ben)), 60), ben.get("watches"))
        world.expect(list_visible_names(ben) == sorted(expected), claim, list_visible_names(ben))

    for name in ["day1/clip.bin", *(f"plates/plate.{number:04}.ari" for number in range(20))]:
        share_file(world, ana, name, "--project", "heron", size_bytes=1000)
    write_frames(ana.home + "/sh010", [1, 2, 3])
    run_command(ana, "share", ana.home + "/sh010", "--name", "vfx/sh010", "--project", "heron")
    wait_for_jobs(22)
    share_file(world, ana, "vfx/sh010/proxy/a.bin", "--project", "heron")
    wait_for_jobs(23)
    world.expect(
        os.path.isfile(tree + "/vfx/sh010_directory/proxy/a.bin"), "a delivered directory gets no further file"
    )
    run_command(ben, "watch", flat, "--quiet-period", 1, "--include-existing")
    run_command(ben, "watch", tree, "--quiet-period", 1, "--include-existing", "--recursive")
    check_names("the first deliveries are held")
    check_names("also after the delay of a sequence")

    os.remove(tree + "/own.bin")
    share_file(world, ana, "own.bin", "--project", "heron", size_bytes=5000)
    os.remove(flat + "/day1/clip.bin")
    share_file(world, ana, "day1/clip.bin", "--project", "heron", size_bytes=1000)
    wait_for_jobs(25)
    check_names("an output in the place of an export, or of a held output, is held")

    os.utime(flat + "/day1/clip.bin")
    expected.append("day1")
    check_names("`touch` shares a held directory")


lib.run(run_scenario, sys.argv[1])
