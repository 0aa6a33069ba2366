"""After a restore of the data directory, a subscription delivers again every file since the backup.

Steps:
1. ben has a subscription. His daemon stops, his data directory is backed up, and the daemon starts.
2. ana shares cut.bin, which the subscription delivers.
3. ben's data directory is replaced by the backup, and his daemon starts.

Promises: O8 (a restored backup needs no step), A4 (each share is fetched once).
Expected: the subscribed directory still has one file. --control restarts ben's daemon without the restore.
"""

import glob
import os
import shutil
import sys

import lib

IS_CONTROL = "--control" in sys.argv


def run_scenario(world):
    ana, ben, _cleo = [world.add(name, machine=name) for name in ("ana", "ben", "cleo")]
    assert world.converge() and not lib.err(ben.post("subscriptions", directory=ben.out))

    def list_names():
        return sorted(map(os.path.basename, glob.glob(ben.out + "/*")))

    ben.stop()
    lib.sh(f"cp -a {ben.data} {world.dir}/backup")
    assert ben.start()
    ana.share(name="cut.bin", saved=0)
    assert lib.wait(lambda: [job["state"] for job in ben.get("jobs")["jobs"]] == ["completed"], 30)
    ben.stop()
    if not IS_CONTROL:
        shutil.rmtree(ben.data)
        lib.sh(f"cp -a {world.dir}/backup {ben.data}")
    assert ben.start()
    lib.wait(lambda: len(list_names()) > 1, 12)
    world.expect(list_names() == ["cut.bin"], "the share is delivered once", list_names())


lib.run(run_scenario, sys.argv[1])
