"""A share that the daemon commits while it stops cleanly is listed everywhere, but is missing from the sharer's audit
record.

Usage: python3 daemon/audit_records_share_during_clean_stop.py BINARY [--control]

Steps, up to 30 times: ana shares small files one after another, and her daemon gets SIGTERM at a random moment, exits 0
and starts again. Each listed file is then looked up in ana's audit record. --control stops sharing 1 s before each
SIGTERM, 10 times.

Promise O13: `audit` records shares. Only a crash may lose the records of its last second.
Expected: each listed file has a `share` record, or the record has a `gap`.
"""

import random
import sys
import threading
import time

from lib import run, wait

IS_CONTROL = "--control" in sys.argv


def run_scenario(world):
    ana, *_ = [world.add(name, machine=name) for name in ("ana", "ben", "cleo")]
    assert world.converge()

    def share_files(stop_event):
        while not stop_event.is_set() and ana.share(1000, saved=0):
            pass

    def list_unrecorded_files():
        listed_ids, records = ana.ids(), ana.get("audit")["records"]
        has_gap = any(record["action"] == "gap" for record in records)
        return (
            set() if has_gap else listed_ids - {record["file_id"] for record in records if record["action"] == "share"}
        )

    for stop_count in range(1, 11 if IS_CONTROL else 31):  # noqa: B007
        stop_event, process = threading.Event(), ana.proc
        client = threading.Thread(target=share_files, args=(stop_event,))
        client.start()
        time.sleep(random.uniform(0.05, 0.15))
        if IS_CONTROL:
            stop_event.set(), client.join(), time.sleep(1)
        ana.stop()
        stop_event.set(), client.join()
        assert process.returncode == 0 and ana.start()
        if list_unrecorded_files():
            break
    assert world.converge()
    wait(lambda: not list_unrecorded_files(), 5)
    world.expect(
        not list_unrecorded_files(),
        "each listed share is in the sharer's audit record",
        f"{len(list_unrecorded_files())} of {len(ana.ids())} are missing after {stop_count} clean stops",
    )


run(run_scenario, sys.argv[1])
