"""A watch shares truncated BigTIFF files, and truncated QuickTime files whose first atom is mdat, moov or free.

Steps: write the first half of each such file into a watched directory, beside a complete text file. The QuickTime
format makes the `ftyp` atom optional.
Promise: A8 (a watch waits for complete MOV and TIFF files).
Expected: no truncated file is shared.
--control: the movies start with `ftyp`, and the TIFF file is a classic one.
"""

import json
import os
import struct
import sys
import time

import lib

IS_CONTROL = "--control" in sys.argv


def add_devices(world, *names, **options):
    """Adds one daemon for each name. Each counts as a separate machine."""
    return [world.add(name, machine=name, **options) for name in names]


def run_checked(node, *arguments):
    """Runs a set-up command that must exit 0, and returns its JSON document."""
    exit_code, stdout, stderr = node.cli("--json", *arguments)
    assert exit_code == 0, f"{node.name}: {arguments} exited {exit_code}: {stderr}"
    return json.loads(stdout)


def list_names(node):
    return [file["name"] for file in node.get("files")["files"]]


def write_file(path, content):
    with open(path, "wb") as file:
        file.write(content)


def build_atom(kind, content):
    return struct.pack(">I", 8 + len(content)) + kind + content


def build_tiff(is_big):
    """Returns a 256 x 256 greyscale image whose directory follows its pixels, as libtiff writes it."""
    pixels, header_size = os.urandom(65536), 16 if is_big else 8
    tags = {256: 256, 257: 256, 258: 8, 259: 1, 262: 1, 273: header_size, 277: 1, 278: 256, 279: len(pixels)}
    if is_big:
        entries = b"".join(struct.pack("<HHQQ", tag, 4, 1, value) for tag, value in tags.items())
        return (
            b"II+\0"
            + struct.pack("<HHQ", 8, 0, 16 + len(pixels))
            + pixels
            + struct.pack("<Q", len(tags))
            + entries
            + bytes(8)
        )
    entries = b"".join(struct.pack("<HHII", tag, 4, 1, value) for tag, value in tags.items())
    return b"II*\0" + struct.pack("<I", 8 + len(pixels)) + pixels + struct.pack("<H", len(tags)) + entries + bytes(4)


def run_scenario(world):
    ana, ben, _ = add_devices(world, "ana", "ben", "cleo")
    assert world.converge()
    prefix = build_atom(b"ftyp", b"qt  \0\0\2\0qt  ") if IS_CONTROL else b""
    media, index = build_atom(b"mdat", os.urandom(200_000)), build_atom(b"moov", build_atom(b"mvhd", bytes(100)))
    contents = {
        "mdat-first.mov": prefix + media + index,
        "moov-first.mov": prefix + index + media,
        "free-first.mov": prefix + build_atom(b"free", bytes(16)) + media + index,
        "plate.tif": build_tiff(is_big=not IS_CONTROL),
    }
    run_checked(ana, "watch", ana.out, "--quiet-period", 1)
    for name, content in contents.items():
        write_file(f"{ana.out}/{name}", content[: len(content) // 2])
    write_file(f"{ana.out}/readme.txt", b"complete")
    assert lib.wait(lambda: "readme.txt" in list_names(ben), 30), "the watch did not share readme.txt"
    time.sleep(3)
    for name in contents:
        world.expect(name not in list_names(ben), f"the truncated {name} is not shared")


if __name__ == "__main__":
    lib.run(run_scenario, sys.argv[1])
