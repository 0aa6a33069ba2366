"""On a slow link, as beside a crowd, the read-ahead of the previous position could make a seek time out.

Steps: ben's link carries 400 kbit/s. He reads 512 KiB, whose read-ahead takes over 30 s, and at once reads elsewhere.
Promise: F20. Expected: both reads return their bytes.
"""

import os
import sys

import lib
from mounts import mount_files, wait_for_path
from steps import create_pair, share_path

READ_BYTES = 512 << 10


def run_scenario(world):
    ana, ben = create_pair(world)
    source_path = world.source(20 * lib.MB)
    file_id = share_path(world, ana, source_path, "--name", "cut.mov")
    with mount_files(ben) as (mount_point, _):
        descriptors = [
            os.open(path, os.O_RDONLY) for path in (wait_for_path(mount_point, file_id, "cut.mov"), source_path)
        ]
        lib.sh("tc qdisc add dev v2 root tbf rate 400kbit burst 4kb latency 200ms")
        for offset in (0, 19_000_000):
            actual, expected = (os.pread(descriptor, READ_BYTES, offset) for descriptor in descriptors)
            world.expect(actual == expected, f"the read at {offset} is intact", len(actual))


if __name__ == "__main__":
    lib.run(run_scenario, sys.argv[1])
