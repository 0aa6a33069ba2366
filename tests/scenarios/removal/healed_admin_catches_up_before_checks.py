"""Right after a partition has healed, every device answers, but the admin's index lacks the files of the other side.

Steps:
1. ana, the admin, and ben are cut off. cleo saves a cut on her two devices, which dan and eve list.
2. cleo's devices stop, and the partition heals.
3. ana at once removes cleo, without `--force`.

Promise: M7. Expected: the removal exits 1 and names the cut. --control omits the partition.
"""

import sys
import time

import lib
from steps import add_device, require, share_file

# A link that survives the partition delivers the entries as soon as it heals.
LINK_TIMEOUT_SECONDS = 20


def run_scenario(world):
    ana, ben = (add_device(world, name, quota="1 kB") for name in ("ana", "ben"))
    for name in ("dan", "eve"):
        add_device(world, name, quota="1 kB", site="sydney")
    cleo = add_device(world, "cleo", site="sydney")
    laptop = add_device(world, "laptop", device_of=cleo, site="sydney")
    require(world.converge(), "no convergence after the joins")
    if "--control" not in sys.argv:
        world.cut([ana, ben])
        time.sleep(LINK_TIMEOUT_SECONDS)
    share_file(world, cleo, "cut.mov")
    cleo.stop()
    laptop.stop()
    world.heal()
    exit_code, _, stderr = ana.cli("remove", "cleo", "--yes")
    world.expect(exit_code == 1 and "cut.mov" in stderr, "the removal is refused", exit_code, stderr)


lib.run(run_scenario, sys.argv[1])
