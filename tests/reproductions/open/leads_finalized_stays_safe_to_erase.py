"""A removed machine stays "safe to erase" while it has the last copy, once a later `remove` has finalized it.

Steps:
1. ben shares a file. The admin removes ben, whose machine is switched off. cleo and dan pin the file, and `doctor`
calls    ben's machine safe to erase.
2. The admin removes an unrelated member, which finalizes ben's removal.
3. Before ben's machine is erased, the machines of cleo and dan are lost. The admin runs `doctor` again.

Promise: O11, and docs/commands.md: "A file depends on the machine until it has two pinned copies and a holder that
answers".
Expected: ben's machine is no longer safe to erase.
--control omits step 2.
"""

import os
import sys

import lib

IS_CONTROL = "--control" in sys.argv


def run_scenario(world):
    ana, _, _ = [world.add(name, machine=name, quota="1 kB") for name in ("ana", "eve", "intern")]
    ben, cleo, dan = [world.add(name, machine=name) for name in ("ben", "cleo", "dan")]
    assert world.converge()

    def is_safe_to_erase():
        return any("safe to erase:" in line and '"ben"' in line for line in ana.cli("doctor")[1].splitlines())

    file_id = ben.share()
    assert file_id in world.saved and world.converge()
    assert ana.cli("remove", "ben")[0] == 0
    ben.stop()
    assert lib.wait(lambda: cleo.has_copy(file_id) and dan.has_copy(file_id) and is_safe_to_erase(), 60, 2)
    if not IS_CONTROL:
        assert ana.cli("remove", "intern")[0] == 0
    cleo.destroy()
    dan.destroy()
    is_withdrawn = lib.wait(lambda: not is_safe_to_erase(), 30, 3)
    assert world.holders(file_id) == [ben] and ana.state() == "ready"

    def list_verdicts():
        return [line for line in ana.cli("doctor")[1].splitlines() if "erase" in line]

    world.expect(is_withdrawn, "the machine with the last copy is not safe to erase", list_verdicts())
    ana.stop()
    assert ana.start()
    world.say("after a restart of the admin's daemon:", list_verdicts())


lib.run(run_scenario, sys.argv[1], os.environ.get("RECORD_DIRECTORY"))
