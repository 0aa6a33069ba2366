"""`fetch --mhl` of a directory that has an ASC MHL history makes the device withdraw its own output.

Steps: a directory with a history, as on an offloaded camera card, is fetched with `--mhl`. The user does not touch it.
The sharer goes offline, and a third device fetches the directory.
Promise: F9, a fetch seeds from its output; F10, only an edited, moved, deleted or unplugged output is withdrawn.
Expected: the third device gets the directory from the first fetcher.
--control: the first fetch has no `--mhl`.
"""

import json
import os
import sys
import time

import lib

IS_CONTROL = "--control" in sys.argv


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


def run_scenario(world):
    ana, ben = create_pair(world)
    cat = world.add("cat", quota="1 kB")
    write_random_file(world.dir + "/card/clip.mov", 500_000)
    result = ana.cli("fetch", share_path(world, ana, world.dir + "/card"), "--output", ana.out + "/A001", "--mhl")
    assert result[0] == 0, result
    file_id = share_path(world, ana, ana.out + "/A001")
    result = ben.cli("fetch", file_id, "--output", ben.out + "/A001", *([] if IS_CONTROL else ["--mhl"]))
    assert result[0] == 0, result
    time.sleep(25)
    ana.stop()
    result = cat.cli("fetch", file_id, "--output", cat.out + "/A001", "--timeout", 30)
    world.expect(
        result[0] == 0,
        "ben seeds his output",
        f"is_listed={ben.device_id in json.dumps(cat.get('seeders', file=file_id))}",
        result[2],
    )


lib.run(run_scenario, sys.argv[1])
