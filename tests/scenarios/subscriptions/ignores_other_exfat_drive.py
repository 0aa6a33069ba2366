"""A subscription delivers to another exFAT drive that is mounted in place of its own.

Needs exfat-fuse and exfatprogs. Promise: A3. --control mounts no other drive.
Expected: the other drive stays empty, and the subscribed one gets the file when it returns.
"""

import os
import subprocess
import sys

import lib

IS_CONTROL = "--control" in sys.argv


def mount_new_drive(world, name, mount_point):
    lib.sh(f"truncate -s 64M {world.dir}/{name} && mkfs.exfat {world.dir}/{name} >/dev/null")
    mount_drive(world, name, mount_point)


def mount_drive(world, name, mount_point):
    device = subprocess.check_output(["losetup", "--find", "--show", f"{world.dir}/{name}"], text=True).strip()
    # The detachment takes effect at the unmount.
    lib.sh(f"mount.exfat-fuse {device} {mount_point} >/dev/null; losetup --detach {device}; mkdir -p {mount_point}/in")


def run_scenario(world):
    ana, ben = world.group(["ana", "ben"])
    mount_point = f"{world.dir}/usb"
    os.mkdir(mount_point)
    world.mounts.append(mount_point)
    mount_new_drive(world, "own", mount_point)
    assert ben.cli("subscribe", f"{mount_point}/in")[0] == 0
    ben.stop()
    lib.sh(f"umount {mount_point}")
    if not IS_CONTROL:
        mount_new_drive(world, "other", mount_point)
    assert ben.start()
    assert ana.share(saved=0)
    has_output = lib.wait(lambda: os.path.isdir(f"{mount_point}/in") and os.listdir(f"{mount_point}/in"), 10)
    world.expect(not has_output, "nothing is written to the other drive")
    if not IS_CONTROL:
        # A check of the volume makes it busy for a moment.
        assert lib.wait(lambda: subprocess.call(["umount", mount_point]) == 0, 30)
    mount_drive(world, "own", mount_point)
    has_output = lib.wait(lambda: any(name[0] != "." for name in os.listdir(f"{mount_point}/in")), 60)
    world.expect(has_output, "the subscribed drive gets the file", ben.get("subscriptions"))


lib.run(run_scenario, sys.argv[1])
