"""A snapshot from the middle of sealing makes the restored device print `share_failed` for a share that is saved.

Steps:
1. ana starts a share. Her daemon is paused during sealing, her data directory is copied, and the daemon continues.
2. The share is saved. Her data directory is replaced by the copy, and the daemon starts.

Promises: A11, L3 (after an old disk, a device reconciles before it answers), O8.
Expected: no `share_failed` event for the file. --control copies the directory after the share is saved.
"""

import shutil
import sys
import time

import lib

IS_CONTROL = "--control" in sys.argv


def run_scenario(world):
    ana, _ben, _cleo = world.group(["ana", "ben", "cleo"])
    for _ in range(5):
        file_id = ana.share(24 * lib.MB, saved=60 if IS_CONTROL else 0)
        ana.pause()
        is_sealing = not ana.has_copy(file_id)
        lib.sh(f"rm -rf {world.dir}/backup && cp -a {ana.data} {world.dir}/backup")
        ana.resume()
        if IS_CONTROL or is_sealing:
            break
    assert (IS_CONTROL or is_sealing) and ana.wait_saved(file_id, 60)["state"] == "saved"
    ana.stop()
    shutil.rmtree(ana.data)
    lib.sh(f"cp -a {world.dir}/backup {ana.data}")
    assert ana.start()
    state = ana.wait_saved(file_id, 60)["state"]
    time.sleep(2)
    events = [
        (event["kind"], event["reason"])
        for event in ana.get("events", since=0)["events"]
        if event["file_id"] == file_id
    ]
    world.expect(
        state == "saved" and all(kind != "share_failed" for kind, _ in events), "no failure is reported", state, events
    )


lib.run(run_scenario, sys.argv[1])
