"""A mount could end with its terminal despite `nohup`, or unmount its successor.

Steps: ana mounts under `nohup`, and sends SIGHUP. She unmounts another mount lazily with an open file, mounts the same
directory again, and ends the detached process. Its successor gets SIGHUP.
Expected: only that last signal unmounts the directory.
"""

import os
import signal
import sys

import lib
from mounts import list_mounts, mount_files, wait_for_path
from steps import share_path


def run_scenario(world):
    ana = world.add("ana")
    file_id = share_path(world, ana, world.source(1000), "--name", "cut.mov")
    with mount_files(ana, launcher=["nohup"]) as (mount_point, process):
        process.send_signal(signal.SIGHUP)
        has_ended = lib.wait(lambda: process.poll() is not None, 2)
        world.expect(not has_ended, "a mount under `nohup` ignores SIGHUP")

    with mount_files(ana) as (_, first_process):
        os.open(wait_for_path(mount_point, file_id, "cut.mov"), os.O_RDONLY)
        lib.sh(f"umount --lazy {mount_point}")
        with mount_files(ana, launcher=["env", "--default-signal=HUP"]) as (_, second_process):
            first_process.terminate()
            result = first_process.wait(60), list_mounts()
            world.expect(result == (0, [mount_point]), "the end of a detached mount leaves its successor", result)
            second_process.send_signal(signal.SIGHUP)
            result = second_process.wait(60), list_mounts()
            world.expect(result == (0, []), "SIGHUP unmounts", result)


if __name__ == "__main__":
    lib.run(run_scenario, sys.argv[1])
