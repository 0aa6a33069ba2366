"""The audit record shows that a discarded file was restored.

`restore` signs a further removal that names the share, and the record showed only that removal.

Steps: ben, who has one file, is removed. ana discards it, and restores it.

Expected: both devices record one removal, the discard and the restoration of that file.
"""

import sys

import lib
from steps import require, run_command, share_file


def run_scenario(world):
    ana, ben, cy = world.group(["ana", "ben", "cy"])
    file_id, _ = share_file(world, ben, "cut.mov", "--copies", 3)

    def list_actions(node):
        records = run_command(node, "audit")["records"]
        return [[it["action"], it.get("file_id")] for it in records if it["action"] in ("remove", "discard", "restore")]

    def run_step(record_count, *arguments):
        run_command(ana, *arguments)
        is_recorded = lib.wait(lambda: all(len(list_actions(node)) >= record_count for node in (ana, cy)), 60)
        require(is_recorded, f"{arguments[0]} has no record")

    run_step(1, "remove", "ben", "--force")
    ben.stop()
    run_step(2, "discard", "--from", "ben")
    run_step(3, "restore", file_id)
    for node in ana, cy:
        expected = [["remove", None], ["discard", file_id], ["restore", file_id]]
        world.expect(list_actions(node) == expected, f"{node.name} records a restoration", list_actions(node))


lib.run(run_scenario, sys.argv[1])
