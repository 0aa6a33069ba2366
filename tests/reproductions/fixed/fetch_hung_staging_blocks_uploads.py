"""A staged output on a network volume that hangs stops the device's uploads of unrelated files.

Steps: ben has fetched half of a file to a network volume (bindfs). The volume's server stops answering
(SIGSTOP). The sharer goes offline, and cat queues a fetch of that file. ben then shares a new file from his local disk,
and cat fetches it.
Promise: F4, dark or slow seeders cost only time; F19, no transfer starves; B20, a fetch waits only while no seeder is
live.
Expected: cat gets the new file within 75 s.
--control: the server keeps answering.
"""

import contextlib
import json
import os
import signal
import subprocess
import sys
import time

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
    ana = world.add("ana", lan_rate_limit="2 MB/s")
    ben, cat = world.add("ben", quota="3 MB"), world.add("cat", quota="1 kB")
    first_id = share_path(world, ana, world.source(16 * lib.MB))
    export_directory, mount_point = world.dir + "/export", world.dir + "/nas"
    os.mkdir(export_directory)
    with mount_fuse(["bindfs", "-f", export_directory], mount_point) as server:

        def has_fetched(node, size_bytes):
            return (node.get("progress", file=first_id).get("transfer") or {}).get("completed_bytes", 0) > size_bytes

        assert ben.cli("fetch", first_id, "--output", mount_point + "/cut.mov", "--no-wait")[0] == 0
        assert lib.wait(lambda: has_fetched(ben, 8 * lib.MB), 60, 0.05), "ben made no progress"
        ana.stop()
        if not IS_CONTROL:
            server.send_signal(signal.SIGSTOP)
        assert cat.cli("fetch", first_id, "--output", cat.out + "/first.mov", "--no-wait")[0] == 0
        time.sleep(5)
        second_id = share_path(world, ben, world.source(lib.MB))
        result = cat.cli("fetch", second_id, "--output", cat.out + "/second.mov", "--timeout", 75)
        world.say(
            "holders of the new share:",
            [node.name for node in world.holders(second_id)],
            "state:",
            ben.get("share", file=second_id).get("state"),
            ben.get("share", file=second_id).get("reason"),
        )
        world.expect(result[0] == 0, "cat fetches the file that ben has shared from his local disk", result)


lib.run(run_scenario, sys.argv[1])
