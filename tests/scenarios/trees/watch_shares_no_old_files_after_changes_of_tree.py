"""A change of a tree's shape must not publish the files that were private, retracted or already shared.

Steps: in a tree with existing files, ana
1. shares one export and retracts another;
2. renames their directory, and swaps two directories;
3. gives an existing sequence a subdirectory, deletes that of another, and renders frames beside a private file;
4. mounts a drive and a directory of the same volume, and copies a data directory into the tree;
5. restarts, and then touches one held file.

Promise: A15. Expected: only the new exports and the touched file are shared.
"""

import os
import sys

import lib
from steps import get_waiting_reason, list_names, require, run_command, write_file
from tree_steps import export_marker, write_frames


def run_scenario(world):
    ana, _, _ = world.group(["ana", "ben", "cy"])
    show = ana.home + "/show"
    for name in ["day1/old.bin", "a/clip.bin", "b/clip.bin", "sh020/proxies/a.bin", "docs/budget.txt"]:
        write_file(f"{show}/{name}")
    write_frames(show + "/sh010", range(1, 6))
    write_frames(show + "/sh020", range(1, 6))
    run_command(ana, "watch", show, "--recursive", "--quiet-period", 1)
    for name in ["day1/kept.bin", "day1/retracted.bin"]:
        write_file(f"{show}/{name}")
    export_marker(ana, show, "zz1.bin")
    require(lib.wait(lambda: len(list_names(ana)) == 3, 60), list_names(ana))
    require(lib.wait(lambda: run_command(ana, "status", "day1/retracted.bin")["state"] == "saved", 60), "not saved")
    run_command(ana, "retract", "day1/retracted.bin")

    lib.sh(f"cd {show} && mv day1 monday && mv a c && mv b a && rm -r sh020/proxies")
    write_file(show + "/sh010/proxies/new.bin")
    write_frames(ana.home + "/frames", [1, 2])
    lib.sh(f"mv {ana.home}/frames/* {show}/docs/")
    write_file(ana.home + "/archive/2019/old.bin")
    lib.sh(f"mkdir {world.dir}/drive && mount -t tmpfs tmpfs {world.dir}/drive")
    write_file(world.dir + "/drive/2020/old.bin")
    world.mounts += [world.dir + "/drive", show + "/drive", show + "/bound"]
    lib.sh(f"cd {show} && mkdir drive bound && mount --bind {world.dir}/drive drive")
    lib.sh(f"mount --bind {ana.home}/archive {show}/bound")
    lib.sh(f"mkdir {ana.home}/backup && cp {ana.data}/identity {ana.data}/config.toml {ana.home}/backup/")
    lib.sh(f"mv {ana.home}/backup {show}/")
    expected = ["day1/kept.bin", "docs/plate.0001.ari", "docs/plate.0002.ari", "sh010/proxies/new.bin"]
    lib.wait(lambda: len(list_names(ana)) > len(expected), 60)
    names = export_marker(ana, show, "zz2.bin")
    world.expect(names == expected, "only new exports are shared", names)
    world.expect("moved within the tree" in get_waiting_reason(ana), "it says why", get_waiting_reason(ana))

    ana.stop()
    require(ana.start(), "the daemon did not become ready")
    os.utime(show + "/monday/old.bin")
    write_file(show + "/drive/2020/new.bin")
    expected = sorted([*expected, "monday/old.bin", "drive/2020/new.bin"])
    lib.wait(lambda: set(expected) <= set(list_names(ana)), 60)
    names = export_marker(ana, show, "zz3.bin")
    world.expect(names == expected, "`touch` shares a held file, and the drive's new export is shared", names)


lib.run(run_scenario, sys.argv[1])
