"""A staged output on a network volume that hangs stops the device's uploads of unrelated files.

Steps: ben has fetched half of a file to a network volume (bindfs). The volume's server stops answering
(SIGSTOP). The sharer goes offline, and cat queues a fetch of that file. ben then shares a new file from his local disk,
and cat fetches it.
Promise: F4, dark or slow seeders cost only time; F19, no transfer starves; B20, a fetch waits only while no seeder is
live.
Expected: cat gets the new file within 75 s.
--control: the server keeps answering.
"""

import os
import signal
import sys
import time

import lib
from steps import mount_fuse, share_path

IS_CONTROL = "--control" in sys.argv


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
