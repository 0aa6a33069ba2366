"""A watch must not share another machine's delivered directory because Finder has written into it.

Only the mtime of that directory showed that it is an output, and a new `.DS_Store` replaced that mtime.

Steps: cy subscribes to a project with paths, into two directories. The outsider ben watches one flat, and one
recursively.
1. While ben is off, a package and a frame sequence arrive, and each of their directories gets a `.DS_Store`.
2. ana shares a file below the name of the package.
3. ben starts. He deletes a frame of each sequence and renames it, and copies a held file into a new directory.
4. ben runs `touch` on a held file.
5. The delivered packages are deleted, and ana shares two files below that name.

Promise: M22. Expected: ben shares only the items of step 4. The file of step 2 arrives beside the package, and those of
step 5 under their names.
"""

import os
import shutil
import sys

import lib
from steps import require, run_command, share_file, share_path, write_file
from tree_steps import is_queue_idle, list_visible_names, write_frames


def run_scenario(world):
    ana, ben, cy = world.group(["ana", "ben", "cy"])
    run_command(ana, "project", "create", "heron")
    run_command(ana, "project", "add", "heron", "ana", "cy")
    require(world.converge(), "the daemons did not converge")
    flat, tree = directories = [world.dir + "/flat", world.dir + "/tree"]
    for directory, options in (flat, []), (tree, ["--recursive"]):
        os.makedirs(directory)
        run_command(cy, "subscribe", directory, "--preserve-paths", "--project", "heron")
        run_command(ben, "watch", directory, "--quiet-period", 1, *options)
    ben.stop()

    def wait_for_jobs(count):
        require(lib.wait(lambda: len(cy.get("jobs")["jobs"]) == 2 * count and is_queue_idle(cy), 60), cy.get("jobs"))

    def check_held(claim, paths):
        def are_held():
            reasons = " ".join(rule.get("waiting_reason") or "" for rule in ben.get("watches")["rules"])
            return all(f'/{path}" is not shared' in reasons for path in paths)

        has_result = lib.wait(lambda: list_visible_names(ben) or are_held(), 60)
        world.expect(has_result and not list_visible_names(ben), claim, [list_visible_names(ben), ben.get("watches")])

    write_file(ana.home + "/package/script.txt")
    write_file(ana.home + "/package/notes/day1.txt")
    write_frames(ana.home + "/sh010", [1, 2, 3])
    for name in "package", "sh010":
        share_path(world, ana, f"{ana.home}/{name}", "--project", "heron")
    wait_for_jobs(2)
    for directory in directories if "--control" not in sys.argv else []:
        for name in "package", "package/notes", "sh010":
            write_file(f"{directory}/{name}/.DS_Store")
    share_path(world, ana, world.source(1000), "--name", "package/later.bin", "--project", "heron")
    wait_for_jobs(3)
    world.expect(os.path.isfile(tree + "/package_directory/later.bin"), "a delivered directory gets no further file")

    require(ben.start(), "the daemon did not become ready")
    paths = ["flat/package", "flat/sh010", "tree/package/script.txt", "tree/package/notes/day1.txt", "tree/sh010"]
    check_held("the directories are held", paths)
    for directory in directories:
        os.remove(directory + "/sh010/plate.0003.ari")
        os.rename(directory + "/sh010", directory + "/sh020")
    check_held("a renamed one is held", ["flat/sh020", "tree/sh020"])
    for directory in directories:
        # The copy enters the watched directory only once it has its mtime.
        os.mkdir(archive := world.dir + "/archive")
        shutil.copy2(directory + "/package/notes/day1.txt", archive)
        os.rename(archive, directory + "/archive")
    check_held("a copy of one of their files is held", ["flat/archive", "tree/archive/day1.txt"])

    for directory in directories:
        os.utime(directory + "/package/script.txt")
    expected = ["package", "package/script.txt"]
    is_shared = lib.wait(lambda: list_visible_names(ben) == expected, 60)
    world.expect(is_shared, "`touch` shares a held item", list_visible_names(ben))

    for directory in directories:
        shutil.rmtree(directory + "/package")
    for count, name in (4, "package/first.bin"), (5, "package/second.bin"):
        share_file(world, ana, name, "--project", "heron")
        wait_for_jobs(count)
        world.expect(os.path.isfile(f"{tree}/{name}"), "the marker of a deleted directory has no effect", name)


lib.run(run_scenario, sys.argv[1])
