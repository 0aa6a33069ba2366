"""`remove --undo-since` leaves a file retracted that the admin's device has never listed, and only warns.

Promise: M11. Expected: the file is listed again. --control lets the admin's device list it first.
"""

import sys
import time

import lib


def run_scenario(world):
    ana, ben, cleo, _ = (world.add(name, machine=name) for name in ("ana", "ben", "cleo", "dan"))
    world.add("laptop", device_of=ben, machine="laptop")
    assert world.converge()
    if "--control" not in sys.argv:
        ana.stop()
    file_id = ben.share()
    assert file_id in world.saved and world.converge()
    time.sleep(10)  # The share precedes the period that is undone.
    assert ben.cli("retract", file_id)[0] == 0
    assert (ana.proc or ana.start()) and world.converge()
    result = ana.cli("remove", "--device", ben.device_id, "--keep-admitted", "--undo-since", "8s", "--force", "--yes")
    assert result[0] == 0, result
    world.expect(lib.wait(lambda: file_id in cleo.ids(), 10), "the file is listed again", result)


lib.run(run_scenario, sys.argv[1])
