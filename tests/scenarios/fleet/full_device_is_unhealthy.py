"""`devices` called a full device `healthy` if the volume of its piece store had free space.

Steps:
1. A storage device and a workstation have quotas of 1 MB, and another storage device has none.
2. ben's store is on a large volume, and its data directory on a small one.

Promise: O16. Expected: the first storage device and ben are unhealthy. A workstation's quota is its user's choice.
"""

import os
import sys

import lib
from steps import run_command


def run_scenario(world):
    ana = world.add("ana", quota="1 MB")
    world.add("full", storage_role="storage", quota="1 MB")
    world.add("nas", storage_role="storage")
    os.mkdir(f"{world.dir}/store")
    ben = world.add("ben", volume_mb=30, store_directory=f"{world.dir}/store")

    def list_problems():
        return {it["member"]: it["problems"] for it in run_command(ana, "devices", "--unhealthy")["devices"]}

    expected = {
        "ben": ["less than 1 GB is free for its data directory"],
        "full": ["has room for less than 1 GB of further copies"],
    }
    world.expect(lib.wait(lambda: list_problems() == expected, 20), "the full devices are unhealthy", list_problems())
    report = ben.cli("doctor")[1]
    world.expect(f'the jobs in "{ben.data}"' in report, "ben's doctor names the directory", report)


lib.run(run_scenario, sys.argv[1])
