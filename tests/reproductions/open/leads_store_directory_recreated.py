"""The running daemon recreates a configured store_directory that was renamed, so undoing the rename hides all copies.

Steps: ben's store_directory is MEDIA/reelswarm and has a pinned copy. A user renames it to MEDIA/old. 10 s later the
user undoes that with `mv MEDIA/old MEDIA/reelswarm`.
Promise: O7, and docs/configuration.md: "The daemon never creates a configured directory".
Expected: MEDIA/reelswarm does not exist in between, and the copy is at its path afterwards.
--control stops the daemon before the rename, and tries to start it in between.
"""

import os
import sys

import lib

IS_CONTROL = "--control" in sys.argv


def run_scenario(world):
    store_directory, renamed_directory = f"{world.dir}/media/reelswarm", f"{world.dir}/media/old"
    os.makedirs(store_directory)
    ana, ben = world.add("ana", machine="ana"), world.add("ben", machine="ben", store_directory=store_directory)
    world.add("cleo", machine="cleo", quota="1 kB")
    assert world.converge()
    file_id = ana.share()
    assert file_id in world.saved and os.path.exists(f"{store_directory}/{file_id}.copy")
    if IS_CONTROL:
        ben.stop()
    os.rename(store_directory, renamed_directory)
    if IS_CONTROL:
        world.say(ben.cli("daemon", limit=10))
    creation_seconds = lib.wait(lambda: os.path.exists(store_directory), 10)
    world.say([line for line in ben.cli("doctor")[1].splitlines() if "store" in line])
    world.expect(not creation_seconds, "the daemon does not create store_directory", f"{creation_seconds=}")
    lib.sh(f"mv {renamed_directory} {store_directory}")
    world.expect(
        os.path.exists(f"{store_directory}/{file_id}.copy"), "`mv` restores the store", os.listdir(store_directory)
    )


lib.run(run_scenario, sys.argv[1], os.environ.get("RECORD_DIRECTORY"))
