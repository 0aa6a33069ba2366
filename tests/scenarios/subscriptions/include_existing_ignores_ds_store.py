"""`subscribe --include-existing` fetches a delivered directory again if the Finder has written a .DS_Store into it.

Steps: subscribe, receive the directory A001, and unsubscribe. Create A001/.DS_Store, and run
`subscribe --include-existing`.
Expected: the directory has one output of the share.
Promise: A4, and docs/commands.md (skips a file "whose output is still there unchanged").
--control creates no .DS_Store.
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
    steps.share_path(world, sharer, f"{world.dir}/A001")

    def are_jobs_completed():
        return {job["state"] for job in subscriber.get("jobs")["jobs"]} == {"completed"}

    steps.require(lib.wait(are_jobs_completed, 60), "the first delivery did not complete")
    steps.run_command(subscriber, "unsubscribe", rule_id)
    if "--control" not in sys.argv:
        # The mtime of the directory has to leave the second of the share.
        lib.wait(lambda: time.time() > os.stat(f"{directory}/A001").st_mtime + 2, 10)
        steps.write_file(f"{directory}/A001/.DS_Store")
    steps.run_command(subscriber, "subscribe", directory, "--include-existing")
    # The delivery of a later share shows that the rule has handled the existing files.
    steps.share_path(world, sharer, world.source(1000), "--name", "later.mov")
    steps.require(lib.wait(lambda: os.path.exists(f"{directory}/later.mov"), 60), "the later share did not arrive")
    steps.require(lib.wait(are_jobs_completed, 60), "a job did not complete")
    world.expect(len(glob.glob(f"{directory}/A001*")) == 1, "the share has one output", sorted(os.listdir(directory)))


lib.run(run_scenario, sys.argv[1])
