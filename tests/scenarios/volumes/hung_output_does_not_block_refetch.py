"""A fetch to the local disk hangs on the device's earlier output, whose network volume does not answer.

Steps: a device fetches a file to a network volume (bindfs). The volume's server stops answering (SIGSTOP). The user
fetches the file again to the local disk, while the sharer is online.
Promise: B20, a fetch waits only while no seeder is live; F4, dark or slow seeders cost only time; F10, an unplugged
output is withdrawn within a minute.
Expected: the second fetch completes within 100 s.
--control: the server keeps answering.
"""

import os
import signal
import sys

import lib
from steps import create_pair, mount_fuse, share_path

IS_CONTROL = "--control" in sys.argv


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
