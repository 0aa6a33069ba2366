"""An admin who joined the project while a sharer's acceptance was running got the keys of the remaining files.

Steps:
1. ben has shared many files in a project, and the admin asks for their history for dee.
2. ben accepts. Its volume is frozen while the admin adds itself to the project.

Promise: M19. Expected: the admin can read no file. If files remain, ben's new request names the admin.
"""

import subprocess
import sys
import time

import lib
from steps import mount_ext4, require, run_command

# An acceptance reshares 32 files in each write.
FILE_COUNT = 100


def count_readable(node):
    return sum("private_name" in file for file in node.get("files")["files"])


def count_requested(node):
    return sum(request["file_count"] for request in node.get("projects/status", project="heron")["requests"])


def run_scenario(world):
    ana, _ = world.group(["ana", "dee"])
    volume, _ = mount_ext4(world, 256)
    ben = world.add("ben", prepare=lambda node: setattr(node, "data", f"{volume}/d"))
    run_command(ana, "project", "create", "heron")
    run_command(ana, "project", "add", "heron", "ben")
    require(lib.wait(lambda: "ben" in str(ben.get("projects")), 60), "ben was not added")
    for _ in range(FILE_COUNT):
        require(ben.share(10, saved=0, project="heron"), ben.last)
    # A share that is still being sealed would give dee its key, and so be no part of the request.
    require(lib.wait(lambda: len(ben.ids()) == FILE_COUNT, 90), "the shares were not sealed")
    run_command(ana, "project", "add", "heron", "dee", "--request-history")
    require(lib.wait(lambda: count_requested(ben) == FILE_COUNT, 90), "the request did not reach ben")
    [request] = run_command(ben, "requests")["requests"]

    command = ben.command("requests", "accept", request["request_id"], "--yes")
    lib.sh(f"fsfreeze --freeze {volume}")
    try:
        process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        # The expectations also hold if these delays are too short for the intended order.
        time.sleep(2)
        run_command(ana, "project", "add", "heron", "ana")
        time.sleep(1)
    finally:
        lib.sh(f"fsfreeze --unfreeze {volume}")
    message = process.communicate()[0]
    require(lib.wait(lambda: "ana" in ben.get("projects")["projects"][0]["members"], 60), "ana was not added")
    remaining_count = count_requested(ben)
    require(lib.wait(lambda: count_requested(ana) == remaining_count, 60), "the grants did not reach ana")

    world.expect(count_readable(ana) == 0, "the admin has no key", count_readable(ana), message)
    recipients = [request["recipients"] for request in run_command(ben, "requests")["requests"]]
    expected = (1, [["ana", "dee"]]) if remaining_count else (0, [])
    world.expect((process.returncode, recipients) == expected, "ben reviews the remaining files", message, recipients)


lib.run(run_scenario, sys.argv[1])
