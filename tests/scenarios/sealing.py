"""A slow drive for sources, so that a scenario can interrupt their sealing on any machine."""

import contextlib
import fcntl
import json
import os
import struct
import subprocess

import lib
from steps import limit_device, require

SOURCE_BYTES = 24 * lib.MB
# The first pieces arrive at this rate, and the rest of a source would take 20 s.
READ_BYTES_PER_SECOND = lib.MB
# From <linux/ext4.h>: stop all I/O without writing the journal or dirty pages.
EXT4_IOC_SHUTDOWN, EXT4_GOING_FLAGS_NOLOGFLUSH = 0x8004587D, 2


class Drive:
    def __init__(self, path, device_path):
        self.path, self.device_path = path, device_path

    def mount(self):
        lib.sh(f"mount -o noatime,noinit_itable,commit=600 {self.device_path} {self.path}")

    def unmount(self):
        command = ["umount", self.path]
        require(lib.wait(lambda: subprocess.run(command, capture_output=True).returncode == 0, 30), "the drive is busy")

    def fail(self):
        """Drops the unsynced writes. Every read fails until the drive is mounted again."""
        descriptor = os.open(self.path, os.O_RDONLY)
        fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
        os.close(descriptor)

    def slow_down(self, read_bytes_per_second=READ_BYTES_PER_SECOND):
        """Also syncs the drive and empties its page cache."""
        self.unmount()
        self.mount()
        with open(f"/sys/block/{os.path.basename(self.device_path)}/queue/read_ahead_kb", "w") as file:
            file.write("128")
        limit_device(os.stat(self.device_path).st_rdev, read_bytes_per_second, 0)

    def speed_up(self):
        limit_device(os.stat(self.device_path).st_rdev, 0, 0)


@contextlib.contextmanager
def attach_drive(world, name="drive", size_mb=160):
    path = f"{world.dir}/{name}"
    lib.sh(f"mkdir {path} && truncate -s {size_mb}M {path}.img")
    lib.sh(f"mkfs.ext4 -q -b 4096 -E lazy_journal_init=1 {path}.img")
    drive = Drive(path, subprocess.check_output(["losetup", "--find", "--show", path + ".img"], text=True).strip())
    world.mounts.append(path)
    try:
        drive.mount()
        yield drive
    finally:
        drive.speed_up()
        lib.sh(f"losetup --detach {drive.device_path}")


def start_command(node, *arguments):
    command = node.command("--json", *arguments)
    return subprocess.Popen(
        command, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True
    )


def wait_for_command(process):
    """Returns the exit code, the JSON document and stderr."""
    stdout, stderr = process.communicate(timeout=90)
    return process.returncode, json.loads(stdout), stderr


def get_transfer(node, file_id):
    return next((item for item in node.get("transfers").get("transfers", []) if item["file_id"] == file_id), {})


def wait_for_offer(sharer, name):
    def list_ids():
        return [share["file_id"] for share in sharer.get("shares")["shares"] if share["name"] == name]

    require(lib.wait(list_ids, 30, 0.05), f"{name} is not shared")
    return list_ids()[0]


def wait_for_pieces(node, file_id, size_bytes=2 * lib.MB):
    has_pieces = lib.wait(lambda: get_transfer(node, file_id).get("completed_bytes", 0) >= size_bytes, 40, 0.05)
    require(has_pieces, f"{node.name} has not got {size_bytes} bytes")


def start_fetch(sharer, fetcher, file_id, output_path):
    """Returns the running command once it has some pieces of a share that is still being sealed."""
    fetch = start_command(fetcher, "fetch", file_id, "--output", output_path)
    wait_for_pieces(fetcher, file_id)
    require(not sharer.has_copy(file_id), "sealing has ended")
    return fetch


def has_equal_content(first_path, second_path):
    return subprocess.run(["diff", "--recursive", "--brief", first_path, second_path]).returncode == 0
