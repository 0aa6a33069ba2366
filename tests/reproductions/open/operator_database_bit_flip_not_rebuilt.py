"""One flipped bit in the header of entries.redb stops the daemon at every start, instead of causing a rebuild.

Steps: stop the daemon; flip bit 0 of the byte at offset 64 (redb's file format version, 3 becomes 2); start it.
Promise: O8 (a corrupt database is rebuilt). Expected: the daemon becomes ready. --control flips a bit at offset 0.
"""

import sys

import lib

OFFSET = 0 if "--control" in sys.argv else 64


def run_scenario(world):
    _ana, ben = world.group(["ana", "ben"])
    ben.stop()
    with open(ben.data + "/entries.redb", "r+b") as database:
        value = database.read(OFFSET + 1)[OFFSET]
        database.seek(OFFSET)
        database.write(bytes([value ^ 1]))
    result = ben.cli("daemon", limit=6)
    world.expect(result[0] is None and ben.start(), "the daemon becomes ready", result)


lib.run(run_scenario, sys.argv[1])
