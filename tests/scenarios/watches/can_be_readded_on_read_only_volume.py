"""A watch that was removed cannot be added again while its directory is read-only.

Steps: watch a directory, and unwatch it. Mount the directory read-only, and repeat the `watch` command.
Promise: A7. --control leaves the directory writable.
"""

import os
import sys

import lib
import steps


def run_scenario(world):
    sharer, directory = world.add("ana"), f"{world.dir}/exports"
    server_directory = f"{world.dir}/server"
    os.mkdir(directory)
    os.mkdir(server_directory)
    lib.sh(f"mount --bind {server_directory} {directory}")
    world.mounts.append(directory)
    rule_id = steps.run_command(sharer, "watch", directory, "--quiet-period", 1)["rule_id"]
    steps.run_command(sharer, "unwatch", rule_id)
    if "--control" not in sys.argv:
        lib.sh(f"mount -o remount,bind,ro {directory}")
    result = sharer.cli("watch", directory, "--quiet-period", 1)
    world.expect(result[0] == 0, "the watch is added", result)
    if result[0] == 0:
        steps.write_file(f"{server_directory}/cut.bin")
        world.expect(lib.wait(sharer.ids, 60), "the export is shared", steps.describe_rule(sharer, "watches"))


lib.run(run_scenario, sys.argv[1])
