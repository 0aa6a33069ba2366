"""A watch on the daemon's own data directory publishes the device's keys and the group's root key.

Steps: the founder runs `watch DATA_DIRECTORY --include-existing`, as a user does who passed one directory both to
--data-dir and to `watch`. A regular member fetches every listed file named `identity` or `root.key`.
Promises: M4 (only the root key admits admins), M16 (the data directory is private), B7, B6.
Expected: the watch is refused, or no other member obtains those files.
--control: the watch is on a separate directory.
"""

import os
import sys

import lib

IS_CONTROL = "--control" in sys.argv


def add_devices(world, *names, **options):
    """Adds one daemon for each name. Each counts as a separate machine."""
    return [world.add(name, machine=name, **options) for name in names]


def list_names(node):
    return [file["name"] for file in node.get("files")["files"]]


def write_file(path, content):
    with open(path, "wb") as file:
        file.write(content)


def fetch_file(world, node, selector, *options, timeout=15):
    """Returns the exit code, the SHA-256 digest of the output or None, and stderr."""
    output_path = f"{node.out}/output-{next(world.counter)}"
    exit_code, _, stderr = node.cli("fetch", selector, "--output", output_path, "--timeout", timeout, *options)
    return exit_code, lib.sha(output_path) if os.path.exists(output_path) else None, stderr[-300:]


def run_scenario(world):
    ana, ben, _ = add_devices(world, "ana", "ben", "cleo")
    assert world.converge()
    directory = ana.out if IS_CONTROL else ana.data
    write_file(f"{directory}/cut.bin", os.urandom(50_000))
    exit_code, _, stderr = ana.cli("watch", directory, "--quiet-period", 1, "--include-existing")
    world.say("watch exited", exit_code, repr(stderr))
    assert exit_code == 0 or not IS_CONTROL
    lib.wait(lambda: {"identity", "root.key"} <= set(list_names(ben)), 10, 0.5)
    names = list_names(ben)
    world.say("files listed on ben:", names)
    for name in ("identity", "root.key"):
        is_published = name in names and fetch_file(world, ben, name)[1] == lib.sha(f"{ana.data}/{name}")
        world.expect(not is_published, f"a regular member cannot fetch the founder's {name}")


if __name__ == "__main__":
    lib.run(run_scenario, sys.argv[1])
