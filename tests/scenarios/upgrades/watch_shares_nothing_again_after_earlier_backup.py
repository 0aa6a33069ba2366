"""Restoring a backup from before the upgrade makes a watch publish every later export again, retracted ones too.

Steps:
1. ana runs 62e5c46 with a watch. Her data directory is backed up with `cp -a`, and she upgrades.
2. The watch shares kept.bin and retracted.bin. ana retracts the second.
3. The backup is restored, and started with this release.

Promises: A7, L6, O8, O9.
Expected: nothing is shared again. --control takes the backup after the upgrade.
"""

import os
import shutil
import sys

import lib
from steps import list_names


def write_export(path):
    with open(path, "wb") as file:
        file.write(os.urandom(50_000))


def run_scenario(world):
    new_binary, world.binary = world.binary, os.environ["REELSWARM_EARLIER_BINARY"]
    ana, ben, _ = world.group(["ana", "ben", "cleo"])
    assert ana.cli("watch", ana.out, "--quiet-period", "1s")[0] == 0
    ana.stop()
    backup_command = f"cp -a {ana.data} {ana.home}/backup"
    if "--control" not in sys.argv:
        lib.sh(backup_command)
    world.binary = new_binary
    assert ana.start() and world.converge()
    if "--control" in sys.argv:
        ana.stop()
        lib.sh(backup_command)
        assert ana.start()
    for name in ["kept.bin", "retracted.bin"]:
        write_export(f"{ana.out}/{name}")
    assert lib.wait(lambda: len(list_names(ben)) == 2 and not ana.get("shares")["shares"], 60)
    assert ana.cli("retract", "retracted.bin")[0] == 0 and world.converge()

    ana.stop()
    shutil.rmtree(ana.data)
    lib.sh(f"cp -a {ana.home}/backup {ana.data}")
    assert ana.start()
    lib.wait(lambda: "retracted.bin" in list_names(ben), 10)
    world.expect(list_names(ben) == ["kept.bin"], "nothing is shared again", list_names(ben), ana.get("watches"))


lib.run(run_scenario, sys.argv[1], os.environ.get("RECORD_DIRECTORY"))
