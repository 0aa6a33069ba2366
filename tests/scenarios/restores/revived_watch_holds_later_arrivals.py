"""A restored backup revives a watch that `unwatch` had ended, and it shares what arrives after the restore.

Promises: L6, O8. Expected: the file is not shared. --control restarts the daemon without the restore.
"""

import os
import sys
import time
from pathlib import Path

import lib

IS_CONTROL = "--control" in sys.argv


def run_scenario(world):
    ana = world.add("ana")
    directory = f"{ana.home}/exports"
    os.mkdir(directory)
    assert ana.cli("watch", directory, "--quiet-period", "1")[0] == 0
    ana.stop()
    lib.sh(f"cp -a {ana.data} {world.dir}/backup")
    assert ana.start()
    assert ana.cli("unwatch", ana.get("watches")["rules"][0]["rule_id"])[0] == 0
    ana.stop()
    if not IS_CONTROL:
        lib.sh(f"rm -r {ana.data} && cp -a {world.dir}/backup {ana.data}")
    assert ana.start()
    time.sleep(3)
    Path(directory, "other-client.bin").write_bytes(os.urandom(1000))
    world.expect(not lib.wait(ana.ids, 8), "the private file is not shared")


lib.run(run_scenario, sys.argv[1])
