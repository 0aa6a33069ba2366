"""A waiting `fetch --include` writes plaintext to the bare mount point of a drive that was ejected meanwhile.

Steps: a job with `--include` waits for its only holder. Its output is directly in a drive's root. The drive is
unmounted, and the holder answers within the next second. The drive returns, and the job completes on it.
Expected: the directory below the mount is empty.
Promise: A3 ("A job stays queued and writes nothing while the volume of its output is unmounted"), F12.
The first round does the same with a command, for which the holder may return at any later time. It exits 0 with its
output on the system disk, where the returning drive hides it.
--job: only the rounds with a job.
--control: the holder answers only after the drive has returned.
"""

import os
import subprocess
import sys
import time

import lib
import steps

IS_CONTROL = "--control" in sys.argv


def run_scenario(world):
    sharer, fetcher = steps.create_pair(world, lan_rate_limit="2 MB/s")
    image, drive = f"{world.dir}/drive.img", fetcher.out
    lib.sh(f"truncate -s 64M {image} && mkfs.ext4 -q -I 256 {image}")
    # The job's poll of its volume can come before the holder's answer.
    for index in range("--job" in sys.argv, 2 if IS_CONTROL else 4):
        is_foreground = index == 0
        source, output_path = f"{world.dir}/card{index}", f"{drive}/output{index}"
        steps.write_file(f"{source}/a.mov", 3 * lib.MB)
        file_id = steps.share_path(world, sharer, source)
        lib.sh(f"mount -o loop {image} {drive}")
        sharer.pause()
        arguments = ["fetch", file_id, "--include", "*.mov", "--output", output_path]
        command = fetcher.command(*arguments, *([] if is_foreground else ["--no-wait"]))
        process = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        steps.require(lib.wait(lambda: fetcher.get("transfers")["transfers"], 20, 0.02), "the fetch did not start")
        lib.sh(f"umount {drive}")
        time.sleep(3 if is_foreground else 0)
        if not IS_CONTROL:
            sharer.resume()
        exit_code = process.wait(60) if not IS_CONTROL else None
        time.sleep(2)
        lib.sh(f"mount -o loop {image} {drive}")
        sharer.resume()
        if not is_foreground or IS_CONTROL:
            steps.require(lib.wait(lambda path=output_path: os.path.exists(path), 90), "the fetch did not complete")
        time.sleep(3)
        is_on_drive = os.path.exists(output_path)
        lib.sh(f"umount -l {drive}")
        if os.listdir(drive):
            break
    detail = f"exit_code={exit_code} is_on_drive={is_on_drive}"
    world.expect(not os.listdir(drive), "the bare mount point stays empty", os.listdir(drive), detail)


lib.run(run_scenario, sys.argv[1])
