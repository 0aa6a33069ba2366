"""A watch never shares an edit that keeps the size and the mtime, so --latest delivers the uncorrected file.

Steps: export mix.bin into a watched directory. Correct a fixed-width header field as a metadata editor with a "preserve
modification time" option does: write a temporary file, copy the mtime, and rename it over the original.
Promise: A10, and docs/commands.md: a watch "shares a changed or renamed item as a new file".
Expected: `fetch mix.bin --latest` on another member returns the corrected file, or the rule reports the item.
--control: the editor does not preserve the mtime.
"""

import os
import shutil
import sys

from lib import run, sha, wait

IS_CONTROL = "--control" in sys.argv


def run_scenario(world):
    sharer, reader, _ = world.group(["ana", "ben", "cy"])
    directory, payload = f"{world.dir}/exports", os.urandom(50_000)
    path = f"{directory}/mix.bin"
    os.mkdir(directory)
    assert sharer.cli("watch", directory, "--quiet-period", "1")[0] == 0
    with open(path, "wb") as file:
        file.write(b"timecode=01:00:00:00" + payload)
    assert wait(lambda: len(reader.ids()) == 1 and not sharer.get("shares")["shares"], 30), (
        "the first export was not saved"
    )
    with open(path + ".tmp", "wb") as file:
        file.write(b"timecode=10:00:00:00" + payload)
    if not IS_CONTROL:
        shutil.copystat(path, path + ".tmp")
    os.rename(path + ".tmp", path)
    wait(lambda: len(reader.ids()) == 2, 15)
    output_path = f"{reader.out}/latest.bin"
    result = reader.cli("fetch", "mix.bin", "--latest", "--output", output_path, "--timeout", "30")
    assert result[0] == 0, result
    rule = sharer.get("watches")["rules"][0]
    world.expect(
        sha(output_path) == sha(path) or rule["error"],
        "the latest version equals the watched item",
        f"fetched {open(output_path, 'rb').read(20)}, item has {open(path, 'rb').read(20)}",
        f"error={rule['error']}",
    )


run(run_scenario, sys.argv[1])
