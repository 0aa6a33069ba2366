"""A watch ignores an item that is replaced by one of its earlier states, so --latest delivers the withdrawn cut.

Steps: export cut.bin (A) into a watched directory and keep a `cp -p` backup. Export B over it. Put the backup back with
`cp -p`.
Promise: A10, and docs/commands.md: a watch "shares a changed or renamed item as a new file" and makes it the next
version.
Expected: `fetch cut.bin --latest` on another member returns A, which is what the watched directory holds.
--control: the backup is put back with plain `cp`, which sets a new mtime.
"""

import os
import sys

from lib import run, sh, sha, wait

IS_CONTROL = "--control" in sys.argv


def run_scenario(world):
    sharer, reader, _ = world.group(["ana", "ben", "cy"])
    directory, backup_path = f"{world.dir}/exports", f"{world.dir}/backup.bin"
    os.mkdir(directory)
    path = f"{directory}/cut.bin"
    assert sharer.cli("watch", directory, "--quiet-period", "1")[0] == 0
    for count, size in ((1, 30_000), (2, 20_000)):
        with open(path, "wb") as file:
            file.write(os.urandom(size))
        if count == 1:
            sh(f"cp -p {path} {backup_path}")
        assert wait(lambda: len(reader.ids()) == count, 30), f"the watch did not share export {count}"
    previous_ids = reader.ids()
    sh(f"cp {'' if IS_CONTROL else '-p'} {backup_path} {path}")
    wait(lambda: reader.ids() != previous_ids, 15)
    output_path = f"{reader.out}/latest.bin"
    result = reader.cli("fetch", "cut.bin", "--latest", "--output", output_path, "--timeout", "30")
    assert result[0] == 0, result
    rule = sharer.get("watches")["rules"][0]
    world.expect(
        sha(output_path) == sha(path),
        "the latest version equals the watched item",
        f"fetched {os.path.getsize(output_path)} bytes, item has {os.path.getsize(path)}",
        f"error={rule['error']}",
    )


run(run_scenario, sys.argv[1])
