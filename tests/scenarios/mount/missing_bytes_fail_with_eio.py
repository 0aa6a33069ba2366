"""A read that no seeder serves could return zeros or a short file, and a killed mount could block its directory.

Steps: ben reads one file and the first frames of a sequence, and opens another file. ana, the only seeder, stops. He
reads all three without the page cache. She returns. His mount is killed and started again.
Promise: F20. Expected: what was read or read ahead is served from the cache, and anything else fails with EIO until she
is back. A mount point that is in use is refused, and no mount remains.
"""

import os
import signal
import subprocess
import sys

import lib
from mounts import get_error_name, list_mounts, mount_files, wait_for_path
from steps import create_pair, require, share_path, write_file

FRAME_BYTES, FRAME_COUNT, READ_FRAME_COUNT = 300_000, 12, 4


def read_uncached(path):
    """Returns the digest."""
    with open(path, "rb") as file:
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    return lib.sha(path)


def run_scenario(world):
    ana, ben = create_pair(world)
    # The first exceeds the 32 MiB of the cache that are in memory.
    sources = {"read.mov": 50_000_000, "unread.mov": 1_000_000}
    frame_names = [f"frames/{index:04}.dpx" for index in range(FRAME_COUNT)]
    for name, size_bytes in (sources | dict.fromkeys(frame_names, FRAME_BYTES)).items():
        write_file(f"{world.dir}/{name}", size_bytes)
    file_ids = {name: share_path(world, ana, f"{world.dir}/{name}") for name in [*sources, "frames"]}

    with mount_files(ben) as (mount_point, process):
        paths = {name: wait_for_path(mount_point, file_id, name) for name, file_id in file_ids.items()}
        paths |= {name: f"{os.path.dirname(paths['frames'])}/{name}" for name in frame_names}

        def are_intact(names):
            return all(read_uncached(paths[name]) == lib.sha(f"{world.dir}/{name}") for name in names)

        def count_frame_bytes():
            rows = ben.get("transfers")["transfers"]
            return sum(row["downloaded_bytes"] for row in rows if row["file_id"] == file_ids["frames"])

        world.expect(are_intact(["read.mov", *frame_names[:READ_FRAME_COUNT]]), "the first reads are intact")
        (sequence,) = (file for file in ben.get("files")["files"] if file["is_directory"])
        is_read_ahead = lib.wait(lambda: count_frame_bytes() >= sequence["size_bytes"], 60)
        world.expect(is_read_ahead, "the next frames are read ahead", count_frame_bytes())
        rows = ben.get("transfers")["transfers"]
        world.expect(not any(row["is_playback"] for row in rows), "no read has the rank of playback")
        ana.kill()
        world.expect(are_intact(["read.mov", *frame_names]), "a second read needs no seeder")

        with subprocess.Popen(["dd", "if=" + paths["unread.mov"], "iflag=direct", "skip=1000", "status=none"]) as dd:
            error_name = get_error_name(lambda: lib.sha(paths["unread.mov"]))
            world.expect(error_name == "EIO", "a read without a seeder fails", error_name)
        world.expect(dd.returncode == 1, "a direct read fails too", dd.returncode)
        require(ana.start(), "ana did not return")
        world.expect(lib.wait(lambda: not get_error_name(lambda: lib.sha(paths["unread.mov"])), 60), "reads resume")
        world.expect(are_intact(["unread.mov"]), "the failure has left no wrong page")

        results = [ben.cli("mount", path, limit=30) for path in (mount_point, world.dir, ben.data + "/mount")]
        world.expect([result[0] for result in results] == [2] * 3, "unusable mount points are refused", results)
        process.send_signal(signal.SIGKILL)
    with mount_files(ben, mount_point=mount_point + "/") as (_, process):
        world.expect(are_intact(["unread.mov"]), "a new mount replaces the killed one")
        descriptor = os.open(paths["read.mov"], os.O_RDONLY)
    world.expect((process.returncode, list_mounts()) == (0, []), "SIGTERM unmounts with an open file", list_mounts())
    world.expect(get_error_name(lambda: os.read(descriptor, 1)), "that file has ended")

    with mount_files(ben) as (_, process):
        lib.sh(f"umount {mount_point}")
        world.expect(process.wait(60) == 0, "`umount` ends the command")
    ben.stop()
    result = ben.cli("mount", mount_point, limit=30)
    world.expect(result[0] == 8 and not list_mounts(), "a mount needs the daemon to start", result)


if __name__ == "__main__":
    lib.run(run_scenario, sys.argv[1])
