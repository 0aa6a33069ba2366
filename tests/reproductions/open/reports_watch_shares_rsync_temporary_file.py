"""A watch shares a directory that contains the temporary file of an interrupted rsync, and never retracts that share.

Steps: copy a camera card into a watched directory with rsync's naming: write .C002.R3D.a8Xk2Q, then rename it to
C002.R3D. Stop for 8 quiet periods in the middle of that file, with no local descriptor open (a stalled rsync on another
machine), then finish the copy.
Promise: A9 (temporary items are skipped) and A10 (the share of an export that merely continued is retracted).
Expected: once the complete directory is saved, no live share lacks C002.R3D.
--control: the temporary name is C002.R3D.partial.
"""

import json
import os
import sys
import time

from lib import run, wait

IS_CONTROL = "--control" in sys.argv


def append_bytes(path, size_bytes):
    with open(path, "ab") as file:
        file.write(os.urandom(size_bytes))


def run_scenario(world):
    sharer, reader, _ = world.group(["ana", "ben", "cy"])
    card_directory = f"{world.dir}/exports/A001"
    os.mkdir(f"{world.dir}/exports")
    assert sharer.cli("watch", f"{world.dir}/exports", "--quiet-period", "1")[0] == 0
    os.mkdir(card_directory)
    temporary_path = f"{card_directory}/{'C002.R3D.partial' if IS_CONTROL else '.C002.R3D.a8Xk2Q'}"
    append_bytes(temporary_path, 30_000)
    append_bytes(f"{card_directory}/C001.R3D", 90_000)
    time.sleep(8)
    early_ids = reader.ids()
    append_bytes(temporary_path, 60_000)
    os.rename(temporary_path, f"{card_directory}/C002.R3D")
    assert wait(lambda: reader.ids() - early_ids and not sharer.get("shares")["shares"], 40), (
        "the complete directory was not saved"
    )
    wait(lambda: not reader.ids() & early_ids, 10)
    listings = [
        [entry["path"] for entry in json.loads(reader.cli("--json", "contents", file_id)[1])["entries"]]
        for file_id in reader.ids()
    ]
    world.expect(all("C002.R3D" in paths for paths in listings), "every live share has C002.R3D", listings)


run(run_scenario, sys.argv[1])
