"""A subscription writes into a watched directory through a second mount of it, and two such devices share one file
endlessly.

Steps: on ana and on ben, one directory is also bind-mounted at a second path. Each watches the first path and
subscribes to the second. cleo shares one file.
Promise: A5 (a subscription never writes into a watched directory).
Expected: one rule of each pair is refused, or the group lists only cleo's file.
--control: the second path is a separate directory.
"""

import json
import os
import subprocess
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


def run_scenario(world):
    ana, ben, cleo = add_devices(world, "ana", "ben", "cleo")
    assert world.converge()
    for node in (ana, ben):
        alias_directory = f"{node.home}/incoming"
        os.mkdir(alias_directory)
        if not IS_CONTROL:
            subprocess.run(["mount", "--bind", node.out, alias_directory], check=True)
            world.mounts.append(alias_directory)
        run_checked(node, "watch", node.out, "--quiet-period", 1)
        world.say(node.name, "subscribe exited", node.cli("subscribe", alias_directory)[0])
    assert cleo.share(50_000) in world.saved
    file_counts = []
    for _ in range(4):
        time.sleep(3)
        file_counts.append(len(cleo.ids()))
    world.expect(file_counts[-1] == 1, "the group lists one file", "file counts at intervals of 3 s:", file_counts)


if __name__ == "__main__":
    lib.run(run_scenario, sys.argv[1])
