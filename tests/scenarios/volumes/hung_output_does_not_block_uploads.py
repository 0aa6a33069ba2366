"""A seeded output on a network volume that hangs stops the device's uploads of unrelated files.

Steps: ben fetches a file to a network volume (bindfs) and seeds it from there. The volume's server stops answering
(SIGSTOP). The sharer goes offline, and cat queues a fetch of that file. ben then shares a new file from his local disk,
and cat fetches it.
Promise: F4, dark or slow seeders cost only time; F19, no transfer starves; B20, a fetch waits only while no seeder is
live.
Expected: cat gets the new file within 75 s, which includes the minute in which ben withdraws the output (F10).
--control: the server keeps answering.
"""

import json
import os
import signal
import sys
import time

import lib
from steps import mount_fuse, share_path

IS_CONTROL = "--control" in sys.argv


def run_scenario(world):
    ana = world.add("ana")
    ben, cat = world.add("ben", quota="3 MB"), world.add("cat", quota="1 kB")
    first_id = share_path(world, ana, world.source(16 * lib.MB))
    export_directory, mount_point = world.dir + "/export", world.dir + "/nas"
    os.mkdir(export_directory)
    with mount_fuse(["bindfs", "-f", export_directory], mount_point) as server:
        result = ben.cli("fetch", first_id, "--output", mount_point + "/cut.mov", "--timeout", 60)
        assert result[0] == 0, result
        assert lib.wait(lambda: ben.device_id in json.dumps(cat.get("seeders", file=first_id)), 90), "ben is no seeder"
        if not IS_CONTROL:
            server.send_signal(signal.SIGSTOP)
        ana.stop()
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
