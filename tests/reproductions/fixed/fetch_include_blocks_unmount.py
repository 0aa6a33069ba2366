"""A `fetch --include` that waits for a seeder keeps a descriptor open on the output's volume.

Steps: `fetch --include` writes to a mounted volume. The only seeder stops halfway. The user unmounts the volume.
Promise: F11, waiting fetches do not block an unmount.
Expected: `umount` succeeds within 30 s.
--control: the same fetch without `--include`.
"""

import glob
import json
import os
import subprocess
import sys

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


def get_completed_bytes(node):
    return sum(
        transfer["completed_bytes"]
        for transfer in node.get("transfers").get("transfers", [])
        if transfer["phase"] == "fetching"
    )


def run_scenario(world):
    sharer, fetcher = create_pair(world, lan_rate_limit="1 MB/s")
    write_random_file(world.dir + "/A001/clip.mov", 8 * lib.MB)
    write_random_file(world.dir + "/A001/sound.wav", 100_000)
    file_id, volume = share_path(world, sharer, world.dir + "/A001"), world.dir + "/drive"
    os.mkdir(volume)
    lib.sh(f"mount -t tmpfs -o size=100m tmpfs {volume}")
    world.mounts.append(volume)
    options = [] if IS_CONTROL else ["--include", "*.mov"]
    result = fetcher.cli("fetch", file_id, "--output", volume + "/A001", "--no-wait", *options)
    assert result[0] == 0, result
    assert lib.wait(lambda: get_completed_bytes(fetcher) > lib.MB, 30), "the fetch made no progress"
    sharer.stop()
    assert lib.wait(lambda: any(transfer["waiting_reason"] for transfer in fetcher.get("transfers")["transfers"]), 30)
    unmount_seconds = lib.wait(lambda: subprocess.run(["umount", volume], capture_output=True).returncode == 0, 30, 1)
    if unmount_seconds:
        world.mounts.remove(volume)
    open_paths = [path for path in map(os.path.realpath, glob.glob(f"/proc/{fetcher.proc.pid}/fd/*")) if volume in path]
    world.expect(unmount_seconds, "the volume can be unmounted while the fetch waits", unmount_seconds, open_paths)


lib.run(run_scenario, sys.argv[1])
