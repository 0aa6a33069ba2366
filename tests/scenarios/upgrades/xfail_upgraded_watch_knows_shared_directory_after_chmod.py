"""After the upgrade and a `chmod`, a watch reports a shared directory as not shared, and its advice repeats it.

Steps:
1. On 62e5c46, ana's watch shares a directory. The group is upgraded.
2. ana runs `chmod -R g+w` on it, and runs `touch` if waiting_reason tells her to.

Promises: O9, A7 (an item is shared once).
Expected: the directory is listed once. --control runs this release from the start.
"""

import os
import sys
import time

import lib
import steps


def run_scenario(world):
    new_binary = world.binary
    if "--control" not in sys.argv:
        world.binary = os.environ["REELSWARM_EARLIER_BINARY"]
    ana, _, _ = (steps.add_device(world, name) for name in ("ana", "ben", "cleo"))
    steps.run_command(ana, "watch", ana.out, "--quiet-period", 1)
    clip_path = ana.out + "/reel/clip.bin"
    steps.write_file(clip_path)
    assert lib.wait(lambda: steps.list_names(ana) == ["reel"], 30)
    time.sleep(3)
    world.binary = new_binary
    for node in world.nodes:
        node.stop()
        assert node.start()
    time.sleep(3)
    lib.sh(f"chmod -R g+w {ana.out}/reel")
    if lib.wait(lambda: steps.get_waiting_reason(ana), 10):
        world.say(steps.get_waiting_reason(ana))
        os.utime(clip_path)
        lib.wait(lambda: len(steps.list_names(ana)) > 1, 15)
    world.expect(steps.list_names(ana) == ["reel"], "the directory is listed once", steps.list_names(ana))


lib.run(run_scenario, sys.argv[1])
