"""The share of a local file never ends while an unrelated earlier output is on a network volume that hangs.

Steps: ben fetches a file to a network volume (bindfs). The volume's server stops answering (SIGSTOP). ben shares an
unrelated file of a similar size from his local disk. The daemon reads the earlier output as a candidate for a delta
base.
Promise: F18, a changed or lost base costs only time ("The new share never depends on its base").
Expected: sealing ends within 90 s, which includes the minute in which the output is withdrawn (F10).
--control: the server keeps answering.
"""

import os
import signal
import sys

import lib
from steps import mount_fuse, share_path

IS_CONTROL = "--control" in sys.argv


def run_scenario(world):
    ana, ben = world.add("ana"), world.add("ben", quota="3 MB")
    first_id = share_path(world, ana, world.source(4 * lib.MB))
    export_directory, mount_point = world.dir + "/export", world.dir + "/nas"
    os.mkdir(export_directory)
    with mount_fuse(["bindfs", "-f", export_directory], mount_point) as server:
        result = ben.cli("fetch", first_id, "--output", mount_point + "/cut.mov", "--timeout", 60)
        assert result[0] == 0, result
        if not IS_CONTROL:
            server.send_signal(signal.SIGSTOP)
        second_id = ben.post("share", path=world.source(2 * lib.MB))["file_id"]
        sealing_seconds = lib.wait(lambda: ben.has_copy(second_id), 90)
        world.expect(
            sealing_seconds, "the local file is sealed", sealing_seconds, ben.get("share", file=second_id)["reason"]
        )


lib.run(run_scenario, sys.argv[1])
