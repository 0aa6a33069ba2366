"""The audit record should show that a discarded file was restored.

Bug: `restore` signs a further removal that names the share, and the record shows only that removal.
Steps: ben is removed. ana discards his file, and restores it.

Expected: the last record names the file, and there is one removal.
"""

import sys

import lib
from steps import require, run_command, share_file


def run_scenario(world):
    ana, ben, _ = world.group(["ana", "ben", "cy"])
    file_id, _ = share_file(world, ben, "cut.mov", "--copies", 3)
    run_command(ana, "remove", "ben", "--force")
    ben.stop()
    run_command(ana, "discard", "--from", "ben")
    run_command(ana, "restore", file_id)

    def list_records():
        return run_command(ana, "audit")["records"]

    require(lib.wait(lambda: "discard" in [it["action"] for it in list_records()[:-1]], 30), "no record follows")
    records = list_records()
    actual = [records[-1].get("file_id"), sum(record["action"] == "remove" for record in records)]
    world.expect(actual == [file_id, 1], "the record shows a restoration", records[-1])


lib.run(run_scenario, sys.argv[1])
