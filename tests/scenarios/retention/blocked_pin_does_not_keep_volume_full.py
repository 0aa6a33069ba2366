"""A volume stays full because the pin of one retracted file cannot leave, although that of another could.

Steps:
1. ana and ben pin a file of 20 MiB and then one of 12 MiB. ana retracts both. cleo joins with a quota of 15 MB.
2. Another program leaves 12 MiB free on ben's volume of 100 MiB, whose reserve is 20 MiB.

Promise: S15; docs/durability.md, Space: "For each pin that cannot leave, further ones are tried."
Expected: the smaller pin moves to cleo. --control leaves out the retractions.
"""

import sys
import time

import lib


def run_scenario(world):
    ana, ben = world.add("ana", machine="ana"), world.add("ben", machine="ben", volume_mb=100)
    world.add("dan", machine="dan", quota="1 kB")
    large_id = ana.share(20 * lib.MB)
    time.sleep(2)  # The least recently used pin is selected first.
    small_id = ana.share(12 * lib.MB)
    assert world.saved == [large_id, small_id] and world.converge()
    if "--control" not in sys.argv:
        assert all(ana.cli("retract", file_id)[0] == 0 for file_id in world.saved) and world.converge()
    world.add("cleo", machine="cleo", quota="15 MB")
    lib.sh(f"fallocate -l {int(ben.free_mb()) - 12}M {ben.out}/render")
    has_moved = lib.wait(lambda: not ben.has_copy(small_id), 45)
    world.expect(has_moved, "ben's volume has its reserve again", has_moved, ben.free_mb())


lib.run(run_scenario, sys.argv[1])
