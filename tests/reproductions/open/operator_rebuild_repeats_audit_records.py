"""After a corrupt database is rebuilt, `audit` lists every share again as new, and event IDs are reused without a
warning.

Steps:
1. ana fetches two files, which gives the events 1 and 2. A script remembers the ID 2.
2. Her database is corrupted while the daemon is stopped, and rebuilt at the start.
3. She fetches three more files. The script resumes with `since` = 2.

Promises: O13, O8, A12 (IDs count across restarts; a gap warns).
Expected: one `share` record for each file; the script gets all three new files, a gap or an error.
--control omits the corruption.
"""

import collections
import sys
import time

import lib

IS_CONTROL = "--control" in sys.argv


def run_scenario(world):
    ana, ben, _cleo = [world.add(name, machine=name) for name in ("ana", "ben", "cleo")]
    assert world.converge()

    def fetch_new_file():
        file_id = ben.share(1000)
        assert not lib.err(ana.fetch(file_id))
        return file_id

    fetch_new_file(), fetch_new_file()
    assert lib.wait(lambda: ana.get("events", since=0)["last_event_id"] == 2, 10)
    ana.stop()
    if not IS_CONTROL:
        with open(ana.data + "/entries.redb", "r+b") as database:
            database.write(bytes(4096))
    assert ana.start() and world.converge()
    new_ids = {fetch_new_file() for _ in range(3)}
    time.sleep(2)
    counts = collections.Counter(
        record["file_id"] for record in ana.get("audit")["records"] if record["action"] == "share"
    )
    world.expect(set(counts.values()) == {1}, "each share has one audit record", list(counts.values()))
    page = ana.get("events", since=2)
    event_ids = {event["file_id"] for event in page.get("events", [])}
    world.expect(
        lib.err(page) or page["missed_count"] or new_ids <= event_ids,
        "no event is skipped silently",
        f"{len(event_ids)} of 3",
    )


lib.run(run_scenario, sys.argv[1])
