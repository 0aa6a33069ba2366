"""An output is never seeded again if a peer requests it while its drive is unplugged but still mounted.

Steps: ben seeds an output from an ext4 drive. The drive is pulled without an eject, so its mount returns EIO (the
script uses the shutdown ioctl, as the kernel does for a lost device). cat requests the file. The drive is then
unmounted and mounted again, with the output intact.
Promise: F10, an unplugged output returns with its volume.
Expected: cat's fetch completes within 90 s of the remount.
--control: the drive is unmounted cleanly.
"""

import contextlib
import fcntl
import glob
import json
import os
import struct
import subprocess
import sys
import time

import lib
from steps import create_pair, share_path

IS_CONTROL = "--control" in sys.argv
SHUTDOWN_IOCTL = 0x8004587D


def get_last_job(node):
    return node.get("jobs")["jobs"][-1]


@contextlib.contextmanager
def attach_image(image_path, size_mb, format_command):
    """Yields a formatted loop device."""
    with open(image_path, "wb") as file:
        file.truncate(size_mb * lib.MB)
    device = subprocess.check_output(["losetup", "--find", "--show", image_path], text=True).strip()
    try:
        subprocess.run([*format_command, device], check=True, capture_output=True)
        yield device
    finally:
        subprocess.run(["losetup", "--detach", device])


def run_scenario(world):
    ana, ben = create_pair(world)
    cat = world.add("cat", quota="1 kB")
    source_path, mount_point = world.source(2 * lib.MB), world.dir + "/drive"
    file_id = share_path(world, ana, source_path)
    os.mkdir(mount_point)
    with attach_image(world.dir + "/drive.img", 32, ["mkfs.ext4", "-q"]) as device:
        lib.sh(f"mount {device} {mount_point}")
        world.mounts.append(mount_point)
        result = ben.cli("fetch", file_id, "--output", mount_point + "/cut.mov")
        assert result[0] == 0, result
        assert lib.wait(lambda: ben.device_id in json.dumps(cat.get("seeders", file=file_id)), 60), "ben is no seeder"
        ana.stop()
        if IS_CONTROL:
            lib.sh(f"umount {mount_point}")
        else:
            descriptor = os.open(mount_point, os.O_RDONLY)
            assert os.fstat(descriptor).st_dev == os.stat(device).st_rdev, "the mount point is not on the loop device"
            fcntl.ioctl(descriptor, SHUTDOWN_IOCTL, struct.pack("I", 1))
            os.close(descriptor)
        assert cat.cli("fetch", file_id, "--output", cat.out + "/cut.mov", "--no-wait")[0] == 0
        time.sleep(3)
        if not IS_CONTROL:
            lib.sh(f"umount {mount_point}")
        lib.sh(f"mount {device} {mount_point}")
        assert lib.sha(mount_point + "/cut.mov") == lib.sha(source_path), "the output is damaged"
        fetch_seconds = lib.wait(lambda: get_last_job(cat)["state"] == "completed", 90, 1)
        world.expect(
            fetch_seconds,
            "ben seeds the output again",
            fetch_seconds,
            f"output_record_count={len(glob.glob(ben.data + '/store/*.output'))}",
        )


lib.run(run_scenario, sys.argv[1])
