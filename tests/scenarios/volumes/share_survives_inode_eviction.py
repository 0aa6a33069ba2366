"""The share of an unchanged directory on exFAT fails as "changed" once the kernel evicts its cached inodes.

Steps: a directory on an exFAT card is shared. During sealing, the kernel evicts the unused inodes of that volume, as it
does under memory pressure. The script causes that with a remount, which affects only this volume. exFAT has no inode
numbers on disk, so each file then gets a new one. The card is slow, so that sealing takes some seconds.
Promise: F8, exFAT, NTFS and FUSE work; S4, only a change of the source fails a share.
Expected: the share is sealed.
--control: no eviction.
"""

import contextlib
import ctypes
import json
import os
import subprocess
import sys

import lib
from steps import mount_fuse, write_random_file

IS_CONTROL = "--control" in sys.argv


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
    sharer = world.add("ana")
    image_directory, mount_point = world.dir + "/images", world.dir + "/card"
    os.mkdir(image_directory)
    with (
        mount_fuse(["bindfs", "-f", "--read-rate=2M", "-o", "direct_io", image_directory], world.dir + "/reader"),
        attach_image(world.dir + "/reader/card.img", 32, ["mkfs.exfat"]) as device,
        mount_fuse(["mount.exfat-fuse", "-d", device], mount_point),
    ):
        for index in range(12):
            write_random_file(f"{mount_point}/A001/clip{index:02}.mov", lib.MB)
        lib.sh(f"sync {mount_point}/A001/clip11.mov && blockdev --flushbufs {device}")
        exit_code, stdout, stderr = sharer.cli("--json", "share", mount_point + "/A001", "--no-wait")
        assert exit_code == 0, stderr
        file_id = json.loads(stdout)["file_id"]
        if not IS_CONTROL:
            remount_flags = 32 | 2 | 4  # MS_REMOUNT | MS_NOSUID | MS_NODEV
            assert ctypes.CDLL(None).mount(None, mount_point.encode(), None, remount_flags, None) == 0
        assert not sharer.has_copy(file_id), "sealing ended before the eviction"

        def get_status():
            return sharer.get("share", file=file_id)

        assert lib.wait(lambda: sharer.has_copy(file_id) or get_status().get("state") == "failed", 90)
        world.expect(
            get_status().get("state") != "failed", "the unchanged source is sealed", get_status().get("reason")
        )


lib.run(run_scenario, sys.argv[1])
