"""An idle daemon reads the drive of its store every minute, so that drive never spins down.

Steps: ana keeps one pin on a volume of its own, and nothing is shared or fetched for over a minute.
Then ben, the other holder, runs `drain`, which needs her to confirm that pin.

Expected: no request reaches the drive while she is idle, and she reads it before she answers.
"""

import os
import sys
import time

import lib
import steps

OBSERVATION_SECONDS = 75


def run_scenario(world):
    volume, _ = steps.mount_ext4(world, 200)
    os.mkdir(f"{volume}/store")
    ana = steps.add_device(world, "ana", store_directory=f"{volume}/store")
    ben = steps.add_device(world, "ben")
    steps.add_device(world, "cleo", quota="1 kB")
    assert world.converge()
    steps.share_file(world, ana, "cut.mov", size_bytes=2_000_000)
    # The daemon closes the copy after 20 s without an upload.
    time.sleep(25)
    lib.sh(f"sync -f {volume}")
    time.sleep(6)
    device_number = os.stat(volume).st_dev
    start_counters = steps.read_device_counters(device_number)
    time.sleep(OBSERVATION_SECONDS)
    idle_counters = steps.read_device_counters(device_number)
    world.expect(idle_counters == start_counters, "an idle daemon leaves its drive idle", start_counters, idle_counters)
    steps.add_device(world, "dan")
    steps.run_command(ben, "drain")
    world.expect(steps.read_device_counters(device_number)[0] > idle_counters[0], "a confirmation reads the drive")


lib.run(run_scenario, sys.argv[1])
