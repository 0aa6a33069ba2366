"""`drain` succeeds while its unplugged store drive has the last copy of a file in its grace period.

Steps:
1. ana and ben pin a file, which ana retracts. ben's drive is unplugged, and cleo takes a pin.
2. The machines of ana and cleo are lost.
3. ben runs `drain`.

Promise: S13.
--control leaves out the retraction.
"""

import sys

import lib


def run_scenario(world):
    volume = f"{world.dir}/volume"
    lib.sh(f"mkdir {volume} {volume}_drive && mount --bind {volume}_drive {volume}")
    dan = world.add("dan", machine="dan", quota="1 kB")
    ana = world.add("ana", machine="ana")
    ben = world.add("ben", machine="ben", store_directory=volume, storage_repair_delay="2s", scrub_interval="1s")
    assert world.converge()
    file_id = ana.share()
    assert file_id in world.saved and world.converge([ana, ben, dan])
    if "--control" not in sys.argv:
        assert ana.cli("retract", file_id)[0] == 0
    cleo = world.add("cleo", machine="cleo")
    assert world.converge()
    lib.sh(f"umount -l {volume}")
    assert lib.wait(lambda: cleo.has_copy(file_id), 60) and world.converge()
    lib.wait(lambda: False, 3)
    ana.destroy()
    cleo.destroy()
    result = ben.cli("drain", "--timeout", 8)
    world.expect(result[0] != 0, "the drain waits", result)


lib.run(run_scenario, sys.argv[1])
