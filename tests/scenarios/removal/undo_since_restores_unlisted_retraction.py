"""`remove --undo-since` leaves a file retracted that the admin's device has never listed, and only warns.

Promise: M13. Expected: the file is listed again, unlike one that was retracted before the period or shared within it.
--control lets the admin's device list the files first.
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
    file_id, earlier_id = ben.share(), ben.share()
    assert {file_id, earlier_id} <= set(world.saved) and world.converge()
    assert ben.cli("retract", earlier_id)[0] == 0 and world.converge()
    time.sleep(10)  # These changes precede the period that is undone.
    start_time = time.monotonic()
    stolen_id = ben.share()
    assert stolen_id in world.saved and world.converge()
    assert all(ben.cli("retract", retracted_id)[0] == 0 for retracted_id in (file_id, stolen_id))
    assert (ana.proc or ana.start()) and world.converge()
    age = f"{round(time.monotonic() - start_time) + 7}s"
    result = ana.cli("remove", "--device", ben.device_id, "--keep-admitted", "--undo-since", age, "--force", "--yes")
    assert result[0] == 0, result
    world.expect(lib.wait(lambda: file_id in cleo.ids(), 10), "the file is listed again", result)
    assert world.converge([ana, cleo])
    world.expect(not {earlier_id, stolen_id} & cleo.ids(), "the other files are not listed")


lib.run(run_scenario, sys.argv[1])
