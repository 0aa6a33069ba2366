"""A damaged copy passes the check of `remove`, so the device with the last intact copy is removed without --force.

Steps:
1. ben shares a file, which is saved on his device and on that of one other member. ben's device is switched off.
2. Another program overwrites 4 KiB of the other copy, which also changes that copy's ctime.
3. The admin removes ben without --force, and fetches the file.

Promise: M7 (`remove` exits 1 if a file would lose its last copy).
Expected: `remove` exits 1, or the file can still be fetched.
--control leaves the copy intact.
"""

import os
import sys
import time

import lib

IS_CONTROL = "--control" in sys.argv


def run_scenario(world):
    ana = world.add("ana", machine="ana")
    ben, _cleo = world.add("ben", machine="ben"), world.add("cleo", machine="cleo")
    assert world.converge()
    file_id = ben.share(size=2 * lib.MB)
    assert file_id in world.saved
    time.sleep(12)
    (holder,) = [node for node in world.holders(file_id) if node is not ben]
    ben.stop()
    if not IS_CONTROL:
        with open(f"{holder.data}/store/{file_id}.copy", "r+b") as file:
            file.seek(lib.MB)
            file.write(bytes(4096))
    result = ana.cli("remove", "ben")
    world.say("remove:", result)
    if result[0] == 1:
        return
    assert result[0] == 0
    world.say([line for line in ana.cli("doctor")[1].splitlines() if "erase" in line])
    reply = ana.fetch(file_id, timeout=15)
    world.expect(not lib.err(reply), "the saved file survives a removal without --force", reply.get("error"))


lib.run(run_scenario, sys.argv[1], os.environ.get("RECORD_DIRECTORY"))
