"""A device of release 8964bde is the only one that stores the removal of a watch, and a restore must not revive that.

Steps:
1. Both devices run 8964bde, and ben watches two directories. ben upgrades, and backs up his whole disk.
2. ben removes one watch, and restores the disk.

Promises: A14, O9. Expected: the upgrade pauses nothing, and after the restore only the remaining watch shares.
--control runs the tested binary on both devices.
"""

import os
import sys
import time

import lib
from steps import list_names, require, run_command, write_file


def run_scenario(world):
    tested_binary = world.binary
    if "--control" not in sys.argv:
        world.binary = os.environ["REELSWARM_8964BDE_BINARY"]
    ana, ben = world.add("ana"), world.add("ben")
    rule_ids = {}
    for name in ("exports", "private"):
        os.mkdir(f"{ben.home}/{name}")
        rule_ids[name] = run_command(ben, "watch", f"{ben.home}/{name}", "--quiet-period", 1)["rule_id"]

    def export_files(name):
        for directory in rule_ids:
            write_file(f"{ben.home}/{directory}/{directory}-{name}")

    ben.stop()
    world.binary = tested_binary
    require(ben.start(), "the upgraded daemon did not become ready")
    export_files("1")
    world.expect(lib.wait(lambda: len(ana.ids()) == 2, 30), "both watches share after the upgrade", list_names(ana))
    ben.stop()
    lib.sh(f"cp -a {ben.home} {world.dir}/backup")
    require(ben.start(), "the daemon did not become ready after the backup")
    run_command(ben, "unwatch", rule_ids["private"])
    require(world.converge(), "no convergence after the removal")
    ben.stop()
    lib.sh(f"find {ben.home} -mindepth 1 -delete && cp -a {world.dir}/backup/. {ben.home}")
    require(ben.start(), "the daemon did not become ready after the restore")
    # A watch holds the items that it finds at its first listing after a restore.
    for number in range(2, 8):
        export_files(number)
        time.sleep(1)
    require(lib.wait(lambda: "exports-7" in list_names(ana), 30), "the remaining watch did not continue")
    names = [name for name in list_names(ana) if name.startswith("private")]
    world.expect(names == ["private-1"], "the removed watch shares nothing", names)
    world.expect(world.converge(), "both releases have the same index")


lib.run(run_scenario, sys.argv[1])
