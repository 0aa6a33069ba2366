"""A job that writes its manifest on a hung volume blocks every other --mhl job, and cannot be cancelled.

Steps: queue `fetch --no-wait --mhl` to a FUSE volume, and suspend the server of that volume during the hashing. Queue
another --mhl job to the local disk.
Promise: A2, A13.
--control: the server is not suspended.
"""

import glob
import os
import signal
import sys

import lib
import steps

IS_CONTROL = "--control" in sys.argv
TIMEOUT_SECONDS = int(os.environ.get("TIMEOUT_SECONDS", "20"))


def run_scenario(world):
    sharer, fetcher = steps.create_pair(world)
    large_id = steps.share_path(world, sharer, world.source(4 * lib.MB))
    small_id = steps.share_path(world, sharer, world.source(100_000))
    backing_directory, mount_point = f"{world.dir}/server", f"{world.dir}/nas"
    os.mkdir(backing_directory)

    def list_jobs():
        return fetcher.get("jobs")["jobs"]

    # The rate limit of the server makes the hashing last 2 s.
    with steps.mount_fuse(["bindfs", "-f", "--read-rate=2M", backing_directory], mount_point) as server:
        fetcher.post("jobs", file=large_id, path=f"{mount_point}/large.mov", should_write_mhl=True)
        steps.require(lib.wait(lambda: list_jobs()[0]["digest"], 90, 0.005), "the output was not published")
        if not IS_CONTROL:
            server.send_signal(signal.SIGSTOP)
            steps.require(not glob.glob(f"{backing_directory}/ascmhl/*.mhl"), "the hashing ended too early")
        fetcher.post("jobs", file=small_id, path=f"{fetcher.out}/small.mov", should_write_mhl=True)
        steps.require(lib.wait(lambda: list_jobs()[1]["digest"], 60), "the second output was not published")
        seconds = lib.wait(lambda: list_jobs()[1]["state"] == "completed", TIMEOUT_SECONDS)
        states = [(job["state"], job["reason"]) for job in list_jobs()]
        cancellation = None if seconds else fetcher.cli("jobs", "cancel", 1, limit=10)
        world.expect(seconds, "the job to the local disk completes", states, cancellation)


lib.run(run_scenario, sys.argv[1])
