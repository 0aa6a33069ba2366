"""Two machines that run `fetch --mhl` into one network directory drop each other's generations.

Steps: two daemons have their own mount of one directory (two bindfs mounts; as on NFS and SMB, flock(2) on a directory
is local to a mount). The first fetches a large file with `--mhl`. While it hashes, the second fetches two small files
with `--mhl`.
Promise: A13, `--mhl` adds an ASC MHL generation.
Expected: the chain lists the manifest of every command that exited 0.
--control: the second daemon starts after the first command has ended.
"""

import contextlib
import json
import os
import subprocess
import sys
import time

import lib

IS_CONTROL = "--control" in sys.argv


def read_file(path):
    with open(path, "rb") as file:
        return file.read()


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


def run_scenario(world):
    sharer, fetcher = create_pair(world)
    large_id, *small_ids = [share_path(world, sharer, world.source(size)) for size in (8 * lib.MB, 50_000, 60_000)]
    export_directory, mount_points = world.dir + "/export", [f"{world.dir}/mount{index}/dailies" for index in (0, 1)]
    os.mkdir(export_directory)
    command = ["bindfs", "-f", "--read-rate=1M", "-o", "attr_timeout=0,entry_timeout=0", export_directory]
    with mount_fuse(command, mount_points[0]), mount_fuse(command, mount_points[1]):
        process = start_command(
            fetcher, "--json", "fetch", large_id, "--output", mount_points[0] + "/large.mov", "--mhl"
        )
        assert lib.wait(lambda: os.path.exists(export_directory + "/large.mov"), 60, 0.05), "no output appeared"
        time.sleep(1)
        if IS_CONTROL:
            process.wait()
        results = [
            sharer.cli("--json", "fetch", file_id, "--output", f"{mount_points[1]}/small{index}.mov", "--mhl")[:2]
            for index, file_id in enumerate(small_ids)
        ]
        text = process.communicate()[0]
        results.append((process.returncode, text))
    chain = read_file(export_directory + "/ascmhl/ascmhl_chain.xml").decode()
    world.say("manifests on disk:", sorted(os.listdir(export_directory + "/ascmhl")))
    for exit_code, text in results:
        if exit_code == 0:
            reply = json.loads(text)
            name = os.path.basename(reply["mhl_path"])
            world.expect(
                name in chain and os.path.exists(f"{export_directory}/ascmhl/{name}"),
                f"the history has the generation of {os.path.basename(reply['path'])}",
                name,
            )
        else:
            world.say(f"exit_code={exit_code}", text)


lib.run(run_scenario, sys.argv[1])
