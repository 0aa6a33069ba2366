"""A job of `fetch --no-wait` fails for good if the daemon starts before the volume of its output is mounted.

Steps: queue a job to a drive while the sharer is off. Stop the daemon and unmount the drive, as in a reboot. Start
both daemons, and then mount the drive.
Promise: A1, A3 ("Queues a job that survives restarts"; "A subscription or a job also waits while another volume is
mounted there").
--control: the drive is mounted before the daemon starts. --other-volume: another drive is mounted meanwhile.
"""

import os
import sys

import lib
import steps

IS_CONTROL = "--control" in sys.argv


def run_scenario(world):
    sharer, fetcher = steps.create_pair(world)
    file_id = steps.share_path(world, sharer, world.source(100_000))
    drive, other_drive, mount_point = (f"{world.dir}/{name}" for name in ("drive", "other", "media"))
    lib.sh(f"mkdir {drive} {other_drive} {mount_point}")
    lib.sh(f"mount -t tmpfs tmpfs {drive} && mount -t tmpfs tmpfs {other_drive} && mount --bind {drive} {mount_point}")
    world.mounts += [drive, other_drive, mount_point]
    sharer.stop()
    steps.run_command(fetcher, "--offline", "fetch", file_id, "--output", f"{mount_point}/cut.mov", "--no-wait")
    fetcher.stop()
    # The namespace of each daemon is a network namespace only, so it sees these mounts.
    if not IS_CONTROL:
        lib.sh(f"umount {mount_point}")
        if "--other-volume" in sys.argv:
            lib.sh(f"mount --bind {other_drive} {mount_point}")
    steps.require(sharer.start(ready=False) and fetcher.start(), "the daemons did not start")

    def get_job():
        return fetcher.get("jobs")["jobs"][0]

    lib.wait(lambda: get_job()["reason"] or get_job()["state"] == "completed", 10)
    if not IS_CONTROL:
        if os.path.ismount(mount_point):
            lib.sh(f"umount {mount_point}")
        lib.sh(f"mount --bind {drive} {mount_point}")
    lib.wait(lambda: get_job()["state"] in ("completed", "failed"), 90)
    job = get_job()
    world.expect(job["state"] == "completed", "the job continues when its drive returns", job["state"], job["reason"])


lib.run(run_scenario, sys.argv[1])
