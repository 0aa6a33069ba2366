"""A holder repairs its retracted files one at a time, so each one waits for the round trips and syncs of all others.

Steps:
1. ana and ben pin 24 retracted files. cleo joins, and ana sends at 4 MB/s.
2. ben loses his store, and reports each loss. With --remove, he is removed instead.

Promise: S19. Expected: several uploads run at once, and every file gets a second copy.
--control expects only the latter.
"""

import glob
import os
import sys

import lib
from steps import add_device, require, run_command


def run_scenario(world):
    ana, ben = add_device(world, "ana"), add_device(world, "ben")
    add_device(world, "dan", quota="1 kB")
    file_ids = [ana.share(lib.MB) for _ in range(24)]
    require(set(world.saved) == set(file_ids) and world.converge(), "the files were not saved")
    run_command(ana, "retract", *file_ids, "--yes")
    require(world.converge(), "the retraction did not spread")
    cleo = add_device(world, "cleo")
    ana.stop()
    ana.configure(lan_rate_limit="4 MB/s")
    require(ana.start(), "ana did not start")
    ben.stop()
    for path in glob.glob(f"{ben.data}/store/*.copy"):
        os.remove(path)
    if "--remove" in sys.argv:
        run_command(ana, "remove", "ben", "--force", "--yes")
    else:
        require(ben.start(), "ben did not start")
    upload_counts = []

    def is_repaired():
        paths = [(node, id_, f"{node.data}/store/{id_}.copy") for node in (ben, cleo) for id_ in file_ids]
        upload_counts.append(sum(os.path.exists(path) and not node.has_copy(id_) for node, id_, path in paths))
        return all(len(world.holders(file_id)) >= 2 for file_id in file_ids)

    seconds = lib.wait(is_repaired, 90, 0.05)
    world.expect(seconds, "every file has a second copy", seconds)
    world.expect("--control" in sys.argv or max(upload_counts) >= 4, "uploads overlap", max(upload_counts))


lib.run(run_scenario, sys.argv[1])
