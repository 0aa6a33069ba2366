"""On a volume that reports the mtime as the ctime, a watch publishes a retracted cut that a subscription has written.

Needs bindfs. Promise: L6. Expected: the watch holds the output. --control mounts a volume with real ctimes.
"""

import os
import sys

import lib
from steps import get_waiting_reason, write_file

OPTION = "" if "--control" in sys.argv else "--ctime-from-mtime"


def run_scenario(world):
    ana, ben = world.group(["ana", "ben"])
    directory, mount_point = f"{world.dir}/export", f"{world.dir}/nas"
    lib.sh(f"mkdir {directory} {mount_point} && bindfs {OPTION} {directory} {mount_point}")
    world.mounts.append(mount_point)
    assert ana.cli("watch", mount_point, "--quiet-period", "1")[0] == 0
    cy = world.add("cy")
    assert ben.cli("subscribe", directory, "--sharer", "cy")[0] == 0
    ana.stop()  # It stands for the quiet period, which is 30 s by default.
    write_file(f"{world.dir}/wrong_cut.bin")
    file_id = cy.share(source=f"{world.dir}/wrong_cut.bin", saved=0)
    assert lib.wait(lambda: os.path.exists(f"{directory}/wrong_cut.bin"), 60)
    assert cy.cli("retract", file_id)[0] == 0
    assert ana.start()
    lib.wait(lambda: get_waiting_reason(ana) or ana.ids() - {file_id}, 60)
    world.expect("subscription" in (get_waiting_reason(ana) or ""), "the watch holds the output", ana.ids())


lib.run(run_scenario, sys.argv[1])
