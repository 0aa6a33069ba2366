"""The read-back of an output follows its last piece, and delays it by one read of the whole output.

Steps: ben fetches a file, a directory and a part of that directory to an ext4 volume, over a slow link.

Expected: the drive is read while pieces are still missing, and once in all.
"""

import os
import sys
from concurrent.futures import ThreadPoolExecutor

import lib
import steps

CLIP_BYTES = 20_000_000


def check_fetch(world, fetcher, device_number, size_bytes, *arguments):
    start_bytes, early_bytes = steps.read_device_counters(device_number)[1], 0
    with ThreadPoolExecutor() as pool:
        fetch = pool.submit(steps.run_command, fetcher, "fetch", *arguments, timeout=120)
        while not lib.wait(fetch.done, 0.1, 0.1):
            read_bytes = steps.read_device_counters(device_number)[1] - start_bytes
            if 0 < steps.get_completed_bytes(fetcher) < size_bytes:
                early_bytes = read_bytes
        fetch.result()
    total_bytes = steps.read_device_counters(device_number)[1] - start_bytes
    world.expect(early_bytes > size_bytes / 4, "the drive is read during the transfer", arguments, early_bytes)
    world.expect(size_bytes <= total_bytes < 1.2 * size_bytes, "each byte is read once", arguments, total_bytes)


def run_scenario(world):
    sharer, fetcher = world.add("ana", lan_rate_limit="5 MB/s"), world.add("ben", quota="1 kB")
    for name in ("a1.mov", "a2.mov", "b.mov"):
        steps.write_file(f"{world.dir}/reel/{name}", CLIP_BYTES)
    file_id = steps.share_path(world, sharer, world.source(2 * CLIP_BYTES))
    directory_id = steps.share_path(world, sharer, f"{world.dir}/reel")
    volume, _ = steps.mount_ext4(world, 1000)
    for clip_count, name, arguments in [
        (2, "file", [file_id]),
        (2, "selection", [directory_id, "--include", "a*.mov"]),
        (3, "directory", [directory_id]),
    ]:
        size_bytes = clip_count * CLIP_BYTES
        check_fetch(world, fetcher, os.stat(volume).st_dev, size_bytes, *arguments, "--output", f"{volume}/{name}")


lib.run(run_scenario, sys.argv[1])
