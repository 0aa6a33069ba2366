"""The pin of a retracted file keeps a volume full although another machine has room for it.

Steps:
1. ana and ben pin a file, which ana retracts. cleo joins.
2. Another program leaves 1 MiB free on ben's volume.

Promises: S15, S19. Expected: the pin moves to cleo, and the file stays recoverable.
--control leaves out the retraction.
"""

import sys

import lib


def run_scenario(world):
    ana, dan = world.add("ana", machine="ana"), world.add("dan", machine="dan", quota="1 kB")
    ben = world.add("ben", machine="ben", volume_mb=100)
    file_id = ana.share(8 * lib.MB)
    assert file_id in world.saved and world.converge()
    if "--control" not in sys.argv:
        assert ana.cli("retract", file_id)[0] == 0 and world.converge()
    cleo = world.add("cleo", machine="cleo")
    lib.sh(f"fallocate -l {int(ben.free_mb()) - 1}M {ben.out}/render")
    world.expect(lib.wait(lambda: not ben.has_copy(file_id), 40), "ben's volume has room again", ben.free_mb())
    world.expect(world.holders(file_id) == [ana, cleo], "two machines have the file")
    ana.destroy()
    reply = dan.fetch(file_id, route="fetch" if "--control" in sys.argv else "recover", timeout=10)
    world.expect(not lib.err(reply), "the file survives one failure", reply.get("error"))


lib.run(run_scenario, sys.argv[1])
