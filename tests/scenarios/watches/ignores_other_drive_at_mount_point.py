"""A watch shares the old items of a different volume that is mounted at its mount point.

Steps: mount volume A at MOUNT, run `watch MOUNT` without --include-existing, unmount A, and mount volume B at MOUNT.
B has a file that is a year old, and has never been mounted there.
Promise: A9, and docs/commands.md: a watch "treats the items of a volume that is mounted over its directory for the
first time as existing, not as new".
Expected: the old file of B is not shared. The watch may ignore it or show an error.
--control: the watch is added on the bare mount point, so B is the first volume there.
"""

import os
import sys
import time

from lib import run, sh, wait

IS_CONTROL = "--control" in sys.argv


def run_scenario(world):
    sharer, reader, _ = world.group(["ana", "ben", "cy"])
    mount_point, volume_a, volume_b = (f"{world.dir}/{name}" for name in ("usb", "volume_a", "volume_b"))
    os.mkdir(mount_point)
    for volume in (volume_a, volume_b):
        sh(f"mkdir {volume} && mount -t tmpfs -o size=16m {os.path.basename(volume)} {volume}")
        world.mounts.append(volume)
    world.mounts.append(mount_point)
    with open(f"{volume_b}/payroll.pdf", "wb") as file:
        file.write(os.urandom(20_000))
    os.utime(f"{volume_b}/payroll.pdf", (time.time() - 365 * 86400,) * 2)

    def list_names():
        return sorted(file["name"] for file in reader.get("files")["files"])

    if not IS_CONTROL:
        sh(f"mount --bind {volume_a} {mount_point}")
    assert sharer.cli("watch", mount_point, "--quiet-period", "1")[0] == 0
    with open(f"{mount_point}/export.bin", "wb") as file:
        file.write(os.urandom(20_000))
    assert wait(lambda: list_names() == ["export.bin"], 30), "the watch did not share export.bin"
    if not IS_CONTROL:
        sh(f"umount -l {mount_point}")
        assert wait(lambda: sharer.get("watches")["rules"][0]["error"], 15), "the watch did not report the unmount"
    sh(f"mount --bind {volume_b} {mount_point}")
    wait(lambda: "payroll.pdf" in list_names(), 10)
    world.expect("payroll.pdf" not in list_names(), "the old file of volume B is not shared", list_names())


run(run_scenario, sys.argv[1])
