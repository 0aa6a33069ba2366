"""A bulk retraction that arrives while the disk is briefly full yields `retracted` events for only some files, without
a gap warning.

Usage: python3 history_retracted_events_lost_on_full_disk.py BINARY [--control]

Steps: ana shares 60 files, and cleo lists them. Another program fills cleo's volume for 3 s, during which ana runs
`retract --tag`. The space is freed; no daemon stops. Then `events --since 0 --no-wait` is read on cleo. --control does
not fill the volume.

Promises A11, A12: `events` prints `retracted` for each file that this device listed, and warns about a gap.
Expected: 60 `retracted` events, or a warning that events were missed.
"""

import json
import os
import sys
import time

from lib import MB, run, wait

IS_CONTROL = "--control" in sys.argv
FILE_COUNT = 60


def fill_volume(path):
    with open(path, "ab", buffering=0) as file:
        try:
            while file.write(bytes(MB)):
                pass
        except OSError:
            pass


def run_scenario(world):
    ana, _ = world.add("ana", machine="ana"), world.add("ben", machine="ben")
    cleo = world.add("cleo", machine="cleo", volume_mb=32, quota="1 kB")
    assert world.converge()
    file_ids = {ana.share(2000, tags=["season-1"]) for _ in range(FILE_COUNT)}
    assert world.converge() and cleo.ids() == file_ids
    time.sleep(1)
    filler_path = cleo.home + "/filler"
    if not IS_CONTROL:
        fill_volume(filler_path)
    assert ana.cli("retract", "--tag", "season-1")[0] == 0
    assert wait(lambda: not cleo.ids(), 30)
    time.sleep(3)
    if not IS_CONTROL:
        os.unlink(filler_path)

    def read_events():
        code, stdout, stderr = cleo.cli("events", "--since", 0, "--no-wait")
        assert code == 0, stderr
        return {
            event["file_id"] for event in map(json.loads, stdout.splitlines()) if event["kind"] == "retracted"
        }, stderr

    wait(lambda: read_events()[0] == file_ids, 20, 1)
    retracted_ids, warning = read_events()
    world.expect(
        retracted_ids == file_ids or warning,
        "each retraction has an event, or a gap is reported",
        f"{len(retracted_ids)} of {FILE_COUNT}; stderr: {warning!r}",
    )


run(run_scenario, sys.argv[1])
