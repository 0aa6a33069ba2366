"""Cancelling a job whose volume does not respond blocks the whole job queue and every subscription.

Steps: queue a job whose output is on a FUSE volume (bindfs), and stop that server with SIGSTOP, like a NAS that has
become unreachable. Run `jobs cancel 1`. Then list the jobs, and share a file for a subscription on a healthy volume.
Promise: A4 (a subscription fetches each new share), A2 (a stalled job lets the next start), C8 (GET /v1/jobs replies at
once).
Expected: `jobs` replies within 15 s and the subscription delivers within 20 s. The `jobs cancel` itself may wait.
--control: `jobs cancel` is left out, and the volume is still stopped.
"""

import os
import signal
import subprocess
import sys
import time

from lib import MB, run, wait

IS_CONTROL = "--control" in sys.argv


def run_scenario(world):
    sharer, _ = world.group(["ana", "cy"])
    subscriber = world.add("ben", lan_rate_limit="100 kB/s")
    assert world.converge()
    backing_directory, mount_point = f"{world.dir}/backing", f"{world.dir}/nas"
    os.mkdir(backing_directory)
    os.mkdir(mount_point)
    server = subprocess.Popen(["bindfs", "-f", backing_directory, mount_point])
    try:
        assert wait(lambda: os.path.ismount(mount_point), 10), "bindfs did not mount"
        assert subscriber.cli("subscribe", subscriber.out, "--pattern", "daily*")[0] == 0
        file_id = sharer.share(3 * MB, saved=0)
        assert subscriber.cli("fetch", file_id, "--output", f"{mount_point}/cut.mov", "--no-wait")[0] == 0
        time.sleep(2)
        server.send_signal(signal.SIGSTOP)
        time.sleep(3)
        if not IS_CONTROL:
            subscriber.cli("jobs", "cancel", "1", limit=5)
        assert sharer.cli("share", world.source(1000), "--name", "daily.bin", "--no-wait")[0] == 0
        world.expect(
            wait(lambda: os.path.exists(f"{subscriber.out}/daily.bin"), 20), "the healthy subscription delivers"
        )
        world.expect(subscriber.cli("jobs", limit=15)[0] == 0, "`jobs` replies")
    finally:
        server.kill()
        server.wait()
        world.mounts.append(mount_point)


run(run_scenario, sys.argv[1])
