"""A member who joined before an offline share gets no key if the sharer's daemon restarts before it reconnects.

Steps: ben is cut off, dan joins, and ben shares a file. ben restarts, and reconnects.
Promise: M5. Expected: dan can fetch the file within 15 s of `saved`. --control lets dan join before ben is cut off.
"""

import sys

import lib


def run_scenario(world):
    ana, ben, cleo = (world.add(name, machine=name) for name in ("ana", "ben", "cleo"))
    dan = world.add("dan", machine="dan") if "--control" in sys.argv else None
    assert world.converge()
    world.cut([ben])
    dan = dan or world.add("dan", machine="dan")
    assert world.converge([ana, cleo, dan])
    file_id = ben.share(saved=0)
    assert lib.wait(lambda: file_id in ben.ids(), 40)
    ben.stop()
    assert ben.start(ready=False)
    world.heal()
    assert world.converge() and ben.wait_saved(file_id, 60)["state"] == "saved"
    world.expect(lib.wait(lambda: not lib.err(dan.fetch(file_id)), 15, 1), "dan fetches the file")


lib.run(run_scenario, sys.argv[1])
