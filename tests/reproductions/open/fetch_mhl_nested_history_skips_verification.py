"""`--mhl` accepts a corrupt file if its directory has gained a nested history that does not list it.

Steps: `fetch --mhl` of a directory records `clips/a.mov` in the root history. `fetch --mhl` of a single file into
`clips/` creates `clips/ascmhl`, which lists only that file. One byte of `clips/a.mov` is then corrupted, the directory
is shared, and another device fetches it with `--mhl`.
Promise: A13, "If the share has a history and a file differs from it, the command exits 1".
Expected: exit code 1.
--control: no single file is fetched into `clips/`.
"""

import glob
import json
import os
import re
import sys

import lib

IS_CONTROL = "--control" in sys.argv


def write_random_file(path, size_bytes):
    os.makedirs(os.path.dirname(path), exist_ok=True)
    with open(path, "wb") as file:
        file.write(os.urandom(size_bytes))


def read_file(path):
    with open(path, "rb") as file:
        return file.read()


def share_path(world, node, path, *options):
    """Returns the file ID once sealing has ended and every running daemon has the entry."""
    exit_code, stdout, stderr = node.cli("--json", "share", path, "--no-wait", *options)
    assert exit_code == 0, (stdout, stderr)
    file_id = json.loads(stdout)["file_id"]
    assert lib.wait(lambda: node.has_copy(file_id), 60), "sealing did not end"
    assert world.converge(), "the daemons did not converge"
    return file_id


def create_pair(world, **fetcher_settings):
    """Returns a sharer and a fetcher. The quota keeps replicas off the fetcher, so that each fetch downloads."""
    sharer, fetcher = world.add("ana"), world.add("ben", quota="1 kB", **fetcher_settings)
    assert world.converge(), "the daemons did not converge"
    return sharer, fetcher


def run_scenario(world):
    sharer, fetcher = create_pair(world)
    write_random_file(world.dir + "/day1/clips/a.mov", 200_000)
    directory = fetcher.out + "/day1"
    result = fetcher.cli("fetch", share_path(world, sharer, world.dir + "/day1"), "--output", directory, "--mhl")
    assert result[0] == 0, result
    if not IS_CONTROL:
        pickup_id = share_path(world, sharer, world.source(50_000))
        result = fetcher.cli("fetch", pickup_id, "--output", directory + "/clips/pickup.mov", "--mhl")
        assert result[0] == 0, result
    with open(directory + "/clips/a.mov", "r+b") as file:
        first_byte = file.read(1)[0]
        file.seek(0)
        file.write(bytes([first_byte ^ 1]))
    result = sharer.cli("fetch", share_path(world, sharer, directory), "--output", sharer.out + "/day1", "--mhl")
    for path in sorted(glob.glob(sharer.out + "/day1/**/*.mhl", recursive=True)):
        world.say(os.path.relpath(path, sharer.out), re.findall(r"a\.mov</path>(.*)</hash>", read_file(path).decode()))
    world.expect(result[0] == 1, "`--mhl` exits 1 for a file that differs from the root history", result)


lib.run(run_scenario, sys.argv[1])
