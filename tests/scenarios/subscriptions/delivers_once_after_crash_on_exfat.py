"""After a crash at the publication of a directory on exFAT, a subscription delivers it a second time.

Steps: subscribe a directory on exFAT. Kill the daemon as soon as the shared directory A001 appears, and restart it.
Promise: A4 (once, across power loss); after a crash, a job verifies its output (docs/commands.md, Fetching).
--job: uses `fetch --no-wait`, whose job fails with output_exists.
--control: the daemon is killed after the job has completed.
"""

import glob
import os
import subprocess
import sys
import time

import lib

IS_CONTROL = "--control" in sys.argv


def run_scenario(world):
    sharer, subscriber, _ = world.group(["ana", "ben", "cy"])
    image, volume = f"{world.dir}/exfat.img", subscriber.out
    lib.sh(f"truncate -s 400M {image} && mkfs.exfat {image} >/dev/null")
    device = subprocess.check_output(["losetup", "-f", "--show", image], text=True).strip()
    try:
        lib.sh(f"mount.exfat-fuse {device} {volume} >/dev/null")
        world.mounts.append(volume)
    finally:
        lib.sh(f"losetup -d {device}")  # Takes effect at the unmount.
    if "--job" not in sys.argv:
        assert subscriber.cli("subscribe", volume)[0] == 0

    def has_finished():
        return subscriber.get("jobs")["jobs"][-1]["state"] in ("completed", "failed")

    # The kill races with the record of the output, so the scenario has several rounds.
    for name in ("A001", "A002", "A003", "A004", "A005"):
        source = f"{world.dir}/{name}"
        os.mkdir(source)
        os.rename(world.source(200_000), f"{source}/clip.mov")
        file_id = sharer.post("share", path=source)["file_id"]
        if "--job" in sys.argv:
            assert not lib.err(subscriber.post("jobs", file=file_id, path=f"{volume}/{name}"))
        deadline = time.monotonic() + 30
        while not os.path.exists(f"{volume}/{name}/clip.mov"):
            assert time.monotonic() < deadline, subscriber.get("jobs")
        if IS_CONTROL:
            assert lib.wait(has_finished, 30)
        subscriber.kill()
        assert subscriber.start()
        assert lib.wait(has_finished, 30)
        job = subscriber.get("jobs")["jobs"][-1]
        outputs = sorted(map(os.path.basename, glob.glob(f"{volume}/{name}*")))
        assert lib.sha(f"{volume}/{name}/clip.mov") == lib.sha(f"{source}/clip.mov")
        world.expect(
            outputs == [name] and job["state"] == "completed",
            "the job completes with one output",
            outputs,
            job["state"],
            job["reason"],
        )
        if world.failures:
            return


lib.run(run_scenario, sys.argv[1])
