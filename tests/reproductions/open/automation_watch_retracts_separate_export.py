"""A watch retracts a finished, saved export when a separate export starts with the same bytes.

Steps: export reel.edl with 3 events and wait until it is saved. Move it out of the watched directory, which stays
empty for 10 quiet periods. Export a new reel.edl (a new inode) that has a fourth event at its end.
Promise: A10 (the earlier share is retracted only if the export merely continued). docs/commands.md: the first is
retracted "if files were only added or appended to. Any other change is a new export, and both shares stay".
Expected: both versions stay listed.
--control: the second export also changes its title line.
"""

import os
import sys
import time

from lib import run, wait

IS_CONTROL = "--control" in sys.argv


def export_edl(path, title, event_count):
    with open(f"{path}.tmp", "w") as file:
        file.write(f"TITLE: {title}\nFCM: NON-DROP FRAME\n\n")
        for index in range(1, event_count + 1):
            file.write(f"{index:03}  A001 V C 00:00:00:00 00:00:01:00 01:00:{index:02}:00 01:00:{index + 1:02}:00\n")
    os.rename(f"{path}.tmp", path)


def run_scenario(world):
    sharer, reader, _ = world.group(["ana", "ben", "cy"])
    directory = f"{world.dir}/exports"
    os.mkdir(directory)
    assert sharer.cli("watch", directory, "--quiet-period", "1")[0] == 0
    export_edl(f"{directory}/reel.edl", "reel", 3)
    assert wait(reader.ids, 30), "the watch did not share the first export"
    (first_id,) = reader.ids()
    assert sharer.get("share", file=first_id, should_wait=True, timeout_seconds=30)["state"] == "saved"
    os.rename(f"{directory}/reel.edl", f"{world.dir}/approved.edl")
    time.sleep(10)
    export_edl(f"{directory}/reel.edl", "other" if IS_CONTROL else "reel", 4)
    assert wait(lambda: reader.ids() - {first_id}, 30), "the watch did not share the second export"
    wait(lambda: first_id not in reader.ids(), 6)
    exit_code = reader.cli("fetch", first_id, "--output", f"{reader.out}/first.edl", "--timeout", "20")[0]
    world.expect(first_id in reader.ids(), "the first export stays listed", f"its fetch exits {exit_code}")


run(run_scenario, sys.argv[1])
