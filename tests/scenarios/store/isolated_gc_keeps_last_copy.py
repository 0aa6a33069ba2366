"""`gc` on an isolated device deletes a file's last copy, a cached one, before its dead holders are overdue.

Promise: S10. Expected: the copy stays. --control keeps the device connected to another one, without a copy.
"""

import sys

import lib


def run_scenario(world):
    ana, ben, cleo, dan = (world.add(name, machine=name) for name in ("ana", "ben", "cleo", "dan"))
    assert cleo.cli("drain")[0] == 0 and dan.cli("drain")[0] == 0
    file_id = ana.share()
    assert file_id in world.saved and world.converge()
    assert cleo.cli("seed", file_id)[0] == 0 and cleo.cli("unseed", file_id)[0] == 0 and world.converge()
    ana.destroy()
    ben.destroy()
    if "--control" not in sys.argv:
        dan.stop()
        assert lib.wait(lambda: cleo.state() == "isolated", 90)
    result = cleo.cli("gc", "--offline")
    world.expect(cleo.has_copy(file_id), "the last copy stays", result)


lib.run(run_scenario, sys.argv[1])
