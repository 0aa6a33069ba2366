"""Frames that are shared one by one must not form a sequence out of two renders at a subscriber.

The additional frames of a longer render had no earlier version, and got their plain names.

Steps: ana renders two frames directly into her watched directory, and adds a third. Five frames of another render then
replace them, and start one frame earlier.

Promise: A15. Expected: exactly the frames of the first render have their plain names in ben's directory.
"""

import os
import sys

import lib
from steps import require, run_command
from tree_steps import is_queue_idle, read_tree, write_frames


def run_scenario(world):
    ana, ben = world.group(["ana", "ben"])
    os.makedirs(show := ana.home + "/show")
    run_command(ana, "watch", show, "--recursive", "--quiet-period", 1)
    run_command(ben, "subscribe", ben.out, "--preserve-paths")

    def render_frames(numbers, output_count):
        # The watch sees all frames at once, however slowly they are written.
        ana.stop()
        write_frames(show, numbers)
        require(ana.start(), "the daemon did not become ready")
        require(lib.wait(lambda: len(read_tree(ben.out)) == output_count and is_queue_idle(ben), 60), ben.get("jobs"))
        return read_tree(show)

    render_frames([2, 3], 2)
    first = render_frames([4], 3)
    second = render_frames([1, 2, 3, 4, 5], 8)
    outputs = read_tree(ben.out)
    frames = {name: digest for name, digest in outputs.items() if name in second}
    world.expect(frames == first, "the plain names are those of the first render", sorted(outputs))
    world.expect(set(second.values()) <= set(outputs.values()), "the second render arrives", sorted(outputs))


lib.run(run_scenario, sys.argv[1])
