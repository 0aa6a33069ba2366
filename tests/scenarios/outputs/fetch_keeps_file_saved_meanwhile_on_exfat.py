"""On exFAT, a fetch overwrites a file that another program has saved at its output path, and exits 0.

Steps: cleo fetches to an exFAT volume (exfat-fuse). strace delays her daemon's rename(2) by 2 s, like a slow drive. In
that time, another program saves and syncs its own file at the output path.
Promise (B19, F2): a fetch never overwrites a file, even one that appears during the fetch.
Expected: the other program's content survives. With --control, the output is on the default temporary volume.
With --rename, the program renames its file onto the path instead.
Needs exfatprogs, exfat-fuse, strace and a loop device.
"""

import os
import subprocess
import sys
import time

import lib
from steps import add_device, require, share_file

IS_CONTROL = "--control" in sys.argv
USER_CONTENT = b"the editor's own export" * 1000


def mount_exfat(world):
    image_path, mount_point = world.dir + "/exfat.img", world.dir + "/exfat"
    lib.sh(f"mkdir {mount_point} && truncate -s 64M {image_path} && mkfs.exfat {image_path} >/dev/null")
    loop_device = subprocess.check_output(["losetup", "--find", "--show", image_path], text=True).strip()
    try:
        lib.sh(f"mount.exfat-fuse {loop_device} {mount_point} >/dev/null")
        world.mounts.append(mount_point)
    finally:
        lib.sh(f"losetup --detach {loop_device}")  # Takes effect at the unmount.
    return mount_point


def run_scenario(world):
    _, ben, cleo = (add_device(world, name) for name in ("ana", "ben", "cleo"))
    file_id, fetched_digest = share_file(world, ben, "cut.mov")
    output_path = (cleo.out if IS_CONTROL else mount_exfat(world)) + "/cut.mov"
    tracer = subprocess.Popen(
        [
            "strace",
            "-f",
            "-p",
            str(cleo.proc.pid),
            "-o",
            "/dev/null",
            "-e",
            "trace=?rename,?renameat",
            "-e",
            "inject=?rename,?renameat:delay_enter=2000000",
        ],
        stderr=subprocess.PIPE,
        text=True,
    )
    try:
        require("attached" in tracer.stderr.readline(), "strace did not attach")
        fetch = subprocess.Popen(
            cleo.command("fetch", file_id, "--output", output_path, "--timeout", 60), stdout=subprocess.DEVNULL
        )
        require(lib.wait(lambda: os.path.exists(output_path), 60, 0.01), "the output path did not appear")
        time.sleep(0.3)
        saved_path = output_path + ".saved" * ("--rename" in sys.argv)
        with open(saved_path, "wb") as output:
            output.write(USER_CONTENT)
            output.flush()
            os.fsync(output.fileno())
        os.rename(saved_path, output_path)
        user_digest = lib.sha(output_path)
        require(user_digest != fetched_digest, "the rename finished before the read-back")
        exit_code = fetch.wait(90)
    finally:
        tracer.terminate()
        tracer.wait()
    world.expect(
        lib.sha(output_path) == user_digest,
        "the other program's synced file survives",
        f"exit {exit_code}",
        f"path has the fetched content: {lib.sha(output_path) == fetched_digest}",
    )


if __name__ == "__main__":
    lib.run(run_scenario, sys.argv[1])
