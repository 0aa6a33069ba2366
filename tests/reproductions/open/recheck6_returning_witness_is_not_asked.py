"""A member who joined before an offline share waits for its key although every device has been online again for 45 s.

Steps: ben is cut off, dan joins, and ben shares a file. ben reaches only dan for 75 s, then all devices. None restarts.
Promise: M5. Expected: dan can fetch the file within 45 s of `saved`. --control lets ben reach all devices at once.
"""

import sys
import time

import lib
from steps import add_device, fetch_file, require


def run_scenario(world):
    ana, ben, cleo = (add_device(world, name) for name in ("ana", "ben", "cleo"))
    require(world.converge(), "no convergence")
    world.cut([ben])
    dan = add_device(world, "dan")
    require(world.converge([ana, cleo, dan]), "no convergence after the join")
    time.sleep(2)
    file_id = ben.share(saved=0)
    require(lib.wait(lambda: file_id in ben.ids(), 40), "ben does not list the file")
    if "--control" not in sys.argv:
        lib.sh("nft -f -", "flush chain ip t f\n" + build_drop_rules([ana, cleo]))
        require(world.converge([ben, dan]), "ben did not reach dan")
        time.sleep(75)
    world.heal()
    require(world.converge() and ben.wait_saved(file_id, 60)["state"] == "saved", "the file was not saved")
    has_key = lib.wait(lambda: fetch_file(world, dan, file_id)[0] == 0, 45, 1)
    world.expect(has_key, "dan fetches the file", "warnings on ben:", ben.get("status").get("warnings"))


def build_drop_rules(nodes):
    """Separates `nodes` from the others. One transaction with the flush leaves no moment without a partition."""
    addresses = "{" + ",".join(node.ip for node in nodes) + "}"
    pairs = (("saddr", "daddr"), ("daddr", "saddr"))
    return "".join(f"add rule ip t f ip {first} {addresses} ip {last} != {addresses} drop\n" for first, last in pairs)


if __name__ == "__main__":
    lib.run(run_scenario, sys.argv[1])
