"""The drive loses a block that the page cache still has, in an output and in a pin.

Steps: ben fetches to an ext4 volume that also has his store, and is the replica. During the transfer, a synced block of
each file is overwritten in the image of that volume.

Promises: F1, S1. Expected: after the volume was mounted again, the output is right and `scrub` finds no damage.
--control overwrites nothing.
"""

import glob
import json
import os
import re
import subprocess
import sys
import threading

import lib
import steps

FILE_BYTES = 100_000_000
BLOCK_BYTES = 4096
BLOCK_INDEX = 300


def overwrite_block(path, image_path):
    """Returns whether the block was on the drive."""
    table = subprocess.check_output(["filefrag", "-e", f"-b{BLOCK_BYTES}", path], text=True)
    for first, last, physical, flags in re.findall(r"\d+: +(\d+)\.\. *(\d+): +(\d+)\.\.(.*)", table):
        if int(first) <= BLOCK_INDEX <= int(last) and "unwritten" not in flags:
            if "--control" not in sys.argv:
                with open(image_path, "r+b") as image:
                    image.seek((int(physical) + BLOCK_INDEX - int(first)) * BLOCK_BYTES)
                    image.write(bytes(BLOCK_BYTES))
            return True
    return False


def wait_and_overwrite(pattern, image_path):
    return lib.wait(lambda: any(overwrite_block(path, image_path) for path in glob.glob(pattern)), 60, 0.1)


def run_scenario(world):
    volume, image_path = steps.mount_ext4(world, 2000)
    os.mkdir(f"{volume}/store")
    sharer = steps.add_device(world, "ana", lan_rate_limit="5 MB/s")
    fetcher = steps.add_device(world, "ben", store_directory=f"{volume}/store")
    steps.add_device(world, "cleo", quota="1 kB")
    assert world.converge()
    source_path, output_path, replies = world.source(FILE_BYTES), f"{volume}/cut.mov", []
    file_id = sharer.post("share", path=source_path)["file_id"]
    fetch = threading.Thread(
        target=lambda: replies.append(fetcher.post("fetch", file=file_id, path=output_path, limit=150))
    )
    fetch.start()
    for pattern in (f"{volume}/.reelswarm-staging-*/content", f"{volume}/store/*.copy"):
        steps.require(wait_and_overwrite(pattern, image_path), f"no block of {pattern} was synced")
    steps.require(steps.get_completed_bytes(fetcher) < FILE_BYTES // 2, "the block may have been read already")
    fetch.join()
    steps.require(not lib.err(replies[0]), replies)
    world.expect(lib.wait(lambda: sharer.get("share", file=file_id).get("state") == "saved", 150), "the share is saved")
    fetcher.stop()
    lib.sh(f"umount {volume} && mount -o loop {image_path} {volume}")
    fetcher.start()
    world.expect(lib.sha(output_path) == lib.sha(source_path), "the drive has the right output")
    report = json.loads(fetcher.cli("--json", "scrub")[1])
    world.expect(report["checked_file_count"] == 1 and not report["damaged_files"], "the pin is intact", report)


lib.run(run_scenario, sys.argv[1])
