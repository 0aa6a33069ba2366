"""With the store's drive unplugged, the daemon creates its store on another drive at that mount point, and pins there.

Steps:
1. ben's store_directory is MOUNT/reelswarm, on an ext4 drive. The drive is unmounted.
2. An unrelated, empty ext4 drive gets the same device node, as the next USB drive does, and is mounted at MOUNT.
3. ana shares a file. Only ben has room for the second copy.
4. The unrelated drive leaves, and the store's drive returns. ana's machine crashes, and cleo fetches the file.

Promises: O7 ("The daemon never creates a configured directory"), B16.
Expected: nothing is written to the unrelated drive. If the share was saved, it survives the crash.
--control mounts nothing in step 2.
"""

import os
import subprocess
import sys
import time

import lib

IS_CONTROL = "--control" in sys.argv


def unmount_volume(mount_point):
    assert lib.wait(lambda: subprocess.run(["umount", mount_point], capture_output=True).returncode == 0, 40, 1)


def swap_drives(world, device):
    mount_point, backup_path = f"{world.dir}/usb", f"{world.dir}/store_drive.img"
    lib.sh(
        f"mkdir {mount_point} && mkfs.ext4 -q {device} && mount {device} {mount_point} && mkdir {mount_point}/reelswarm"
    )
    world.mounts.append(mount_point)
    ana = world.add("ana", machine="ana")
    world.add("ben", machine="ben", store_directory=f"{mount_point}/reelswarm")
    cleo = world.add("cleo", machine="cleo", quota="1 kB")
    assert world.converge()
    unmount_volume(mount_point)
    lib.sh(f"dd if={device} of={backup_path} bs=1M status=none")
    time.sleep(5)
    if not IS_CONTROL:
        lib.sh(f"mkfs.ext4 -qF {device} && mount {device} {mount_point}")
    time.sleep(5)
    file_id = ana.share(saved=15)
    assert file_id, ana.last
    written_names = [name[-20:] for _, _, names in os.walk(mount_point) for name in names]
    world.expect(not written_names, "nothing is written to the unrelated drive", written_names)
    if not IS_CONTROL:
        unmount_volume(mount_point)
    lib.sh(f"dd if={backup_path} of={device} bs=1M conv=fsync status=none && mount {device} {mount_point}")
    if file_id in world.saved:
        ana.destroy()
        reply = cleo.fetch(file_id, timeout=10)
        world.expect(not lib.err(reply), "the saved share survives one crash", reply.get("error"))


def run_scenario(world):
    lib.sh(f"truncate -s 64M {world.dir}/device.img")
    device = subprocess.check_output(["losetup", "--find", "--show", f"{world.dir}/device.img"], text=True).strip()
    try:
        swap_drives(world, device)
    finally:
        subprocess.run(["losetup", "--detach", device])


lib.run(run_scenario, sys.argv[1], os.environ.get("RECORD_DIRECTORY"))
