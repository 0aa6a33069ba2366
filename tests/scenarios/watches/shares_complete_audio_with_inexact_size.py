"""A watch must share a WAV or AIFF file with all of its audio, although the size in its header is a few bytes off."""

import os
import struct
import sys
from pathlib import Path

import lib
from steps import get_rule, list_names, require, run_command


def create_aiff(frame_count=4801):
    body = b"AIFFCOMM" + struct.pack(">IHIHHQ", 18, 1, frame_count, 8, 0x400E, 48000 << 48)
    body += b"SSND" + struct.pack(">III", frame_count + 8, 0, 0) + os.urandom(frame_count) + bytes(1)
    return b"FORM" + struct.pack(">I", len(body)) + body


def create_wav(size_error=0):
    body = b"WAVEfmt " + struct.pack("<IHHIIHH", 16, 1, 1, 48000, 96000, 2, 16)
    body += b"data" + struct.pack("<I", 9600) + os.urandom(9600)
    return b"RIFF" + struct.pack("<I", len(body) + size_error) + body


def run_scenario(world):
    ana, directory = world.add("ana"), Path(world.dir, "exports")
    directory.mkdir()
    run_command(ana, "watch", directory, "--quiet-period", "1")
    contents = {
        "control.aif": create_aiff(),
        "no_pad_byte.aif": create_aiff()[:-1],
        "padded.aif": create_aiff() + bytes(10),
        "control.wav": create_wav(),
        "counts_its_header.wav": create_wav(8),  # As in a sample from Sound Grinder Pro.
        "padded.wav": create_wav() + bytes(84),  # To a multiple of 512 bytes.
    }
    for name, content in contents.items():
        (directory / name).write_bytes(content)
    require(lib.wait(lambda: {"control.aif", "control.wav"} <= set(list_names(ana)), 30), "the controls are not shared")
    are_shared = lib.wait(lambda: list_names(ana) == sorted(contents), 15)
    world.expect(are_shared, "every file is shared", list_names(ana), get_rule(ana)["error"])


lib.run(run_scenario, sys.argv[1])
