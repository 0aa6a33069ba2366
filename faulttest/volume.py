"""One node's disk: ext4 on a loop device, which can fill up and lose power."""

import ctypes
import errno
import fcntl
import os
import struct
import subprocess
import threading
from pathlib import Path

from bench.concurrency import wait_until
from faulttest.settings import LARGE_IMAGE_BYTES

BLOCK_BYTES = 4096
# From <linux/ext4.h>: stop all I/O without writing the journal or dirty pages.
EXT4_IOC_SHUTDOWN = 0x8004587D
EXT4_GOING_FLAGS_NOLOGFLUSH = 2
# `commit` and `noauto_da_alloc` disable the implicit syncs that would hide a missing fsync.
MOUNT_OPTIONS = "loop,noatime,discard,noinit_itable,commit=600,noauto_da_alloc"
CLONE_NEWNS = 0x20000
SYNCED_CONTROL = b"S" * BLOCK_BYTES
UNSYNCED_CONTROL = b"U" * BLOCK_BYTES


def enter_private_mount_namespace() -> None:
    """Call before starting any thread.

    A mount namespace that another process creates copies every mount that it can see. Such a copy keeps a shut-down
    file system alive after `umount`, and the next `mount` would return it without recovery.
    """
    if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNS):
        raise OSError(ctypes.get_errno(), "unshare(CLONE_NEWNS) failed")
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)


def sync_path(path: Path) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def write_durably(path: Path, content: bytes) -> None:
    path.write_bytes(content)
    sync_path(path)
    sync_path(path.parent)


class Volume:
    """Hold `lock` while accessing anything under `path`: a power loss unmounts the volume."""

    def __init__(self, directory: Path, image_bytes: int = LARGE_IMAGE_BYTES) -> None:
        self.path, self.image_bytes = directory / "volume", image_bytes
        self.lock = threading.RLock()
        self._image_path = directory / "volume.img"
        self._control_path = self.path / "control"
        self._filler_path = self.path / "filler"

    @property
    def is_small(self) -> bool:
        return self.image_bytes < LARGE_IMAGE_BYTES

    def create_file_system(self) -> None:
        self.path.mkdir(parents=True)
        with open(self._image_path, "xb") as image:
            image.truncate(self.image_bytes)
        options = f"-q -m 0 -b {BLOCK_BYTES} -N 32768 -J size=16 -E lazy_journal_init=1".split()
        subprocess.run(["mkfs.ext4", *options, self._image_path], check=True)
        self.mount_image()
        write_durably(self._control_path, SYNCED_CONTROL)

    def mount_image(self) -> None:
        subprocess.run(["mount", "-t", "ext4", "-o", MOUNT_OPTIONS, self._image_path, self.path], check=True)

    def try_unmount(self) -> bool:
        """Returns whether the volume is now unmounted."""
        is_mounted = self.path.parent.stat().st_dev != self.path.stat().st_dev
        return not is_mounted or subprocess.run(["umount", self.path], capture_output=True).returncode == 0

    def unmount_image(self) -> None:
        # A child between fork and exec briefly holds the descriptors of other threads, which makes the mount busy.
        wait_until(self.try_unmount, 30, f"unmount of {self.path}")

    def fail_file_system(self) -> None:
        """Drops the unsynced writes. Every access then fails with EIO, until the volume is mounted again."""
        with self.lock, open(self._control_path, "rb", buffering=0) as control:
            fcntl.ioctl(control, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))

    def drop_unsynced_writes(self) -> bool:
        """Remounts as after a power loss. Returns whether the control file reverted to its synced content."""
        with self.lock:
            with open(self._control_path, "r+b", buffering=0) as control:
                control.write(UNSYNCED_CONTROL)
                self.fail_file_system()
            self.unmount_image()
            self.mount_image()
            return self._control_path.read_bytes() == SYNCED_CONTROL

    def sync_file_system(self) -> None:
        subprocess.run(["sync", "--file-system", self.path], check=True)

    def measure_space(self) -> tuple[int, int]:
        """Returns the free and the total bytes."""
        with self.lock:
            usage = os.statvfs(self.path)
        return usage.f_bavail * usage.f_frsize, usage.f_blocks * usage.f_frsize

    def has_filler(self) -> bool:
        with self.lock:
            return self._filler_path.exists()

    def consume_free_space(self, remaining_bytes: int) -> None:
        """Allocates unwritten extents, which take no space in the image, until `remaining_bytes` are free."""
        with self.lock:
            excess_bytes = self.measure_space()[0] - remaining_bytes
            if excess_bytes <= 0:
                return
            try:
                with open(self._filler_path, "ab") as filler:
                    os.posix_fallocate(filler.fileno(), filler.tell(), excess_bytes)
            except OSError as error:
                if error.errno != errno.ENOSPC:
                    raise

    def release_free_space(self) -> None:
        with self.lock:
            self._filler_path.unlink(missing_ok=True)
            sync_path(self.path)
