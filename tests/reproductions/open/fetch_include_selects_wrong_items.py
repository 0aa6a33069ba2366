"""`fetch --include` writes items that its glob does not match, and omits one that it matches.

Steps: three fetches from one directory. `day1?` must not match the directory `day1`. `Stra?e.mov` must match
`Straße.mov`. `なに？.mov`, whose full-width question mark is no wildcard, must not match `なにか.mov`.
Promise: F13, `--include` writes exactly the matches.
Expected: each output has exactly the files that the glob matches.
--control: equivalent patterns without `?` and `？`.
"""

import json
import os
import sys

import lib

IS_CONTROL = "--control" in sys.argv
CASES = [
    ("day1?", "day1[0-9]", ["day10/b.mov", "day11/c.mov"]),
    ("Stra?e.mov", "Stra*e.mov", ["Strafe.mov", "Straße.mov"]),
    ("なに？.mov", "なに[？].mov", ["なに？.mov"]),
]


def write_random_file(path, size_bytes):
    os.makedirs(os.path.dirname(path), exist_ok=True)
    with open(path, "wb") as file:
        file.write(os.urandom(size_bytes))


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


def list_files(root):
    return sorted(
        os.path.relpath(os.path.join(directory, name), root) for directory, _, names in os.walk(root) for name in names
    )


def run_scenario(world):
    sharer, fetcher = create_pair(world)
    for path in ["day1/a.mov", "day10/b.mov", "day11/c.mov", "Straße.mov", "Strafe.mov", "なに？.mov", "なにか.mov"]:
        write_random_file(f"{world.dir}/shoot/{path}", 1000)
    file_id = share_path(world, sharer, world.dir + "/shoot")
    for index, (trigger_pattern, control_pattern, expected) in enumerate(CASES):
        pattern, output_path = control_pattern if IS_CONTROL else trigger_pattern, f"{fetcher.out}/selection{index}"
        exit_code = fetcher.cli("fetch", file_id, "--include", pattern, "--output", output_path)[0]
        actual = list_files(output_path)
        world.expect(actual == expected, f"{pattern!r} selects {expected}", f"exit_code={exit_code}", actual)


lib.run(run_scenario, sys.argv[1])
