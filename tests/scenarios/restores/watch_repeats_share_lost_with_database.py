"""A watch never shares an export whose pending share was lost with the entry database, and reports nothing.

Steps:
1. ben's laptop is offline. Its watch shares an export, which stays pending.
2. `entries.redb` becomes corrupt. The laptop starts online, and the daemon rebuilds the database.

Promises: A7, O8; commands.md ("shares an item again if its share fails before it is `saved`").
Expected: the export is shared again, or the rule names it. --control leaves the database intact.
"""

import os
import sys

import lib
import steps


def run_scenario(world):
    ana, ben, _cleo = (steps.add_device(world, name) for name in ("ana", "ben", "cleo"))
    assert world.converge()
    export_directory = f"{ben.home}/exports"
    steps.write_file(f"{export_directory}/first.bin")
    steps.run_command(ben, "watch", export_directory, "--quiet-period", 1, "--include-existing")
    assert lib.wait(lambda: steps.list_names(ana) == ["first.bin"], 60)
    world.cut([ben])
    assert lib.wait(lambda: ben.state() == "isolated", 60)
    steps.write_file(f"{export_directory}/cut.bin", 100_000)
    assert lib.wait(lambda: "cut.bin" in steps.list_names(ben), 60)
    # The watch handles one item at a time, so it has recorded cut.bin once it has shared the next item.
    steps.write_file(f"{export_directory}/next.bin")
    assert lib.wait(lambda: "next.bin" in steps.list_names(ben), 60)
    ben.stop()
    if "--control" not in sys.argv:
        with open(f"{ben.data}/entries.redb", "r+b") as file:
            file.write(bytes(4096))
    world.heal()
    assert ben.start()
    is_handled = lib.wait(lambda: "cut.bin" in steps.list_names(ana) or "cut.bin" in str(steps.describe_rule(ben)), 15)
    details = steps.list_names(ana), steps.describe_rule(ben), ben.cli("shares")
    world.expect(is_handled, "cut.bin is shared, or the rule names it", *details)


lib.run(run_scenario, sys.argv[1], os.environ.get("RECORD_DIRECTORY"))
