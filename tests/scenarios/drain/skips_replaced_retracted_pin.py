"""`drain` on a machine whose store drive has died waits for a retracted file that two other machines already pin.

Steps:
1. ana and ben pin a file, which ana retracts. cleo joins.
2. ben's store drive dies. He reports the loss, and ana uploads the file to cleo.
3. ben runs `drain` to retire the machine.

Promise: S13.
Expected: the drain ends, because the file has two pins without ben.
--control leaves out the retraction.
"""

import os
import sys

import lib


def run_scenario(world):
    volume = f"{world.dir}/volume"
    lib.sh(f"mkdir {volume} && mount -t tmpfs tmpfs {volume}")
    ana, dan = world.add("ana", machine="ana"), world.add("dan", machine="dan", quota="1 kB")
    ben = world.add("ben", machine="ben", store_directory=volume, storage_repair_delay="2s", scrub_interval="1s")
    assert world.converge()
    file_id = ana.share()
    assert file_id in world.saved and world.converge([ana, ben, dan])
    if "--control" not in sys.argv:
        assert ana.cli("retract", file_id)[0] == 0
    cleo = world.add("cleo", machine="cleo")
    assert world.converge()
    lib.sh(f"umount -l {volume}")
    assert lib.wait(lambda: cleo.has_copy(file_id), 60)
    result = ben.cli("drain", "--timeout", 20)
    world.expect(result[0] == 0, "the drain ends", result)


lib.run(run_scenario, sys.argv[1], os.environ.get("RECORD_DIRECTORY"))
