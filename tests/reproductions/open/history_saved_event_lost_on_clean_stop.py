"""A clean stop of the daemon right after `share` has exited 0 loses that share's `saved` event for good.

Usage: python3 history_saved_event_lost_on_clean_stop.py BINARY [--control]

Steps, five times: `share FILE` exits 0, the daemon gets SIGTERM and exits 0 (as in `reelswarm share cut.mov &&
systemctl stop reelswarm`), and it starts again. Then `events --since 0 --no-wait` is read. --control waits 2 s before
each SIGTERM.

Promises A11, A12: `events` prints `saved` when a share of this device is no longer pending, and events survive
restarts. Only a crash may lose the events of its last moment.
Expected: one `saved` event for each of the five shares.
"""

import json
import sys
import time

from lib import run

IS_CONTROL = "--control" in sys.argv


def run_scenario(world):
    ana, *_ = [world.add(name, machine=name) for name in ("ana", "ben", "cleo")]
    assert world.converge()
    file_ids = []
    for _ in range(5):
        code, stdout, stderr = ana.cli("--json", "share", world.source(100_000), "--timeout", 30)
        assert code == 0, stderr
        if IS_CONTROL:
            time.sleep(2)
        process = ana.proc
        ana.stop()
        assert process.returncode == 0 and ana.start() and world.converge()
        file_ids.append(json.loads(stdout)["file_id"])
    time.sleep(5)
    assert all(ana.get("share", file=file_id)["state"] == "saved" for file_id in file_ids)
    code, stdout, stderr = ana.cli("events", "--since", 0, "--no-wait")
    assert code == 0, stderr
    saved_ids = {event["file_id"] for event in map(json.loads, stdout.splitlines()) if event["kind"] == "saved"}
    world.expect(
        saved_ids == set(file_ids),
        "each saved share has a saved event",
        f"{len(saved_ids)} of {len(file_ids)}; stderr: {stderr!r}",
    )


run(run_scenario, sys.argv[1])
