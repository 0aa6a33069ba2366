"""`drain` hands a pin to another daemon on the machine that is to be retired.

Steps:
1. ana and ben pin a file. Only cleo, a second daemon on ana's machine, accepts pins. dan does once the drain waits.
2. ana runs `drain`, and her machine is retired. ben's machine then fails.

Promises: S13, B16. Expected: dan can fetch the file. --control gives cleo a machine of her own.
"""

import sys

import lib


def run_scenario(world):
    is_control = "--control" in sys.argv
    ana, ben = (world.add(name, machine=name) for name in ("ana", "ben"))
    dan = world.add("dan", machine="dan")
    assert dan.cli("drain")[0] == 0
    file_id = ana.share()
    assert file_id in world.saved
    assert ana.cli("drain", "--no-wait")[0] == 0
    cleo = world.add("cleo", machine="cleo" if is_control else "ana")
    if ana.cli("drain", "--timeout", 8)[0] != 0:
        assert dan.cli("drain", "--cancel")[0] == 0 and ana.cli("drain", "--timeout", 60)[0] == 0
    for node in [ana, ben] if is_control else [ana, ben, cleo]:
        node.destroy()
    reply = dan.fetch(file_id, timeout=8)
    world.expect(not lib.err(reply), "the file survives one failure after the drain", reply.get("error"))


lib.run(run_scenario, sys.argv[1])
