"""A job whose volume hangs after it has all its pieces never counts as stalled, and blocks the jobs of lower priority.

Steps: the device has a sealed copy of a cut. Queue it with --priority 1 to a FUSE volume, and suspend the server of
that volume during the write. Queue another file to the local disk.
Promise: A2 ("A job that has received nothing for 5 seconds keeps waiting but lets the next job start").
--control: the server is not suspended.
"""

import os
import signal
import sys

import lib
import steps

IS_CONTROL = "--control" in sys.argv
TIMEOUT_SECONDS = int(os.environ.get("TIMEOUT_SECONDS", "20"))


def run_scenario(world):
    sharer, fetcher = world.add("ana"), world.add("ben")
    large_id = steps.share_path(world, sharer, world.source(10 * lib.MB))
    small_id = steps.share_path(world, sharer, world.source(100_000))
    steps.run_command(fetcher, "seed", large_id)
    steps.run_command(fetcher, "seed", small_id)
    backing_directory, mount_point = f"{world.dir}/server", f"{world.dir}/nas"
    os.mkdir(backing_directory)

    def list_jobs():
        return [(job["state"], job["reason"]) for job in fetcher.get("jobs")["jobs"]]

    def is_writing():
        return steps.get_completed_bytes(fetcher) > 0

    # The rate limit of the server makes the write last 2 s.
    with steps.mount_fuse(["bindfs", "-f", "--write-rate=5M", backing_directory], mount_point) as server:
        fetcher.post("jobs", file=large_id, path=f"{mount_point}/large.mov", priority=1)
        steps.require(lib.wait(is_writing, 30, 0.005), "the job did not start")
        if not IS_CONTROL:
            server.send_signal(signal.SIGSTOP)
            steps.require(not os.path.exists(f"{backing_directory}/large.mov"), "the job ended before the suspension")
        fetcher.post("jobs", file=small_id, path=f"{fetcher.out}/small.mov")
        seconds = lib.wait(lambda: list_jobs()[1][0] == "completed", TIMEOUT_SECONDS)
        world.expect(seconds, "the job to the local disk completes", seconds, list_jobs())


lib.run(run_scenario, sys.argv[1])
