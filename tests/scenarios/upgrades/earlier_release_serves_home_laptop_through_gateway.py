"""A device of an earlier release must accept the published access of other devices, and be reachable from home.

Steps:
1. ben has an earlier release. A laptop that reaches only the gateway joins, and shares a file that ben fetches.
2. The laptop fetches a file that only ben holds.

Promises: O9, O15. Expected: both fetches complete, and all devices have one index.
"""

import os
import sys

import homes
import lib
from steps import require


def run_scenario(world):
    tested_binary = world.binary
    ana, gateway = world.add("ana"), homes.add_gateway(world, "gate", quota="1 kB")
    world.binary = os.environ["REELSWARM_EARLIER_BINARY"]
    ben = world.add("ben")
    world.binary = tested_binary
    require(world.converge(), "the group did not converge")
    homes.confine_next_nodes(world, 1, [gateway])
    laptop = world.add("cleo", site="home")
    world.expect(homes.wait_until_registered(laptop, 1), "the laptop registers", homes.get_connectivity(laptop))
    world.expect(world.converge(), "both releases have the same index")

    file_id = laptop.share(saved=60)
    world.expect(file_id in world.saved, "the laptop's share is saved")
    world.expect(not lib.err(ben.fetch(file_id, timeout=60)), "the earlier release fetches it")

    ana.stop()
    ben_id = ben.share(size=2_000_000, saved=0)
    world.expect(lib.wait(lambda: ben_id in laptop.ids(), 60), "the laptop lists the earlier release's file")
    world.expect(not lib.err(laptop.fetch(ben_id, timeout=60)), "the laptop fetches it through the gateway")
    world.expect(ana.start() and world.converge(), "both releases still have the same index")


lib.run(run_scenario, sys.argv[1])
