"""Eviction deletes a file's last copy, a cached one, before its dead holders are overdue.

Steps:
1. ana and ben pin a file, which cleo has as cache. Both of their machines are lost.
2. Another program writes into the reserve of cleo's volume.

Promise: S10. Expected: the copy stays. --control leaves out step 2.
"""

import sys

import lib


def run_scenario(world):
    ana, ben, dan = (world.add(name, machine=name) for name in ("ana", "ben", "dan"))
    cleo = world.add("cleo", machine="cleo", volume_mb=64)
    assert cleo.cli("drain")[0] == 0 and dan.cli("drain")[0] == 0
    file_id = ana.share(8 * lib.MB)
    assert file_id in world.saved and world.converge()
    assert cleo.cli("seed", file_id)[0] == 0 and cleo.cli("unseed", file_id)[0] == 0 and world.converge()
    ana.destroy()
    ben.destroy()
    if "--control" not in sys.argv:
        lib.sh(f"fallocate -l {int(cleo.free_mb()) - 4}M {cleo.out}/render")
    world.expect(not lib.wait(lambda: not cleo.has_copy(file_id), 10), "the last copy stays")


lib.run(run_scenario, sys.argv[1])
