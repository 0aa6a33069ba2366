"""A removed machine is called safe to erase because another holder answers, although that holder has no copy.

Steps:
1. ben shares a file with --copies 3. ben, cleo and dan pin it. The admin ana has no room.
2. dan's machine dies. It is not overdue yet, so its pin still counts.
3. ben's machine is switched off, and ana removes ben without --force: cleo confirms her copy.
4. cleo's store directory is emptied. Her daemon keeps running.
5. ana reads the verdict about ben's machine, which now has the only copy.

Promise: O11. Expected: `is_safe_to_erase` is false, because no current device confirms a copy.
--control omits step 4, and expects that the file can be fetched without ben's machine.
"""

import glob
import os
import sys

import lib

IS_CONTROL = "--control" in sys.argv


def run_scenario(world):
    ana = world.add("ana", machine="ana", quota="1 kB")
    ben, cleo, dan = [world.add(name, machine=name) for name in ("ben", "cleo", "dan")]
    assert world.converge()
    file_id = ben.share(copy_count=3)
    assert file_id in world.saved and world.converge()
    dan.destroy()
    ben.stop()
    assert ana.cli("remove", "ben")[0] == 0
    if not IS_CONTROL:
        for path in glob.glob(cleo.data + "/store/*.copy"):
            os.unlink(path)
    verdicts = [line for line in ana.cli("doctor")[1].splitlines() if "erase" in line]
    world.say(verdicts, "copies on", [node.name for node in world.holders(file_id)])
    if any("safe to erase:" in line for line in verdicts):
        ben.destroy()
        reply = ana.fetch(file_id, timeout=20)
        world.expect(not lib.err(reply), "the file survives the erasure", reply.get("error"))


lib.run(run_scenario, sys.argv[1])
