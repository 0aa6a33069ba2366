"""A new subscription with --include-existing silently skips each file whose finished job is still in `jobs`.

Steps: subscribe, receive a cut, unsubscribe, and delete the directory. Create it again, and run
`subscribe --include-existing`.
Promise: A4 ("--include-existing adds the files that are listed now").
--control: the second subscription uses another path.
"""

import os
import shutil
import sys

import lib
import steps

IS_CONTROL = "--control" in sys.argv


def run_scenario(world):
    sharer, subscriber = steps.create_pair(world)
    directory = f"{subscriber.out}/Incoming"
    os.mkdir(directory)
    rule_id = steps.run_command(subscriber, "subscribe", directory)["rule_id"]
    steps.share_path(world, sharer, world.source(100_000), "--name", "cut.mov")

    def list_job_states():
        return [job["state"] for job in subscriber.get("jobs")["jobs"]]

    steps.require(lib.wait(lambda: list_job_states() == ["completed"], 60), "the first delivery did not complete")
    steps.run_command(subscriber, "unsubscribe", rule_id)
    shutil.rmtree(directory)
    directory += "2" if IS_CONTROL else ""
    os.mkdir(directory)
    steps.run_command(subscriber, "subscribe", directory, "--include-existing")
    # The delivery of a later share shows that the rule has handled the existing files.
    steps.share_path(world, sharer, world.source(100_000), "--name", "later.mov")
    steps.require(lib.wait(lambda: os.path.exists(f"{directory}/later.mov"), 60), "the later share did not arrive")
    steps.require(lib.wait(lambda: set(list_job_states()) == {"completed"}, 60), "a job did not complete")
    world.expect(
        os.path.exists(f"{directory}/cut.mov"),
        "the new subscription delivers the listed file",
        os.listdir(directory),
        steps.describe_rule(subscriber, "subscriptions"),
    )


lib.run(run_scenario, sys.argv[1])
