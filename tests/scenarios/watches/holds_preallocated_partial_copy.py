"""A watch publishes an interrupted, preallocated copy of a WAV file at its second attempt.

The temporary directory must be on ext4 or XFS. --control sets the size with ftruncate instead of fallocate.
"""

import os
import struct
import sys

import lib

IS_CONTROL = "--control" in sys.argv
SIZE_BYTES = 32 * lib.MB


def run_scenario(world):
    ana = world.add("ana")
    directory = f"{world.dir}/exports"
    os.mkdir(directory)
    assert ana.cli("watch", directory, "--quiet-period", "1")[0] == 0
    header = b"RIFF" + struct.pack("<I", SIZE_BYTES - 8) + b"WAVEfmt "
    header += struct.pack("<IHHIIHH", 16, 1, 2, 48000, 192000, 4, 16) + b"data" + struct.pack("<I", SIZE_BYTES - 44)
    with open(f"{directory}/mix.wav", "wb") as file:
        if IS_CONTROL:
            file.truncate(SIZE_BYTES)
        else:
            os.posix_fallocate(file.fileno(), 0, SIZE_BYTES)
        file.write(header + os.urandom(SIZE_BYTES // 8))
    assert lib.wait(lambda: ana.ids() or ana.get("watches")["rules"][0]["error"], 60)
    world.say("first attempt:", ana.get("watches")["rules"][0]["error"])
    lib.wait(ana.ids, 15)
    world.expect(not ana.ids(), "a file of which 7/8 was never written is not shared", ana.get("files")["files"])


lib.run(run_scenario, sys.argv[1])
