"""A read that gets a small part of a slow link, as beside a crowd, could time out although its pieces keep arriving.

Steps: ben downloads at most 3 kB/s, so one block of 128 KiB takes longer than the mount's timeout of 30 s.
Promise: F20. Expected: the read succeeds, because only 30 s without any data fail it.
"""

import sys

import lib
from mounts import get_error_name, mount_files, wait_for_path
from steps import create_pair, share_path, write_file


def run_scenario(world):
    ana, ben = create_pair(world, lan_rate_limit="3 kB/s")
    write_file(source_path := world.dir + "/cut.mov", 128 << 10)
    file_id = share_path(world, ana, source_path)
    with mount_files(ben) as (mount_point, _):
        path = wait_for_path(mount_point, file_id, "cut.mov")
        error_name = get_error_name(lambda: lib.sha(path))
        world.expect(not error_name and lib.sha(path) == lib.sha(source_path), "the slow read is intact", error_name)


if __name__ == "__main__":
    lib.run(run_scenario, sys.argv[1])
