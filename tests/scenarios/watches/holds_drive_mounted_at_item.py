"""A watch publishes the old files of a drive that is mounted at one of its items, or in place of a volume inside one.

--control mounts the drive at an empty directory inside an item, which the watch holds.
"""

import os
import sys

import lib
from steps import get_waiting_reason, list_names, write_file

IS_CONTROL = "--control" in sys.argv


def mount_new_volume(world, path):
    os.makedirs(path, exist_ok=True)
    staging_path = f"{world.dir}/volume{next(world.counter)}"
    lib.sh(f"mkdir {staging_path} && mount -t tmpfs tmpfs {staging_path}")
    write_file(f"{staging_path}/private{next(world.counter)}.bin")
    lib.sh(f"touch -d '30 days ago' {staging_path}/*")
    world.mounts.extend(other for other in (staging_path, path) if other not in world.mounts)
    lib.sh(f"mount --bind {staging_path} {path}")


def run_scenario(world):
    ana = world.add("ana")
    directory = f"{world.dir}/exports"
    os.makedirs(f"{directory}/archive")
    os.makedirs(f"{directory}/project/empty")
    write_file(f"{directory}/project/notes.txt")
    mount_new_volume(world, f"{directory}/project/footage")
    assert ana.cli("watch", directory, "--quiet-period", "1")[0] == 0
    ana.stop()
    if IS_CONTROL:
        mount_new_volume(world, f"{directory}/project/empty")
    else:
        mount_new_volume(world, f"{directory}/archive")
        lib.sh(f"umount {directory}/project/footage")
        mount_new_volume(world, f"{directory}/project/footage")
    assert ana.start()
    lib.wait(lambda: len(ana.ids()) == 2, 12)
    world.expect(not ana.ids(), "no existing file is shared", list_names(ana), get_waiting_reason(ana))


lib.run(run_scenario, sys.argv[1])
