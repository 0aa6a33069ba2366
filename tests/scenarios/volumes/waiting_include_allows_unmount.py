"""A `fetch --include` that waits for a seeder keeps a descriptor open on the output's volume.

Steps: `fetch --include` writes to a mounted volume. The only seeder stops halfway. The user unmounts the volume.
Promise: F11, waiting fetches do not block an unmount.
Expected: `umount` succeeds within 30 s.
--control: the same fetch without `--include`.
"""

import glob
import os
import subprocess
import sys

import lib
from steps import create_pair, get_completed_bytes, share_path, write_random_file

IS_CONTROL = "--control" in sys.argv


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
