"""When a volume inside a watched item is unmounted, the watch publishes the remainder as the latest version,
permanently.

Steps: watch exports/, where exports/day1/camera is a mount point that /etc/fstab declares (in a private mount
namespace). After day1 is saved, unmount the volume for 8 quiet periods, and mount it again.
Promise: A3 (rules never use an unmounted volume's mount point) and A10 (a new export is the next version).
Expected: after the remount, `fetch day1 --latest` contains camera/clip.bin.
--control: the volume stays mounted.
"""

import os
import sys
import time

from lib import run, sh, wait

IS_CONTROL = "--control" in sys.argv


def run_scenario(world):
    directory, volume = f"{world.dir}/exports", f"{world.dir}/volume"
    mount_point = f"{directory}/day1/camera"
    os.makedirs(mount_point)
    os.mkdir(volume)
    if os.path.exists("/etc/fstab"):
        sh(
            f"echo 'tmpfs {mount_point} tmpfs noauto 0 0' > {world.dir}/fstab && "
            f"mount --bind {world.dir}/fstab /etc/fstab"
        )
    sharer, reader, _ = world.group(["ana", "ben", "cy"])
    sh(f"mount -t tmpfs -o size=4m tmpfs {volume} && mount --bind {volume} {mount_point}")
    world.mounts += [volume, mount_point]
    sh(f"head -c 200000 /dev/urandom > {mount_point}/clip.bin && echo notes > {directory}/day1/report.txt")
    assert sharer.cli("watch", directory, "--quiet-period", "1", "--include-existing")[0] == 0
    assert wait(lambda: len(reader.ids()) == 1 and not sharer.get("shares")["shares"], 30), "day1 was not saved"
    if not IS_CONTROL:
        sh(f"umount -l {mount_point}")
        time.sleep(8)
        world.say(
            "while unmounted: error =", sharer.get("watches")["rules"][0]["error"], "version count =", len(reader.ids())
        )
        sh(f"mount --bind {volume} {mount_point}")
    previous_ids = reader.ids()
    wait(lambda: reader.ids() != previous_ids, 3 if IS_CONTROL else 35, 1)
    output_path = f"{reader.out}/latest"
    result = reader.cli("fetch", "day1", "--latest", "--output", output_path, "--timeout", "30")
    assert result[0] == 0, result
    world.expect(
        os.path.exists(f"{output_path}/camera/clip.bin"),
        "the latest version has camera/clip.bin",
        f"camera has {os.listdir(output_path + '/camera')}",
        f"error={sharer.get('watches')['rules'][0]['error']}",
    )


run(run_scenario, sys.argv[1])
