"""After a restore, a watch republishes a retracted export that is copied back after the daemon has started.

Steps:
1. ben's data directory is backed up. His watch then shares two exports, and he retracts one.
2. His disk is replaced. The data directory is restored, and the daemon starts with an empty watched directory.
3. The exports are copied back with their mtimes, as a long restore of media does.

Promises: L6 (a restored disk revives nothing), A7 (an item is shared once), O8.
Expected: nothing is shared again. --control copies the exports back before the start.
"""

import os
import sys

import lib
import steps

IS_CONTROL = "--control" in sys.argv


def run_scenario(world):
    ana, ben, _cleo = (steps.add_device(world, name) for name in ("ana", "ben", "cleo"))
    assert world.converge()
    directory = f"{ben.home}/exports"
    os.mkdir(directory)
    steps.run_command(ben, "watch", directory, "--quiet-period", 1)
    ben.stop()
    lib.sh(f"cp -a {ben.data} {ben.home}/backup")
    assert ben.start()
    for name in ("live.bin", "retracted.bin"):
        steps.write_file(f"{directory}/{name}")
    assert lib.wait(lambda: len(ana.ids()) == 2, 60)
    steps.run_command(ben, "retract", "retracted.bin")
    assert world.converge()
    ben.stop()
    lib.sh(f"cd {ben.home} && cp -a exports media && rm -r exports/* d && cp -a backup d")
    if IS_CONTROL:
        lib.sh(f"cp -a {ben.home}/media/* {directory}")
    assert ben.start()

    def wait_for_poll(name):
        """Rewrites the item if the watch holds it."""
        steps.write_file(f"{directory}/{name}")
        if not lib.wait(lambda: name in steps.list_names(ana), 5):
            steps.write_file(f"{directory}/{name}", 2000)
        assert lib.wait(lambda: name in steps.list_names(ana), 60)

    wait_for_poll("z1.bin")
    if not IS_CONTROL:
        lib.sh(f"cp -a {ben.home}/media/* {directory}")
    wait_for_poll("z2.bin")
    names = steps.list_names(ana)
    world.expect(names == ["live.bin", "z1.bin", "z2.bin"], "nothing is shared again", names)


lib.run(run_scenario, sys.argv[1], os.environ.get("RECORD_DIRECTORY"))
