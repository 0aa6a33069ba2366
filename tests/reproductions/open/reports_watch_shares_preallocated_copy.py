"""A watch shares an interrupted copy whose size was set first, and keeps that share after the copy has been resumed.

Steps: copy a WAV, a DPX and a fast-start MOV into a watched directory as an SMB client or a multi-stream copier does:
set the final size with ftruncate, then write. Close each file after a quarter of its bytes. After 10 quiet periods,
write the remainder.
Promise: A8 (a watch waits for complete WAV, DPX and MOV) and A10 (the share of an export that merely continued is
retracted).
Expected: no incomplete file is shared, or at least none is live after the complete file has been saved.
--control: the copier does not set the size first.
"""

import os
import struct
import sys
import time

from lib import run, wait

IS_CONTROL = "--control" in sys.argv
PAYLOAD_BYTES = 320 * 240 * 4


def build_files():
    payload = os.urandom(PAYLOAD_BYTES)
    wav_header = struct.pack(
        "<4sI4s4sIHHIIHH4sI",
        b"RIFF",
        36 + PAYLOAD_BYTES,
        b"WAVE",
        b"fmt ",
        16,
        1,
        2,
        48000,
        192000,
        4,
        16,
        b"data",
        PAYLOAD_BYTES,
    )
    dpx_header = bytearray(2048)
    struct.pack_into(">4sI8sI", dpx_header, 0, b"SDPX", 2048, b"V2.0", 2048 + PAYLOAD_BYTES)
    struct.pack_into(">HII", dpx_header, 770, 1, 320, 240)
    struct.pack_into(">BBBBHHI", dpx_header, 800, 50, 2, 2, 10, 1, 0, 2048)
    boxes = (
        (b"ftyp", b"qt  \0\0\0\0qt  "),
        (b"moov", struct.pack(">I4s", 108, b"mvhd") + bytes(100)),
        (b"mdat", payload),
    )
    movie = b"".join(struct.pack(">I4s", 8 + len(body), box_type) + body for box_type, body in boxes)
    return {"mix.wav": wav_header + payload, "plate.dpx": bytes(dpx_header) + payload, "cut.mov": movie}


def list_incomplete_shares(world, reader, contents):
    descriptions = []
    for share in reader.get("files")["files"]:
        output_path = f"{reader.out}/{next(world.counter)}"
        if reader.cli("fetch", share["file_id"], "--output", output_path, "--timeout", "30")[0] == 0:
            actual = open(output_path, "rb").read()
            if actual != contents[share["name"]]:
                descriptions.append(
                    f"{share['name']}: the last {len(actual) - len(actual.rstrip(bytes(1)))} "
                    f"of {len(actual)} bytes are zero"
                )
    return descriptions


def run_scenario(world):
    sharer, reader, _ = world.group(["ana", "ben", "cy"])
    directory, contents = f"{world.dir}/exports", build_files()
    os.mkdir(directory)
    assert sharer.cli("watch", directory, "--quiet-period", "1")[0] == 0
    for name, content in contents.items():
        with open(f"{directory}/{name}", "wb") as file:
            if not IS_CONTROL:
                file.truncate(len(content))
            file.write(content[: len(content) // 4])
    time.sleep(10)
    world.say("shared during the interruption:", list_incomplete_shares(world, reader, contents))
    early_ids = reader.ids()
    for name, content in contents.items():
        with open(f"{directory}/{name}", "r+b") as file:
            file.seek(len(content) // 4)
            file.write(content[len(content) // 4 :])
    assert wait(lambda: len(reader.ids() - early_ids) == len(contents), 60), "the complete files were not shared"
    assert wait(lambda: not sharer.get("shares")["shares"], 30), "the complete files were not saved"
    wait(lambda: not reader.ids() & early_ids, 10)
    incomplete_shares = list_incomplete_shares(world, reader, contents)
    world.expect(not incomplete_shares, "no incomplete file is live", incomplete_shares)


run(run_scenario, sys.argv[1])
