"""A fetch to exFAT writes the whole output as zeros before its first piece, so the drive receives twice the size.

Steps: ben fetches from three seeders to an exfat-fuse volume that writes 25 MB/s. Its limit of dirty pages is small,
as it is relative to a file of tens of GB.

Promise: F8. Expected: the drive receives at most 1.3 times the bytes of a plain copy.
"""

import os
import subprocess
import sys

import lib
import steps

FILE_BYTES = 200_000_000


def limit_drive(device_number, is_limited):
    steps.limit_device(device_number, 0, 25_000_000 * is_limited)
    limit = "echo 16000000 > max_bytes" if is_limited else "echo 100 > max_ratio"
    directory = f"/sys/class/bdi/{os.major(device_number)}:{os.minor(device_number)}"
    lib.sh(f"cd {directory} && echo {int(is_limited)} > strict_limit && {limit}")


def count_written_bytes(device_number, action):
    *_, start_bytes = steps.read_device_counters(device_number)
    action()
    return steps.read_device_counters(device_number)[-1] - start_bytes


def run_scenario(world):
    sharer, fetcher = steps.create_pair(world)
    source_path = world.source(FILE_BYTES)
    file_id = steps.share_path(world, sharer, source_path)
    for name in ("cleo", "dan"):
        steps.run_command(world.add(name), "seed", file_id)
    assert world.converge()
    image_path, volume = f"{world.dir}/drive.img", f"{world.dir}/drive"
    lib.sh(f"mkdir {volume} && truncate -s 600M {image_path} && mkfs.exfat {image_path} > /dev/null")
    device = subprocess.check_output(["losetup", "--find", "--show", image_path], text=True).strip()
    device_number = os.stat(device).st_rdev
    try:
        lib.sh(f"mount.exfat-fuse {device} {volume} > /dev/null")
        limit_drive(device_number, True)
        copy_command = f"dd if={source_path} of={volume}/copy bs=1M conv=fsync status=none"
        copy_bytes = count_written_bytes(device_number, lambda: lib.sh(copy_command))
        arguments = ["fetch", file_id, "--output", f"{volume}/cut.mov"]
        fetch_bytes = count_written_bytes(device_number, lambda: steps.run_command(fetcher, *arguments, timeout=200))
        world.expect(fetch_bytes <= 1.3 * copy_bytes, "the output is written once", fetch_bytes, copy_bytes)
    finally:
        limit_drive(device_number, False)
        fetcher.kill(fault=False)
        subprocess.run(["umount", "-l", volume])
        subprocess.run(["losetup", "-d", device])


lib.run(run_scenario, sys.argv[1])
