"""The daemon refuses a fetch that would fit without the cache of a mount, which only reacts to the free space.

Steps: ben reads 100 MB through a mount, on a volume of 200 MiB. He then fetches 150 MB to that volume.
Promise: I14. Expected: the cache gives way, and the fetch succeeds. With --control, the mount has no disk cache.
"""

import sys

import lib
from mounts import mount_files, wait_for_path
from steps import fetch_file, share_path


def run_scenario(world):
    ana = world.add("ana")
    ben = world.add("ben", quota="1 kB", volume_mb=200)
    read_id = share_path(world, ana, world.source(100_000_000), "--name", "read.mov")
    fetched_id = share_path(world, ana, world.source(150_000_000))
    with mount_files(ben, *["--cache-size", "0"] * ("--control" in sys.argv)) as (mount_point, _):
        lib.sha(wait_for_path(mount_point, read_id, "read.mov"))
        exit_code, _, stderr = fetch_file(world, ben, fetched_id, timeout=120)
        world.expect(exit_code == 0, "the fetch succeeds", stderr)


if __name__ == "__main__":
    lib.run(run_scenario, sys.argv[1])
