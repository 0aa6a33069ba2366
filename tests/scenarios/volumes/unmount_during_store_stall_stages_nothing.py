"""A fetch writes plaintext to the bare mount point of a drive that is ejected while its staging record is written.

Steps: the volume of the store is frozen, so a fetch blocks between the check of its drive and the creation of its
staging. The drive is unmounted, and the store is thawed. The first round has a command, and the second a job.
Expected: the directory below the mount stays empty. The command exits 1, and the job completes on the returned drive.
Promise: A3 ("A job stays queued and writes nothing while the volume of its output is unmounted"), F12.
--control: the drive stays mounted.
"""

import os
import subprocess
import sys
import time

import lib
import steps

IS_CONTROL = "--control" in sys.argv


def run_scenario(world):
    store_volume, store_image, drive_image = (f"{world.dir}/{name}" for name in ("store", "store.img", "drive.img"))
    for image in (store_image, drive_image):
        lib.sh(f"truncate -s 64M {image} && mkfs.ext4 -q -I 256 {image}")
    lib.sh(f"mkdir {store_volume} && mount -o loop {store_image} {store_volume} && mkdir {store_volume}/store")
    sharer, fetcher = steps.create_pair(world, store_directory=f"{store_volume}/store")
    drive = fetcher.out
    for name, options in (("command", []), ("job", ["--no-wait"])):
        source, output_path = f"{world.dir}/{name}.mov", f"{drive}/{name}.mov"
        steps.write_file(source, lib.MB)
        file_id = steps.share_path(world, sharer, source)
        lib.sh(f"mount -o loop {drive_image} {drive}")
        lib.sh(f"fsfreeze --freeze {store_volume}")
        try:
            command = fetcher.command("fetch", file_id, "--output", output_path, *options)
            process = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
            time.sleep(3)
            steps.require(not os.path.exists(output_path), "the fetch did not wait for the store")
            if not IS_CONTROL:
                lib.sh(f"umount {drive}")
        finally:
            lib.sh(f"fsfreeze --unfreeze {store_volume}")
        exit_code = process.wait(60)
        world.expect(exit_code == (0 if options or IS_CONTROL else 1), f"the exit code of the {name}", exit_code)
        if not IS_CONTROL:
            time.sleep(2)
            names = os.listdir(drive)
            world.expect(not names, f"the {name} leaves the bare mount point empty", names)
            lib.sh(f"mount -o loop {drive_image} {drive}")
        if options or IS_CONTROL:
            is_complete = lib.wait(lambda path=output_path: os.path.exists(path), 90)
            world.expect(is_complete and lib.sha(output_path) == lib.sha(source), f"the {name} completes on the drive")
        lib.sh(f"umount -l {drive}")


lib.run(run_scenario, sys.argv[1])
