"""`fetch --mhl` of one clip into a subdirectory of a card hides the other clips there from the card's history.

Steps: a card has an ASC MHL history that lists clips/a.mov and clips/b.mov. The user deletes clips/b.mov, and fetches
the same bytes to that path with --mhl. That starts CARD/clips/ascmhl, which lists only b.mov. The reference tool then
rejects the intact card. Once a.mov is corrupt, its `create` records that clip as original, and `verify` passes.
Expected: the intact card passes, and the corrupt one fails.
Promise: A13 ("Every history above a file counts, also one in a directory above the output").
--control: the clips are directly in the card's directory, beside the history.
"""

import os
import subprocess
import sys

import lib
import steps

PREFIX = "" if "--control" in sys.argv else "clips/"


def run_reference_tool(program, command, path):
    result = subprocess.run([program, command, path], capture_output=True, text=True)
    return result.returncode, (result.stdout + result.stderr).strip()


def run_scenario(world):
    node, source, card = world.add("ana"), f"{world.dir}/A001", f"{world.dir}/output"
    for name in ("a.mov", "b.mov"):
        steps.write_file(f"{source}/{PREFIX}{name}")
    steps.require(steps.fetch_with_manifest(node, source, card)[0] == 0, "the card has no history")
    steps.require(run_reference_tool("ascmhl-debug", "verify", card)[0] == 0, "the first generation is invalid")
    os.unlink(f"{card}/{PREFIX}b.mov")
    result = steps.fetch_with_manifest(node, f"{source}/{PREFIX}b.mov", f"{card}/{PREFIX}b.mov")
    steps.require(result[0] == 0, f"the fetch of the clip failed: {result}")
    result = run_reference_tool("ascmhl-debug", "verify", card)
    world.expect(result[0] == 0, "the reference tool accepts the intact card", result)
    steps.write_file(f"{card}/{PREFIX}a.mov")
    result = run_reference_tool("ascmhl", "create", card)
    world.expect(result[0] != 0, "the reference tool rejects the corrupt clip", result)


lib.run(run_scenario, sys.argv[1])
