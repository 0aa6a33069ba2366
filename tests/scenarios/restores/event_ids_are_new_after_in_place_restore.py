"""After a restore that leaves the identity file untouched, an event gets an ID that a script has already seen.

Promise: O8. Expected: `events` after the last seen ID has the new event, counts it as missed, or fails.
--control restarts the daemon without the restore. --rsync and --snapshot select other kinds of restore.
"""

import sys

import lib
from steps import restore_in_place


def fetch_and_read_events(node, file_id, since):
    """Returns the events after `since`, once the fetch has added one."""
    last_id = node.get("events", since=0)["last_event_id"]
    assert not lib.err(node.fetch(file_id))
    assert lib.wait(lambda: node.get("events", since=0)["last_event_id"] > last_id, 20)
    return node.get("events", since=since)


def run_scenario(world):
    ana = world.add("ana")
    file_id = ana.share(saved=0)
    assert lib.wait(lambda: ana.has_copy(file_id), 30)
    fetch_and_read_events(ana, file_id, 0)
    ana.stop()
    lib.sh(f"cp -a {ana.data} {world.dir}/backup")
    assert ana.start()
    seen_id = fetch_and_read_events(ana, file_id, 0)["last_event_id"]
    ana.stop()
    restore_in_place(f"{world.dir}/backup", ana.data)
    assert ana.start()
    page = fetch_and_read_events(ana, file_id, seen_id)
    world.expect(lib.err(page) or page["events"] or page["missed_count"], "the new event is not skipped silently", page)


lib.run(run_scenario, sys.argv[1])
