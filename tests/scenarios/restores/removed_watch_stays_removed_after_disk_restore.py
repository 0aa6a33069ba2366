"""A restore of the whole disk, with the data directory and the watched directory, revives a removed watch.

Promises: L6, O8. Expected: a file that arrives afterwards is not shared. --control restores only the data directory.
"""

import os
import sys
import time

import lib
from steps import get_rule, write_file


def run_scenario(world):
    ana = world.add("ana")
    directory, restored_path = f"{ana.home}/exports", ana.data if "--control" in sys.argv else ana.home
    os.mkdir(directory)
    assert ana.cli("watch", directory, "--quiet-period", "1")[0] == 0
    ana.stop()
    lib.sh(f"cp -a {restored_path} {world.dir}/backup")
    assert ana.start()
    assert ana.cli("unwatch", get_rule(ana)["rule_id"])[0] == 0
    ana.stop()
    lib.sh(f"find {restored_path} -mindepth 1 -delete && cp -a {world.dir}/backup/. {restored_path}")
    assert ana.start()
    time.sleep(3)
    write_file(f"{directory}/other-client.bin")
    world.expect(not lib.wait(ana.ids, 8), "the private file is not shared")


lib.run(run_scenario, sys.argv[1])
