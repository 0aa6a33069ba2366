"""A daemon that starts while another drive is at its store's mount point creates an empty store there.

Steps:
1. ben's store_directory is the root of a volume. His daemon stops.
2. Another volume is mounted at that path, and the daemon starts.
3. ben deletes `store-volume`, as after the replacement of a dead drive.

Promises: O7, B16.
Expected: the start of step 2 fails and writes nothing to the other volume. After step 3 the daemon starts.
--control empties the same volume in step 2, which needs no step 3.
"""

import os
import sys

import lib


def run_scenario(world):
    mount_point = f"{world.dir}/usb"
    lib.sh(f"mkdir {mount_point} && mount -t tmpfs tmpfs {mount_point}")
    world.mounts.append(mount_point)
    ben = world.add("ben", machine="ben", store_directory=mount_point)
    ben.stop()
    if "--control" in sys.argv:
        lib.sh(f"rm -r {mount_point}/*")
    else:
        lib.sh(f"umount {mount_point} && mount -t tmpfs tmpfs {mount_point}")
        result = ben.cli("daemon", limit=10)
        world.expect(result[0] == 1 and "another drive" in str(result), "the daemon refuses the volume", result)
        world.expect(not os.listdir(mount_point), "nothing is written to the other volume", os.listdir(mount_point))
        os.unlink(f"{ben.data}/store-volume")
    world.expect(ben.start(), "the daemon starts with an empty store")


lib.run(run_scenario, sys.argv[1], os.environ.get("RECORD_DIRECTORY"))
