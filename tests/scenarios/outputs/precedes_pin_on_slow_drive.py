"""A replica that also fetches writes each piece twice, so on a slow drive its output takes twice as long as it has to.

Steps: ben's store and output are on one ext4 volume. It writes 1 MB/s while he fetches a file of which he is the
replica. He deletes the output as soon as it appears.

Expected: the pin lacks pieces when the output has all of them. It is completed afterwards, and the share is saved.
"""

import os
import sys
from concurrent.futures import ThreadPoolExecutor

import lib
import steps

FILE_BYTES = 24_000_000
PIECE_BYTES = 16 << 10


def count_missing_pieces(path):
    """The first slot of a stored copy has its header."""
    with open(path, "rb") as file:
        file.seek(PIECE_BYTES)
        return sum(file.read(PIECE_BYTES) == bytes(PIECE_BYTES) for _ in range(FILE_BYTES // PIECE_BYTES))


def run_scenario(world):
    sharer = world.add("ana", lan_rate_limit="2 MB/s")
    volume, _ = steps.mount_ext4(world, 4000)

    def move_to_volume(node):
        node.data, node.out = f"{volume}/d", volume

    replica = world.add("ben", prepare=move_to_volume)
    world.add("cleo", quota="1 kB")
    file_id = sharer.share(FILE_BYTES, saved=None)
    pin_path, device_number = f"{replica.data}/store/{file_id}.copy", os.stat(volume).st_dev
    steps.require(lib.wait(lambda: steps.get_completed_bytes(replica), 60, 0.05), "the replica did not start")
    with ThreadPoolExecutor() as pool:
        fetch = pool.submit(replica.fetch, file_id, 180)
        try:
            steps.limit_device(device_number, 0, 1_000_000)
            lib.wait(lambda: steps.get_completed_bytes(replica) == FILE_BYTES or fetch.done(), 180, 0.05)
            missing_count = count_missing_pieces(pin_path)
        finally:
            steps.limit_device(device_number, 0, 0)
    world.expect(not lib.err(fetch.result()), "the fetch succeeds", fetch.result())
    world.expect(missing_count > 0, "the output precedes the pin")
    world.expect(sharer.wait_saved(file_id, 120).get("state") == "saved", "the share is saved")
    world.expect(replica.hash_copy(file_id) == sharer.hash_copy(file_id), "the pin equals the sharer's copy")


lib.run(run_scenario, sys.argv[1])
