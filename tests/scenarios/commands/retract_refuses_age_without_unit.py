"""`retract --older-than 90` reads an AGE without a unit as seconds, and retracts the files of today.

Steps: share a file. A few seconds later, run `retract --older-than 2`, which lacks the `d` of `2d`, without a terminal.
Promise: C5, C2 (docs/commands.md: only SECONDS may be a plain number; an AGE has a unit).
--control: the age is `2d`.
"""

import sys
import time

import lib
import steps

IS_CONTROL = "--control" in sys.argv


def run_scenario(world):
    sharer = world.add("ana")
    file_id = steps.share_path(world, sharer, world.source(1000))
    time.sleep(3)
    result = sharer.cli("retract", "--older-than", "2d" if IS_CONTROL else "2")
    world.expect(file_id in sharer.ids(), "the file of today stays listed", result)


lib.run(run_scenario, sys.argv[1])
