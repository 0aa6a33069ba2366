"""A fetch to the local disk hangs on the device's earlier output, whose network volume does not answer.

Steps: a device fetches a file to a network volume (bindfs). The volume's server stops answering (SIGSTOP). The user
fetches the file again to the local disk, while the sharer is online.
Promise: B20, a fetch waits only while no seeder is live; F4, dark or slow seeders cost only time; F10, an unplugged
output is withdrawn within a minute.
Expected: the second fetch completes within 100 s.
--control: the server keeps answering.
"""

import contextlib
import json
import os
import signal
import subprocess
import sys

import lib

IS_CONTROL = "--control" in sys.argv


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
    file_id = share_path(world, sharer, world.source(4 * lib.MB))
    export_directory, mount_point = world.dir + "/export", world.dir + "/nas"
    os.mkdir(export_directory)
    with mount_fuse(["bindfs", "-f", export_directory], mount_point) as server:
        result = fetcher.cli("fetch", file_id, "--output", mount_point + "/cut.mov", "--timeout", 60)
        assert result[0] == 0, result
        if not IS_CONTROL:
            server.send_signal(signal.SIGSTOP)
        result = fetcher.cli("fetch", file_id, "--output", fetcher.out + "/cut.mov", "--timeout", 100, limit=130)
        world.expect(result[0] == 0, "the fetch to the local disk completes", result)


lib.run(run_scenario, sys.argv[1])
