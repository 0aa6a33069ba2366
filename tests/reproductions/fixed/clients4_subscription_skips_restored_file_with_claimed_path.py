"""A subscription never delivers a restored file if another job had its output path at the time of the restoration.

Steps: a subscriber is downloading cut.mov. A stolen device of the sharer retracts it, and shares another cut.mov, whose
job gets the same path. The subscriber pauses that job. The admin runs `remove --device --force --undo cut.mov`, and the
subscriber cancels the job of the voided share.
Expected: the subscription delivers the file that is listed again.
Promise: A4, M13.
--control: the thief's share has another name. --running: the second job is not paused.
"""

import glob
import os
import sys
import time

import lib
import steps

IS_CONTROL = "--control" in sys.argv


def run_scenario(world):
    admin, sharer = world.add("ana"), world.add("ben")
    stolen = world.add("laptop", device_of=sharer)
    subscriber = world.add("cy", quota="1 kB", lan_rate_limit="200 kB/s")
    steps.require(world.converge(), "the daemons did not converge")
    steps.run_command(subscriber, "subscribe", subscriber.out)

    def list_jobs():
        return [(job["state"], os.path.basename(job["path"]), job["reason"]) for job in subscriber.get("jobs")["jobs"]]

    def wait_for_states(*expected):
        steps.require(lib.wait(lambda: tuple(job[0] for job in list_jobs()) == expected, 30), f"jobs: {list_jobs()}")

    file_id, digest = steps.share_file(world, sharer, "cut.mov", size_bytes=3 * lib.MB)
    wait_for_states("running")
    steps.run_command(stolen, "retract", file_id)
    wait_for_states("failed")
    steps.share_file(world, stolen, "other.mov" if IS_CONTROL else "cut.mov", size_bytes=3 * lib.MB)
    wait_for_states("failed", "running")
    if "--running" not in sys.argv:
        steps.run_command(subscriber, "jobs", "pause", 2)
    stolen.stop()
    steps.run_command(admin, "remove", "--device", stolen.device_id, "--force", "--undo-since", "1h")
    steps.require(lib.wait(lambda: subscriber.ids() == {file_id}, 60), "the removal did not restore the file")
    time.sleep(3)
    steps.run_command(subscriber, "jobs", "cancel", 2)
    if lib.wait(lambda: list_jobs()[0][0] != "failed" or len(list_jobs()) > 2, 70):
        lib.wait(lambda: glob.glob(f"{subscriber.out}/*"), 90)
    world.expect(
        digest in map(lib.sha, glob.glob(f"{subscriber.out}/*")),
        "the subscription delivers the restored file",
        list_jobs(),
        steps.describe_rule(subscriber, "subscriptions"),
    )


lib.run(run_scenario, sys.argv[1])
