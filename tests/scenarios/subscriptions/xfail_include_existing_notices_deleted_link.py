"""`subscribe --include-existing` skips a delivered directory from whose root a symbolic link was deleted.

Steps: subscribe, receive the directory A001, and unsubscribe. Delete A001/link, and run `subscribe --include-existing`.
Expected: the share is fetched again, so an output has the link.
Promise: docs/commands.md (skips a file "whose output is still there unchanged").
--control deletes a regular file instead.
"""

import glob
import os
import sys
import time

import lib
import steps


def run_scenario(world):
    sharer, subscriber = steps.create_pair(world)
    directory = f"{subscriber.out}/Incoming"
    os.mkdir(directory)
    rule_id = steps.run_command(subscriber, "subscribe", directory)["rule_id"]
    steps.write_file(f"{world.dir}/A001/clip.mov")
    os.symlink("clip.mov", f"{world.dir}/A001/link")
    steps.share_path(world, sharer, f"{world.dir}/A001")

    def are_jobs_completed():
        return {job["state"] for job in subscriber.get("jobs")["jobs"]} == {"completed"}

    steps.require(lib.wait(are_jobs_completed, 60), "the first delivery did not complete")
    steps.run_command(subscriber, "unsubscribe", rule_id)
    # The mtime of the directory has to leave the second of the share.
    lib.wait(lambda: time.time() > os.stat(f"{directory}/A001").st_mtime + 2, 10)
    item_name = "clip.mov" if "--control" in sys.argv else "link"
    os.unlink(f"{directory}/A001/{item_name}")
    steps.run_command(subscriber, "subscribe", directory, "--include-existing")
    # The delivery of a later share shows that the rule has handled the existing files.
    steps.share_path(world, sharer, world.source(1000), "--name", "later.mov")
    steps.require(lib.wait(lambda: os.path.exists(f"{directory}/later.mov"), 60), "the later share did not arrive")
    steps.require(lib.wait(are_jobs_completed, 60), "a job did not complete")
    world.expect(glob.glob(f"{directory}/A001*/{item_name}"), "an output has the item", sorted(os.listdir(directory)))


lib.run(run_scenario, sys.argv[1])
