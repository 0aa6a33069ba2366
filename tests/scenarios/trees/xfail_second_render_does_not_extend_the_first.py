"""Frames that are shared one by one must not form a sequence out of two renders at a subscriber.

Steps: ana renders three frames directly into her watched directory, and then four frames of another take over them.

Promise: A15. Expected: the frames that have their plain names in ben's directory are of one render.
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
    renders = []
    for numbers, output_count in ([1, 2, 3], 3), ([1, 2, 3, 4], 7):
        write_frames(show, numbers)
        renders.append(read_tree(show))
        is_complete = lib.wait(lambda count=output_count: len(read_tree(ben.out)) == count and is_queue_idle(ben), 60)
        require(is_complete, ben.get("jobs"))
    frames = {name: digest for name, digest in read_tree(ben.out).items() if name in renders[1]}
    world.expect(frames in renders, "the sequence is of one render", sorted(read_tree(ben.out)))


lib.run(run_scenario, sys.argv[1])
