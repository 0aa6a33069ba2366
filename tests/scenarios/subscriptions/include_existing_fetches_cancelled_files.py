"""`subscribe --include-existing` silently skips each file whose job of an earlier, removed rule was cancelled.

Steps: subscribe without a filter by mistake. Unsubscribe, and cancel the queued job. Subscribe again with the intended
tag and `--include-existing`.
Promise: A4 ("--include-existing adds the files that are listed now").
--control: the second subscription uses another directory.
"""

import os
import sys

import lib
import steps


def run_scenario(world):
    sharer, subscriber = steps.create_pair(world)
    steps.share_path(world, sharer, world.source(100_000), "--name", "cut.mov", "--tag", "cuts")
    sharer.stop()
    directory = subscriber.out
    rule_id = steps.run_command(subscriber, "subscribe", directory, "--include-existing")["rule_id"]

    def list_job_states():
        return [job["state"] for job in subscriber.get("jobs")["jobs"]]

    steps.require(lib.wait(list_job_states, 60), "the first rule queued no job")
    steps.run_command(subscriber, "unsubscribe", rule_id)
    steps.run_command(subscriber, "jobs", "cancel", 1)
    steps.require(sharer.start() and world.converge(), "the sharer did not return")
    if "--control" in sys.argv:
        directory += "/other"
        os.mkdir(directory)
    steps.run_command(subscriber, "subscribe", directory, "--tag", "cuts", "--include-existing")
    # The delivery of a later share shows that the rule has handled the existing files.
    steps.share_path(world, sharer, world.source(100_000), "--name", "later.mov", "--tag", "cuts")
    steps.require(lib.wait(lambda: os.path.exists(f"{directory}/later.mov"), 60), "the later share did not arrive")
    steps.require(lib.wait(lambda: set(list_job_states()) <= {"completed", "cancelled"}, 60), "a job did not end")
    world.expect(
        os.path.exists(f"{directory}/cut.mov"),
        "the new subscription delivers the listed file",
        os.listdir(directory),
        steps.describe_rule(subscriber, "subscriptions"),
    )


lib.run(run_scenario, sys.argv[1])
