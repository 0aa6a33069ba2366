"""A fetch whose volume fails also fails a `fetch --include` of the same share to a healthy volume.

Steps: one device runs `fetch --include` of a directory to its local disk, and a whole fetch of it to an external drive.
Another program then fills the drive.
Promise: F4, failing fetchers cost only time; F13, `--include` needs only the space of its items.
Expected: the `--include` fetch completes.
--control: the drive is not filled.
"""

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


def start_command(node, *arguments):
    return subprocess.Popen(
        node.command(*arguments), stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
    )


def get_completed_bytes(node):
    return sum(
        transfer["completed_bytes"]
        for transfer in node.get("transfers").get("transfers", [])
        if transfer["phase"] == "fetching"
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
