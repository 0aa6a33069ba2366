"""`retract --older-than 1.000s` reads the age as 1 s, although config.toml refuses that value as ambiguous.

Steps: share a file. A few seconds later, run `retract --older-than 1.000s` without a terminal. In real use, the value
is one like `1.095d` for three years, which selects every file of over 26 hours.
Promise: C5, and the rule of O4 for ambiguous values (docs/configuration.md, Values).
--control: the age is `1000s`.
"""

import sys
import time

import lib
import steps


def run_scenario(world):
    sharer = world.add("ana")
    file_id = steps.share_path(world, sharer, world.source(1000))
    time.sleep(3)
    result = sharer.cli("retract", "--older-than", "1000s" if "--control" in sys.argv else "1.000s")
    world.expect(file_id in sharer.ids(), "the recent file stays listed", result)


lib.run(run_scenario, sys.argv[1])
