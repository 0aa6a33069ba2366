"""A watch shares one item repeatedly while the volume of the data directory is full.

Steps: the sharer has store_directory and the watched directory on another volume than its data directory. Another
program fills the volume of the data directory. Export one file, wait 20 s, and free the space.
Promise: A7 (a watch shares an item once) and S21 (on a full disk, writes fail without effect).
Expected: the group lists cut.bin once, and a subscriber has one output of it.
--control: the volume is not filled.
"""

import os
import subprocess
import sys
import time

from lib import run, wait

IS_CONTROL = "--control" in sys.argv


def write_file(path):
    with open(path, "wb") as file:
        file.write(os.urandom(20_000))


def run_scenario(world):
    subscriber, _ = world.group(["ben", "cy"])
    store_directory, directory = f"{world.dir}/store", f"{world.dir}/exports"
    os.mkdir(store_directory)
    os.mkdir(directory)
    sharer = world.add("ana", volume_mb=64, store_directory=store_directory)
    assert world.converge()
    assert sharer.cli("watch", directory, "--quiet-period", "1")[0] == 0
    assert subscriber.cli("subscribe", subscriber.out)[0] == 0

    def list_names():
        return [file["name"] for file in subscriber.get("files")["files"]]

    write_file(f"{directory}/first.bin")
    assert wait(list_names, 30), "the watch did not share first.bin"
    time.sleep(1)
    filler_path = f"{sharer.home}/filler"
    with open(filler_path, "wb") as filler:
        if not IS_CONTROL:
            subprocess.run(["cat", "/dev/zero"], stdout=filler, stderr=subprocess.DEVNULL)
    write_file(f"{directory}/cut.bin")
    time.sleep(20)
    os.unlink(filler_path)
    time.sleep(20)
    wait(lambda: "cut.bin" in list_names(), 70)
    exit_code = subscriber.cli("fetch", "cut.bin", "--latest", "--output", f"{world.dir}/latest", "--timeout", "20")[0]
    world.expect(
        list_names().count("cut.bin") == 1,
        "cut.bin is shared once",
        list_names(),
        sorted(os.listdir(subscriber.out)),
        f"fetch --latest exits {exit_code}",
    )


run(run_scenario, sys.argv[1])
