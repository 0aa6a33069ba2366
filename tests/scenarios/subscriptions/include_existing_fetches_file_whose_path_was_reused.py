"""`subscribe --include-existing` silently skips a listed file if another file is at the path of its earlier delivery.

Steps: subscribe, receive cut.mov, unsubscribe, and delete the output. Save another cut.mov in the directory, and run
`subscribe --include-existing`.
Promise: A4. --control gives the other file another name. --same-size gives it the size of the share.
"""

import glob
import os
import sys

import lib
import steps


def run_scenario(world):
    sharer, subscriber = steps.create_pair(world)
    directory, source_path = f"{subscriber.out}/Incoming", world.source(100_000)
    os.mkdir(directory)
    rule_id = steps.run_command(subscriber, "subscribe", directory)["rule_id"]
    steps.share_path(world, sharer, source_path, "--name", "cut.mov")

    def list_job_states():
        return [job["state"] for job in subscriber.get("jobs")["jobs"]]

    steps.require(lib.wait(lambda: list_job_states() == ["completed"], 60), "the first delivery did not complete")
    steps.run_command(subscriber, "unsubscribe", rule_id)
    os.unlink(f"{directory}/cut.mov")
    other_path = f"{directory}/{'other' if '--control' in sys.argv else 'cut'}.mov"
    steps.write_file(other_path, 100_000 if "--same-size" in sys.argv else 1000)
    steps.run_command(subscriber, "subscribe", directory, "--include-existing")
    # The delivery of a later share shows that the rule has handled the existing files.
    steps.share_path(world, sharer, world.source(100_000), "--name", "later.mov")
    steps.require(lib.wait(lambda: os.path.exists(f"{directory}/later.mov"), 60), "the later share did not arrive")
    steps.require(lib.wait(lambda: set(list_job_states()) == {"completed"}, 60), "a job did not complete")
    world.expect(
        lib.sha(source_path) in map(lib.sha, glob.glob(f"{directory}/*")),
        "the new subscription delivers the listed file",
        os.listdir(directory),
    )


lib.run(run_scenario, sys.argv[1])
