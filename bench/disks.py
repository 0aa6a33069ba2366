"""Rate-limited disks: ext4 on loop devices, throttled by the blkio controller of cgroup v1.

The rule is set in the root cgroup, for the loop device alone, because cgroup v1 attributes all
writeback to the root. As on a real disk, the page cache absorbs writes until they are synced.
"""

import os
import subprocess
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

from bench.concurrency import map_concurrently

BLKIO_DIRECTORY = Path("/sys/fs/cgroup/blkio")
# The default of a loop device, 2,560 KiB, stalls one read for several seconds at the scaled-down rates.
READ_AHEAD_KIB = 64


@contextmanager
def mount_disks(directories: list[Path], size_bytes: int) -> Iterator[None]:
    """Mounts a new, unthrottled disk on each directory. The sparse images are created beside the directories."""
    if not BLKIO_DIRECTORY.is_dir():
        raise SystemExit(f"throttled disks need the cgroup v1 blkio controller at {BLKIO_DIRECTORY}")
    cleanups = {directory: ExitStack() for directory in directories}
    try:
        map_concurrently(lambda directory: mount_disk(directory, size_bytes, cleanups[directory]), directories)
        yield
    finally:
        map_concurrently(ExitStack.close, cleanups.values())


def mount_disk(directory: Path, size_bytes: int, cleanup: ExitStack) -> None:
    image_path = directory.with_suffix(".img")
    with open(image_path, "xb") as image:
        image.truncate(size_bytes)
    # A sparse image reads as zeros. Initializing inode tables in the background would consume the rate limit.
    subprocess.run(["mkfs.ext4", "-q", "-b", "4096", "-E", "lazy_journal_init=1", image_path], check=True)
    subprocess.run(["mount", "-t", "ext4", "-o", "loop,noatime,noinit_itable", image_path, directory], check=True)
    cleanup.callback(subprocess.check_call, ["umount", "--lazy", directory])
    # Both settings would otherwise apply to the next user of the loop device.
    cleanup.callback(throttle_disk, directory, 0)
    read_ahead_path = Path(f"/sys/dev/block/{format_device_number(directory)}/queue/read_ahead_kb")
    cleanup.callback(read_ahead_path.write_text, read_ahead_path.read_text())
    read_ahead_path.write_text(str(READ_AHEAD_KIB))


def format_device_number(directory: Path) -> str:
    if not directory.is_mount():
        raise ValueError(f"{directory} is not a mount point")
    device = directory.stat().st_dev
    return f"{os.major(device)}:{os.minor(device)}"


def throttle_disk(directory: Path, mbit_s: float) -> None:
    """Limits reads, and separately writes, of the disk that `mount_disks` mounted at `directory`. 0 is unlimited."""
    rule = f"{format_device_number(directory)} {int(mbit_s * 1e6 / 8)}"
    for operation in ("read", "write"):
        (BLKIO_DIRECTORY / f"blkio.throttle.{operation}_bps_device").write_text(rule)
