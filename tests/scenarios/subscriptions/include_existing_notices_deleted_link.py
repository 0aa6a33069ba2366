"""`subscribe --include-existing` skipped a delivered directory that had lost a link, a directory or a nested file.

Steps: subscribe, receive four directories, and unsubscribe. Delete one such item from each of three, and run
`subscribe --include-existing`.
Expected: those three are fetched again, and the fourth is not.
Promise: docs/commands.md (skips a file "whose output is still there unchanged").
"""

import glob
import os
import sys
import time

import lib
import steps

DELETED_ITEMS = {"A001": "link", "A002": "empty", "A003": "clips/clip.mov"}
INTACT_NAME = "A004"


def run_scenario(world):
    sharer, subscriber = steps.create_pair(world)
    os.mkdir(directory := f"{subscriber.out}/Incoming")
    rule_id = steps.run_command(subscriber, "subscribe", directory)["rule_id"]
    for name in *DELETED_ITEMS, INTACT_NAME:
        steps.write_file(f"{world.dir}/{name}/clips/clip.mov")
        os.symlink("clips/clip.mov", f"{world.dir}/{name}/link")
        os.mkdir(f"{world.dir}/{name}/empty")
        steps.share_path(world, sharer, f"{world.dir}/{name}")

    def wait_for_output(name):
        def are_jobs_completed():
            return {job["state"] for job in subscriber.get("jobs")["jobs"]} == {"completed"}

        steps.require(lib.wait(lambda: os.path.exists(f"{directory}/{name}"), 60), f"{name} did not arrive")
        steps.require(lib.wait(are_jobs_completed, 60), "a job did not complete")

    for name in *DELETED_ITEMS, INTACT_NAME:
        wait_for_output(name)
    steps.run_command(subscriber, "unsubscribe", rule_id)
    # The mtime of a changed directory has to leave the second of its share.
    time.sleep(2)
    for name, item in DELETED_ITEMS.items():
        (os.rmdir if item == "empty" else os.unlink)(f"{directory}/{name}/{item}")
    steps.run_command(subscriber, "subscribe", directory, "--include-existing")
    # The delivery of a later share shows that the rule has handled the existing files.
    steps.share_path(world, sharer, world.source(1000), "--name", "later.mov")
    wait_for_output("later.mov")
    for name, item in DELETED_ITEMS.items():
        world.expect(glob.glob(f"{directory}/{name}*/{item}"), f"an output has {item}", sorted(os.listdir(directory)))
    world.expect(len(glob.glob(f"{directory}/{INTACT_NAME}*")) == 1, "the intact directory has one output")


lib.run(run_scenario, sys.argv[1])
