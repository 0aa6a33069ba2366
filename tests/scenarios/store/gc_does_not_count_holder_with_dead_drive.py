"""`gc` deletes the last copy of a file because a holder whose store drive has died still answers a ping.

Steps:
1. ana and ben pin a file, and cleo has a cached copy.
2. ana's machine is lost. ben's store drive dies, and his daemon keeps running.
3. cleo runs `gc`, and dan fetches the file.

Promises: S10, B16.
Expected: `gc` keeps the copy, as it does if ben's whole machine is lost.
--control stops ben's daemon too.
"""

import os
import sys

import lib


def run_scenario(world):
    volume = f"{world.dir}/volume"
    lib.sh(f"mkdir {volume} && mount -t tmpfs tmpfs {volume}")
    dan = world.add("dan", machine="dan", quota="1 kB")
    ana, ben = world.add("ana", machine="ana"), world.add("ben", machine="ben", store_directory=volume)
    assert world.converge()
    file_id = ana.share()
    assert file_id in world.saved
    cleo = world.add("cleo", machine="cleo")
    assert world.converge()
    assert cleo.cli("seed", file_id)[0] == 0 and cleo.cli("unseed", file_id)[0] == 0 and cleo.has_copy(file_id)
    ana.destroy()
    lib.sh(f"umount -l {volume}")
    if "--control" in sys.argv:
        ben.kill()
    world.say(cleo.cli("gc"))
    world.expect(cleo.has_copy(file_id), "`gc` keeps the last copy")
    cleo.cli("seed", file_id, "--timeout", 5)
    reply = dan.fetch(file_id, timeout=10)
    world.expect(not lib.err(reply), "the saved file can be fetched", reply.get("error"))


lib.run(run_scenario, sys.argv[1], os.environ.get("RECORD_DIRECTORY"))
