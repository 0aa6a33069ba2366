"""After a move to a new disk or computer, a queued job fails, and `jobs resume` cannot revive it.

Steps:
1. ben queues a fetch into his home directory while the only seeder is off.
2. His home directory, with the data directory, is copied to a new volume at the same path. The seeder returns.

Promises: O8, A1. Expected: the job completes, as at 62e5c46. --control keeps the volume.
"""

import os
import sys

import lib


def run_scenario(world):
    ana = world.add("ana")
    ben = world.add("ben", volume_mb=64, quota="1 kB")
    file_id = ana.share(saved=0)
    assert lib.wait(lambda: file_id in ben.ids(), 30)
    ana.stop()
    assert ben.cli("--offline", "fetch", file_id, "--output", ben.out + "/cut.mov", "--no-wait")[0] == 0
    ben.stop()
    if "--control" not in sys.argv:
        lib.sh(f"cp -a {ben.home} {world.dir}/backup && umount {ben.home}")
        lib.sh(f"mount -t tmpfs -o size=64m tmpfs {ben.home} && cp -a {world.dir}/backup/. {ben.home}")
    assert ana.start(ready=False) and ben.start()
    assert lib.wait(lambda: ben.get("jobs")["jobs"][0]["state"] in ("completed", "failed"), 60)
    ben.cli("jobs", "resume", 1)
    has_output = lib.wait(lambda: os.path.exists(ben.out + "/cut.mov"), 15)
    world.expect(has_output, "the job completes", ben.cli("jobs")[1])


lib.run(run_scenario, sys.argv[1], os.environ.get("RECORD_DIRECTORY"))
