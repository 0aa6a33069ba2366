"""A job that has received nothing, because its only holder is off, makes another fetch exit 7 on an empty volume.

Steps: the output volume has room for one of two files. Queue the first, whose only holder is off, and wait until it
has stalled. Fetch the second in the foreground.
Promise: A2, F9 (docs/commands.md: if a job "is paused or waits", another fetch may take the space of missing pieces).
--control: the waiting job is paused first. --job: the second fetch is a job of the same priority, which fails.
"""

import os
import sys
import time

import lib
import steps

STALL_TIMEOUT_SECONDS = 5


def run_scenario(world):
    sharer, fetcher = world.add("ana", quota="30 MB"), world.add("ben", quota="1 kB")
    available_id = steps.share_path(world, sharer, world.source(20 * lib.MB))
    laptop = world.add("cy")
    unavailable_id = steps.share_path(world, laptop, world.source(20 * lib.MB))
    laptop.stop()
    lib.sh(f"mount -t tmpfs -o size=30m tmpfs {fetcher.out}")
    world.mounts.append(fetcher.out)
    steps.run_command(fetcher, "fetch", unavailable_id, "--output", f"{fetcher.out}/waiting.mov", "--no-wait")
    steps.require(lib.wait(lambda: os.listdir(fetcher.out), 20), "the first job did not start")
    time.sleep(STALL_TIMEOUT_SECONDS + 3)
    steps.require(steps.get_completed_bytes(fetcher) == 0, "the first job has received pieces")
    if "--control" in sys.argv:
        steps.run_command(fetcher, "jobs", "pause", 1)
    output_path = f"{fetcher.out}/urgent.mov"
    result = fetcher.cli("fetch", available_id, "--output", output_path, *["--no-wait"] * ("--job" in sys.argv))
    if "--job" in sys.argv:
        lib.wait(lambda: fetcher.get("jobs")["jobs"][1]["state"] in ("completed", "failed"), 90)
        result = fetcher.get("jobs")["jobs"][1]["reason"]
    world.expect(os.path.exists(output_path), "the second fetch completes", result, f"free_mb={get_free_mb(fetcher)}")


def get_free_mb(node):
    volume = os.statvfs(node.out)
    return volume.f_bavail * volume.f_frsize // lib.MB


lib.run(run_scenario, sys.argv[1])
