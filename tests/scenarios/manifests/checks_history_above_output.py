"""`fetch --mhl` into a subdirectory of a card records a clip as original, although the card's history contradicts it.

Steps: a card has an ASC MHL history that lists clips/a.mov. That clip is deleted. Fetch a share with other bytes to
CARD/clips/a.mov with --mhl.
Promise: A13 ("Every history above a file counts").
--control: the clip is directly in the card's directory, beside the history.
"""

import os
import sys

import lib
import steps

IS_CONTROL = "--control" in sys.argv


def run_scenario(world):
    node = world.add("ana")
    item, card = "a.mov" if IS_CONTROL else "clips/a.mov", f"{node.out}/A001"
    steps.write_file(f"{world.dir}/A001/{item}")
    steps.require(steps.fetch_with_manifest(node, f"{world.dir}/A001", card)[0] == 0, "the card has no history")
    os.unlink(f"{card}/{item}")
    exit_code, stdout, stderr = steps.fetch_with_manifest(node, world.source(1000), f"{card}/{item}")
    world.expect(exit_code == 1, "a clip that differs from the history gets no manifest", exit_code, stdout, stderr)
    if "ASCMHL_DEBUG_BINARY" in os.environ:
        world.say("wait status of the reference tool:", os.system(f"$ASCMHL_DEBUG_BINARY verify {card}"))


lib.run(run_scenario, sys.argv[1])
