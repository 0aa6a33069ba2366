"""A fetch whose volume fails also fails a `fetch --include` of the same share to a healthy volume.

Steps: one device runs `fetch --include` of a directory to its local disk, and a whole fetch of it to an external drive.
Another program then fills the drive.
Promise: F4, failing fetchers cost only time; F13, `--include` needs only the space of its items.
Expected: the `--include` fetch completes.
--control: the drive is not filled.
"""

import os
import subprocess
import sys

import lib
from steps import create_pair, get_completed_bytes, share_path, write_random_file

IS_CONTROL = "--control" in sys.argv


def start_command(node, *arguments):
    return subprocess.Popen(
        node.command(*arguments), stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
    )


def run_scenario(world):
    sharer, fetcher = create_pair(world, lan_rate_limit="1 MB/s")
    write_random_file(world.dir + "/A001/clip.mov", 6 * lib.MB)
    write_random_file(world.dir + "/A001/sound.wav", 4 * lib.MB)
    file_id, volume = share_path(world, sharer, world.dir + "/A001"), world.dir + "/drive"
    os.mkdir(volume)
    lib.sh(f"mount -t tmpfs -o size=30m tmpfs {volume}")
    world.mounts.append(volume)
    whole_fetch = start_command(fetcher, "fetch", file_id, "--output", volume + "/A001", "--timeout", 80)
    partial_fetch = start_command(
        fetcher, "fetch", file_id, "--output", fetcher.out + "/sound", "--include", "*.wav", "--timeout", 80
    )
    assert lib.wait(lambda: get_completed_bytes(fetcher) > 2 * lib.MB, 30), "the fetches made no progress"
    if not IS_CONTROL:
        subprocess.run(["dd", "if=/dev/zero", f"of={volume}/render.tmp", "bs=1M"], capture_output=True)
    world.say("whole fetch:", repr(whole_fetch.communicate()[0]), whole_fetch.returncode)
    text = partial_fetch.communicate()[0]
    world.expect(
        partial_fetch.returncode == 0,
        "the `--include` fetch to the local disk completes",
        partial_fetch.returncode,
        repr(text),
    )


lib.run(run_scenario, sys.argv[1])
