"""`fetch --mhl` rejects an intact card whose history lists an item that `share` leaves out, such as `.fseventsd`.

Needs ascmhl. --control has no such item.
"""

import os
import subprocess
import sys

import lib

IS_CONTROL = "--control" in sys.argv


def write_file(path, size_bytes=1000):
    os.makedirs(os.path.dirname(path), exist_ok=True)
    with open(path, "wb") as file:
        file.write(os.urandom(size_bytes))


def fetch_with_manifest(node, source, output_path, *options):
    return node.cli("fetch", node.post("share", path=source)["file_id"], "--output", output_path, "--mhl", *options)


def run_scenario(world):
    ana, card = world.add("ana"), f"{world.dir}/A001"
    write_file(f"{card}/clip.mov")
    if not IS_CONTROL:
        write_file(f"{card}/.fseventsd/fseventsd-uuid")
        write_file(f"{card}/System Volume Information/IndexerVolumeGuid")
    subprocess.run(["ascmhl", "create", card], check=True)
    result = fetch_with_manifest(ana, card, f"{ana.out}/A001")
    world.expect(result[0] == 0, "an intact card gets a generation", result)


lib.run(run_scenario, sys.argv[1])
