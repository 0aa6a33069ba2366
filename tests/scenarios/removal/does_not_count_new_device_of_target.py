"""A removal that catches up while it runs counts the member's own new device as a remaining holder, and removes it too.

Steps:
1. ana, the admin, is cut off. ben adds a laptop and saves a cut, which is pinned on his two devices.
2. The network returns. While her device still reports `isolated`, ana runs `remove ben` without `--force`.

Promise: M7. Expected: the removal exits 1, because no device that stays has a copy.
--control waits until ana's device is ready before the removal.
"""

import sys
import time

import lib
from steps import add_device, require, share_file


def run_scenario(world):
    ana, _, _ = (add_device(world, name, quota="1 kB") for name in ("ana", "cleo", "dan"))
    ben = add_device(world, "ben")
    require(world.converge(), "no convergence after the joins")
    ana.stop()
    add_device(world, "laptop", device_of=ben)
    file_id, _ = share_file(world, ben, "cut.mov")
    world.cut([ana])
    require(ana.start(ready=False), "the daemon did not start")
    require(lib.wait(lambda: ana.state() == "isolated", 30), "ana is not isolated")
    time.sleep(5)
    world.heal()
    if "--control" in sys.argv:
        require(world.converge(), "no convergence after the heal")
    initial_state = ana.state()
    exit_code, _, stderr = ana.cli("remove", "ben", "--yes")
    holder_names = [node.name for node in world.holders(file_id)]
    require(sorted(holder_names) == ["ben", "laptop"], f"unexpected {holder_names=}")
    world.expect(exit_code == 1, "the removal is refused", f"{exit_code=}", f"{initial_state=}", repr(stderr))


lib.run(run_scenario, sys.argv[1])
