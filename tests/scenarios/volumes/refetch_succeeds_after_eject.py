"""A fetch fails with "stored piece N is corrupt or was deleted" soon after the drive with an earlier output is ejected.

Steps: a device fetches a file to an external drive. The user unmounts the drive and fetches the file again to the local
disk, while the sharer is online. This is repeated for up to 10 files.
Promise: F4, failing seeders cost only time; F10 and F11, the drive of a seeded output can be ejected.
Expected: every second fetch exits 0.
--control: the drive stays mounted.
"""

import os
import subprocess
import sys

import lib
from steps import create_pair, share_path

IS_CONTROL = "--control" in sys.argv


def run_scenario(world):
    sharer, fetcher = create_pair(world)
    for index in range(10):
        file_id, volume = share_path(world, sharer, world.source(lib.MB)), f"{world.dir}/drive{index}"
        os.mkdir(volume)
        lib.sh(f"mount -t tmpfs -o size=50m tmpfs {volume}")
        world.mounts.append(volume)
        result = fetcher.cli("fetch", file_id, "--output", volume + "/cut.mov", "--timeout", 30)
        assert result[0] == 0, result
        if not IS_CONTROL:
            assert lib.wait(lambda: subprocess.run(["umount", volume]).returncode == 0, 10), "the drive is busy"
            world.mounts.remove(volume)
        exit_code, _, stderr = fetcher.cli(
            "fetch", file_id, "--output", f"{fetcher.out}/cut{index}.mov", "--timeout", 60
        )
        world.expect(exit_code == 0, f"the second fetch of file {index} completes", f"exit_code={exit_code}", stderr)
        if world.failures:
            return


lib.run(run_scenario, sys.argv[1])
