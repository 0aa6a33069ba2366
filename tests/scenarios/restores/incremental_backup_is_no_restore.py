"""An incremental backup that preserves access times counts as a restore, so two of three devices never become ready.

Steps:
1. ana, ben and cleo have a saved cut. cleo's laptop is switched off.
2. While ben's daemon runs, `tar --atime-preserve --newer-mtime` reads the files that have changed since the join.
   It changes no content and no mtime, and does not open the identity file.
3. The daemons of ana and ben stop and start again, and ana fetches the cut.

Promises: L3, L4, F4. Expected: two of three devices are a quorum, so the fetch succeeds.
--control omits `--atime-preserve`.
"""

import os
import sys
import time

import lib
from steps import add_device, fetch_file, require, share_file


def run_scenario(world):
    ana, ben, cleo = (add_device(world, name) for name in ("ana", "ben", "cleo"))
    file_id, expected_digest = share_file(world, ben, "cut.mov")
    require(world.converge(), "no convergence after the share")
    cleo.stop()
    time.sleep(5)
    identity_status = os.stat(f"{ben.data}/identity")
    option = "" if "--control" in sys.argv else "--atime-preserve"
    lib.sh(f"tar {option} --newer-mtime=@{identity_status.st_mtime + 0.01} -cf {ben.home}/backup.tar -C {ben.data} .")
    require(os.stat(f"{ben.data}/identity").st_ctime_ns == identity_status.st_ctime_ns, "tar changed the identity file")
    ben.stop()
    ana.stop()
    require(ana.start(ready=False) and ben.start(ready=False), "a daemon did not start")
    lib.wait(lambda: ana.state() == "ready", 45)
    exit_code, digest, stderr = fetch_file(world, ana, file_id, timeout=10)
    world.expect(digest == expected_digest, "ana fetches the cut", ana.state(), f"exit {exit_code}", repr(stderr))


lib.run(run_scenario, sys.argv[1])
