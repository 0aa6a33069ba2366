"""After an outage of its store, `drain` retires a machine without handing over its intact copy of a retracted file.

Steps:
1. ben and cleo pin a file, which ben retracts.
2. cleo's store is disconnected for longer than `storage_repair_delay`, and returns intact. ben's disk fails.
3. `recover` still reads the file from cleo. She drains, and two other machines have room. Her machine is switched off.

Promises: S13, S18, S19, and Robustness. Expected: the file stays recoverable. --control leaves the store connected.
"""

import os
import sys
import time

import lib


def run_scenario(world):
    volume = world.dir + "/volume"
    os.makedirs(volume + "/store")
    ana, ben = world.add("ana", machine="ana", quota="1 kB"), world.add("ben", machine="ben")
    settings = {"store_directory": volume + "/store", "scrub_interval": "1s", "storage_repair_delay": "2s"}
    cleo = world.add("cleo", machine="cleo", **settings)
    assert world.converge()
    live_id, retracted_id = ben.share(), ben.share()
    assert len(world.saved) == 2 and ben.cli("retract", retracted_id)[0] == 0 and world.converge()

    if "--control" not in sys.argv:
        os.rename(volume, volume + "-disconnected")
        assert lib.wait(lambda: "1 pinned" in ana.cli("status", live_id)[1], 60)
        time.sleep(2)
        os.rename(volume + "-disconnected", volume)
        assert lib.wait(lambda: "2 pinned" in ana.cli("status", live_id)[1], 60)
    world.add("dan", machine="dan")
    world.add("eve", machine="eve")
    ben.destroy()
    assert ana.cli("recover", retracted_id, "--output", ana.out + "/before")[0] == 0
    drain = cleo.cli("drain", "--timeout", 70)
    assert drain[0] == 0, drain
    cleo.stop()
    result = ana.cli("recover", retracted_id, "--output", ana.out + "/after")
    world.expect(result[0] == 0, "the file is recoverable without the drained machine", drain, result)


lib.run(run_scenario, sys.argv[1], os.environ.get("RECORD_DIRECTORY"))
