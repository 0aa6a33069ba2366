"""Two copies of a data directory must be reported as clones, although each keeps the other's address in its list.

Steps:
1. A stopped device's data directory is copied to another machine of the same network, with the same `machine` name.
2. The copy runs alone, which is a move. Then the original starts too.

Promises: I4. Expected: the move is no clone, and publishes the new address first. The two running copies are one.
"""

import shutil
import sys

import lib
from interfaces import list_published_ips
from steps import require


def run_scenario(world):
    ana, ben, clone = world.add("ana"), world.add("ben", finds_address=True, machine="image"), world.add("cy")
    require(world.converge(), "the group did not converge")
    ben.stop()
    clone.destroy()
    shutil.copytree(ben.data, clone.data, ignore=shutil.ignore_patterns("api.sock"))
    require(clone.start(), "the copy did not become ready")

    def has_clone_warning():
        return any(node.get("status").get("is_clone_detected") for node in (ben, clone) if node.proc)

    world.expect(lib.wait(lambda: list_published_ips(ana, ben) == [clone.ip, ben.ip], 30), "the move is published")
    world.expect(not has_clone_warning(), "the move is no clone")
    ben.start(ready=False)
    world.expect(lib.wait(has_clone_warning, 90), "the clone is reported", ben.get("status").get("warnings"))


lib.run(run_scenario, sys.argv[1])
