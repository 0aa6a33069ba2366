"""`gc` deletes the last copy of a file, because it relies on an output that the user has just deleted.

Steps:
1. ana and ben pin a file. cleo keeps it with `seed`, fetches it, and runs `unseed`.
2. ana's and ben's machines are lost.
3. To free space, cleo deletes her output and runs `gc`. The admin fetches the file.

Promise: S10; docs/commands.md, `gc`: "a cached copy without an output" stays if no holder of a pin answers.
Expected: the copy stays. --control waits between the deletion and `gc`, until the daemon has noticed it.
"""

import os
import sys
import time

import lib
import steps


def run_scenario(world):
    admin = steps.add_device(world, "admin", quota="1 kB")
    ana, ben = (steps.add_device(world, name) for name in ("ana", "ben"))
    cleo = steps.add_device(world, "cleo", quota="1 kB")
    file_id = ana.share()
    assert file_id in world.saved
    cleo.stop()
    cleo.configure(quota="1 GB")
    assert cleo.start() and world.converge()
    output_path = cleo.out + "/cut.mov"
    steps.run_command(cleo, "seed", file_id)
    steps.run_command(cleo, "fetch", file_id, "--output", output_path)
    steps.run_command(cleo, "unseed", file_id)
    ana.destroy()
    ben.destroy()
    assert world.holders(file_id) == [cleo]
    os.unlink(output_path)
    time.sleep(65 if "--control" in sys.argv else 2)
    world.say(cleo.cli("gc"))
    cleo.cli("seed", file_id, "--timeout", 5)
    reply = admin.fetch(file_id, timeout=10)
    world.expect(not lib.err(reply), "the file can be fetched", cleo.has_copy(file_id), reply.get("error"))


lib.run(run_scenario, sys.argv[1])
