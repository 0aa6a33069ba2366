"""The unconfirmed retraction of a restricted member makes a restarted device fetch the older cut.

Steps:
1. ben shares two versions of cut.mov. The admin tom removes ben in a partition, while ana removes and rejects tom.
   After the heal, ben is restricted: he is listed, and his retractions are unconfirmed.
2. ben retracts version 2 while only dan is reachable. dan's daemon restarts, and reaches the others.
3. dan runs `fetch cut.mov --latest`.

Promises: M10, F17 (a name that matches a file hidden by an unconfirmed retraction exits 6, as does `--latest`).
Expected: the command does not write version 1.
--control does not restart dan's daemon.
"""

import os
import sys

import lib

IS_CONTROL = "--control" in sys.argv


def run_scenario(world):
    ana, tom = world.add("ana", machine="ana"), world.add("tom", admin=True, machine="tom")
    ben, cleo, dan = (world.add(name, machine=name) for name in ("ben", "cleo", "dan"))
    assert dan.cli("drain")[0] == 0 and tom.cli("drain")[0] == 0 and world.converge()
    old_id = ben.share(name="cut.mov")
    new_id = ben.share(name="cut.mov", replaces=old_id)
    assert {old_id, new_id} <= set(world.saved) and world.converge()
    world.cut([tom, dan])
    assert ana.cli("remove", "tom", "--force")[0] == 0 and ana.cli("reject", "tom")[0] == 0
    assert tom.post("remove", member="ben", is_forced=True)["is_propagated"]
    tom.stop()
    world.heal()
    assert lib.wait(lambda: all(node.get("unconfirmed").get("effects") for node in world.live()), 60)
    assert world.converge()

    world.cut([ben, dan])
    assert not lib.err(ben.post("retract", file=new_id))
    assert lib.wait(lambda: dan.ids() == {old_id}, 30, 0.05)
    ben.kill()
    if not IS_CONTROL:
        dan.stop()
    world.heal()
    assert IS_CONTROL or dan.start()
    path = dan.out + "/cut.mov"
    result = dan.cli("fetch", "cut.mov", "--latest", "--output", path, "--timeout", "20")
    world.expect(not os.path.exists(path), "`fetch cut.mov --latest` does not write version 1", result)
    assert lib.wait(lambda: lib.err(dan.fetch("cut.mov")) == "unknown_file", 60, 1) and cleo.state()


lib.run(run_scenario, sys.argv[1], os.environ.get("RECORD_DIRECTORY"))
