"""Two concurrent fetches of small files fill a volume with large clusters, because neither counts the other's rounding.

Needs exfat-fuse and losetup. Promise: S15. Expected: over 1% stays free. --control fetches one after the other.
"""

import json
import os
import shutil
import subprocess
import sys
from pathlib import Path

import lib

IS_CONTROL = "--control" in sys.argv


def share_directory(world, node, name):
    os.mkdir(f"{world.dir}/{name}")
    for index in range(300):
        Path(world.dir, name, f"{index}.bin").write_bytes(os.urandom(10_000))
    file_id = json.loads(node.cli("--json", "share", f"{world.dir}/{name}", "--no-wait")[1])["file_id"]
    assert lib.wait(lambda: node.has_copy(file_id), 60) and world.converge()
    return file_id


def run_scenario(world):
    ana, ben = world.add("ana", lan_rate_limit="2 MB/s"), world.add("ben", quota="1 kB")
    file_ids = [share_directory(world, ana, name) for name in ("first", "second")]
    image_path, mount_point = f"{world.dir}/image", f"{world.dir}/usb"
    lib.sh(f"mkdir {mount_point}; truncate -s 64M {image_path}; mkfs.exfat -c 128K {image_path} >/dev/null")
    device = subprocess.check_output(["losetup", "--find", "--show", image_path], text=True).strip()
    # The detachment takes effect at the unmount.
    lib.sh(f"mount.exfat-fuse {device} {mount_point} >/dev/null; losetup --detach {device}")
    world.mounts.append(mount_point)
    (total_bytes, _, min_free_bytes), fetches = shutil.disk_usage(mount_point), []
    for index, file_id in enumerate(file_ids):
        fetches.append(subprocess.Popen(ben.command("fetch", file_id, "-o", f"{mount_point}/{index}", "--timeout", 60)))
        while (IS_CONTROL or index == 1) and any(fetch.poll() is None for fetch in fetches):
            min_free_bytes = min(min_free_bytes, shutil.disk_usage(mount_point).free)
    world.expect(min_free_bytes > total_bytes // 100, "the volume does not fill", f"{min_free_bytes=}")


lib.run(run_scenario, sys.argv[1])
