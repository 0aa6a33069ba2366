"""One flipped bit in a copy's commit marker makes the daemon discard intact pieces, and lose the file for good.

Steps:
1. A file is saved on ben and cleo. ben's machine dies.
2. One bit flips in the commit marker at the end of cleo's copy. Its ciphertext and signed hashes are intact.
3. cleo runs `scrub`, and ana fetches the file.

Promises: S9.
Expected: the daemon verifies the pieces against their signed hashes and keeps them, so the fetch succeeds.
--control flips a bit in the header instead.
"""

import os
import sys

import lib

IS_CONTROL = "--control" in sys.argv


def run_scenario(world):
    ana = world.add("ana", machine="ana", quota="1 kB")
    ben, cleo = [world.add(name, machine=name) for name in ("ben", "cleo")]
    assert world.converge()
    file_id = ben.share(4 * lib.MB)
    assert file_id in world.saved
    ben.destroy()
    copy_path = f"{cleo.data}/store/{file_id}.copy"
    initial_bytes = os.path.getsize(copy_path)
    offset = 10 if IS_CONTROL else initial_bytes - 3
    with open(copy_path, "r+b") as file:
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ 1]), offset)
    assert not lib.err(cleo.post("scrub"))
    reply = ana.fetch(file_id, timeout=12)
    world.say("bytes truncated from the copy:", initial_bytes - os.path.getsize(copy_path))
    world.expect(not lib.err(reply), "the intact ciphertext is fetched", reply.get("error"))


lib.run(run_scenario, sys.argv[1], os.environ.get("RECORD_DIRECTORY"))
