"""`fetch --include --mhl` ignores the share's ASC MHL history, and certifies a corrupt clip as "original".

Steps: `fetch --mhl` gives a directory a history. One byte of clips/a.mov is corrupted, and the directory is shared.
Another device fetches it with `--include 'clips/*' --mhl`.
Promise: A13, "If the share has a history and a file differs from it, the command exits 1".
Expected: the command fails, or warns that the share's history was not checked.
--control omits --include.
"""

import glob
import json
import os
import re
import sys

import lib

IS_CONTROL = "--control" in sys.argv


def share_directory(world, node, path):
    exit_code, stdout, stderr = node.cli("--json", "share", path)
    assert exit_code == 0 and world.converge(), stderr
    return json.loads(stdout)["file_id"]


def run_scenario(world):
    ana, ben, cleo = world.group(["ana", "ben", "cleo"])
    card, offload, output_path = f"{world.dir}/A001", f"{ben.out}/A001", f"{cleo.out}/A001"
    lib.sh(
        f"mkdir -p {card}/clips && head -c 200000 /dev/urandom > {card}/clips/a.mov && echo day 1 > {card}/notes.txt"
    )
    assert ben.cli("fetch", share_directory(world, ana, card), "--output", offload, "--mhl")[0] == 0
    with open(f"{offload}/clips/a.mov", "r+b") as file:
        first_byte = file.read(1)[0]
        file.seek(0)
        file.write(bytes([first_byte ^ 1]))
    options = [] if IS_CONTROL else ["--include", "clips/*"]
    result = cleo.cli("fetch", share_directory(world, ben, offload), "--output", output_path, "--mhl", *options)
    for path in sorted(glob.glob(f"{output_path}/ascmhl/*.mhl")):
        with open(path) as file:
            world.say(os.path.basename(path), re.findall(r"a\.mov</path>(.*)</hash>", file.read()))
    world.expect(result[0] in (1, 2) or "history" in result[2], "the mismatch with the history is reported", result)


lib.run(run_scenario, sys.argv[1], os.environ.get("RECORD_DIRECTORY"))
