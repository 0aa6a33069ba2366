"""A migrated watch that is added again with --include-existing shares an export that was retracted before the upgrade.

Steps: with release 62e5c46, a watch shares wrong.bin, which is retracted. Upgrade, `unwatch`, and run
`watch --include-existing`.
Promise: A7, and docs/commands.md ("The shares of a removed watch count too").
--control uses the tested binary from the start.
"""

import os
import sys

import lib
import steps


def run_scenario(world):
    tested_binary, directory = world.binary, f"{world.dir}/exports"
    if "--control" not in sys.argv:
        world.binary = os.environ["REELSWARM_EARLIER_BINARY"]
    sharer = world.add("ana")

    def export_file(name):
        steps.write_file(f"{directory}/{name}")
        steps.require(lib.wait(lambda: name in steps.list_names(sharer), 60), f"{name} was not shared")

    os.mkdir(directory)
    rule_id = steps.run_command(sharer, "watch", directory, "--quiet-period", 1)["rule_id"]
    export_file("wrong.bin")
    export_file("z1.bin")
    steps.run_command(sharer, "retract", "wrong.bin")
    sharer.stop()
    world.binary = tested_binary
    steps.require(sharer.start(), "the daemon did not become ready")
    export_file("z2.bin")
    steps.run_command(sharer, "unwatch", rule_id)
    steps.run_command(sharer, "watch", directory, "--quiet-period", 1, "--include-existing")
    export_file("z3.bin")
    names = steps.list_names(sharer)
    world.expect("wrong.bin" not in names, "the retracted export is not shared again", names)


lib.run(run_scenario, sys.argv[1])
