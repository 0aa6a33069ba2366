"""After a rollback with its drive unplugged, a subscription decrypts cuts into the bare mount point.

Steps:
1. ben subscribes into the root of a drive with this release. He stops the daemon, and unplugs the drive.
2. He starts 62e5c46, and ana shares a file.

Promises: A3, O9. Expected: nothing is written to the mount point.
--control subscribes with 62e5c46, so there is no rollback.
"""

import os
import sys

import lib


def run_scenario(world):
    ana, old_binary = world.add("ana"), os.environ["REELSWARM_EARLIER_BINARY"]
    if "--control" in sys.argv:
        world.binary = old_binary
    ben = world.add("ben")
    lib.sh(f"mount -t tmpfs -o size=16m tmpfs {ben.out}")
    assert ben.cli("subscribe", ben.out)[0] == 0
    ben.stop()
    lib.sh(f"umount {ben.out}")
    world.binary = old_binary
    assert ben.start()
    file_id = ana.share(saved=0)
    assert lib.wait(lambda: file_id in ben.ids(), 30)
    lib.wait(lambda: any(not name.startswith(".") for name in os.listdir(ben.out)), 8)
    world.expect(not os.listdir(ben.out), "the mount point stays empty", os.listdir(ben.out))


lib.run(run_scenario, sys.argv[1], os.environ.get("RECORD_DIRECTORY"))
