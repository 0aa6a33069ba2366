"""`drain` hands a retracted file to devices with a shorter grace_period, which delete it before its time.

Steps:
1. vault keeps retracted files for 7 days, the other devices for 8 s. ana retracts a file that vault pins.
2. vault drains and is retired. 15 s later, ana recovers the file.

Promises: S18, S19 ("The remaining time travels with the copy").
Expected: the recovery succeeds, or the drain does not complete.
--control gives all devices 7 days.
"""

import os
import sys
import time

import lib


def run_scenario(world):
    settings = {} if "--control" in sys.argv else {"grace_period": "8s"}
    ana = world.add("ana", machine="ana", **settings)
    vault = world.add("vault", machine="vault", storage_role="storage")
    world.add("cleo", machine="cleo", **settings)
    assert world.converge()
    file_id = ana.share()
    assert file_id in world.saved and vault.has_copy(file_id)
    assert ana.cli("retract", file_id)[0] == 0 and world.converge()
    world.say("before the drain:", ana.cli("recover"))
    if vault.cli("drain", "--timeout", 12)[0] == 0:
        vault.destroy()
        time.sleep(15)
    reply = ana.fetch(file_id, route="recover")
    world.expect(not lib.err(reply), "`recover` works within the grace period", reply.get("error"))


lib.run(run_scenario, sys.argv[1], os.environ.get("RECORD_DIRECTORY"))
