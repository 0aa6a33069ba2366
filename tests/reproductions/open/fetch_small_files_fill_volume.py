"""A fetch of many small files fills its volume, because the reservation ignores the cluster size.

Steps: a directory has 1,000 files of 2 kB. It is fetched to a 64 MB exFAT volume with 128 KiB clusters, the default of
exFAT drives above 32 GB. The files need 131 MB there.
Promise: S15, no volume fills; S16, what cannot fit exits 7.
Expected: at least 1% of the volume stays free (the documented minimum is 2%).
--control: the same 2 MB in 10 files.
"""

import contextlib
import json
import os
import shutil
import subprocess
import sys
import time

import lib

IS_CONTROL = "--control" in sys.argv


def write_random_file(path, size_bytes):
    os.makedirs(os.path.dirname(path), exist_ok=True)
    with open(path, "wb") as file:
        file.write(os.urandom(size_bytes))


def share_path(world, node, path, *options):
    """Returns the file ID once sealing has ended and every running daemon has the entry."""
    exit_code, stdout, stderr = node.cli("--json", "share", path, "--no-wait", *options)
    assert exit_code == 0, (stdout, stderr)
    file_id = json.loads(stdout)["file_id"]
    assert lib.wait(lambda: node.has_copy(file_id), 60), "sealing did not end"
    assert world.converge(), "the daemons did not converge"
    return file_id


def create_pair(world, **fetcher_settings):
    """Returns a sharer and a fetcher. The quota keeps replicas off the fetcher, so that each fetch downloads."""
    sharer, fetcher = world.add("ana"), world.add("ben", quota="1 kB", **fetcher_settings)
    assert world.converge(), "the daemons did not converge"
    return sharer, fetcher


def start_command(node, *arguments):
    return subprocess.Popen(
        node.command(*arguments), stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
    )


@contextlib.contextmanager
def mount_fuse(command, mount_point):
    """Runs the FUSE server `command` in the foreground, and yields its process."""
    os.makedirs(mount_point, exist_ok=True)
    process = subprocess.Popen([*command, mount_point], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    try:
        assert lib.wait(lambda: os.path.ismount(mount_point), 20, 0.05), f"{command} did not mount"
        yield process
    finally:
        process.kill()
        process.wait()
        subprocess.run(["umount", "-l", mount_point], stderr=subprocess.DEVNULL)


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
    sharer, fetcher = create_pair(world)
    file_count = 10 if IS_CONTROL else 1000
    for index in range(file_count):
        write_random_file(f"{world.dir}/mattes/frame{index:04}.png", 2_000_000 // file_count)
    file_id, mount_point = share_path(world, sharer, world.dir + "/mattes"), world.dir + "/drive"
    with (
        attach_image(world.dir + "/drive.img", 64, ["mkfs.exfat", "--cluster-size=128K"]) as device,
        mount_fuse(["mount.exfat-fuse", "-d", device], mount_point),
    ):
        process = start_command(fetcher, "fetch", file_id, "--output", mount_point + "/mattes", "--timeout", 90)
        total_bytes, _, min_free_bytes = shutil.disk_usage(mount_point)
        while process.poll() is None:
            min_free_bytes = min(min_free_bytes, shutil.disk_usage(mount_point).free)
            time.sleep(0.001)
        world.expect(
            min_free_bytes >= total_bytes // 100,
            "the volume does not fill",
            f"min_free_bytes={min_free_bytes}",
            f"exit_code={process.returncode}",
            process.communicate()[0],
        )


lib.run(run_scenario, sys.argv[1])
