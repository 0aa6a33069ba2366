"""A watch shares a half-written preallocated WAV file, and a frame sequence with a gap.

Steps: (1) set a WAV file to its final size and write only its first half, as an interrupted preallocating copy leaves
it. The second half is a hole. (2) Write frames 1-4, 7 and 8 of shot_NNNN_beauty.png into a subdirectory.
Promise: A8 (a watch waits for a complete WAV file) and A7 (it never shares an item with a frame gap).
Expected: neither item is shared, while a complete WAV file is.
--control: the WAV file is not preallocated, and the frames are named shot_beauty_NNNN.png.
"""

import io
import os
import struct
import sys
import time
import wave
import zlib

from lib import run, wait

IS_CONTROL = "--control" in sys.argv


def build_png():
    chunks = [
        (b"IHDR", struct.pack(">IIBBBBB", 1, 1, 8, 0, 0, 0, 0)),
        (b"IDAT", zlib.compress(b"\0\1")),
        (b"IEND", b""),
    ]
    return b"\x89PNG\r\n\x1a\n" + b"".join(
        struct.pack(">I", len(data)) + kind + data + struct.pack(">I", zlib.crc32(kind + data)) for kind, data in chunks
    )


def build_wav():
    buffer = io.BytesIO()
    with wave.open(buffer, "wb") as writer:
        writer.setparams((2, 2, 48000, 0, "NONE", ""))
        writer.writeframes(os.urandom(960_000))
    return buffer.getvalue()


def run_scenario(world):
    sharer, reader, _ = world.group(["ana", "ben", "cy"])
    directory, content = f"{world.dir}/exports", build_wav()
    os.makedirs(f"{directory}/shot")
    for number in (1, 2, 3, 4, 7, 8):
        name = f"shot_beauty_{number:04}.png" if IS_CONTROL else f"shot_{number:04}_beauty.png"
        with open(f"{directory}/shot/{name}", "wb") as file:
            file.write(build_png())
    with open(f"{directory}/unfinished.wav", "wb") as file:
        if not IS_CONTROL:
            file.truncate(len(content))
        file.write(content[: len(content) // 2])
    with open(f"{directory}/complete.wav", "wb") as file:
        file.write(content)
    assert sharer.cli("watch", directory, "--quiet-period", "1", "--include-existing")[0] == 0

    def list_names():
        return [file["name"] for file in reader.get("files")["files"]]

    assert wait(lambda: "complete.wav" in list_names(), 30), "the watch did not share complete.wav"
    time.sleep(7)
    world.expect("unfinished.wav" not in list_names(), "the half-written WAV file is not shared")
    world.expect("shot" not in list_names(), "the sequence with a gap is not shared")


run(run_scenario, sys.argv[1])
