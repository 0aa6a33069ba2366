"""The process that completes a resumed share never saw its request, and must keep its audience and recipient.

Steps: ana shares a file in a project, addressed to ben, who is off. Her daemon restarts during sealing.
Promises: S3, M19.
Expected: ben's subscription delivers the file, and cleo, who is not in the project, has neither its name nor its key.
"""

import os
import sys

import lib
from sealing import SOURCE_BYTES, attach_drive, has_equal_content, wait_for_pieces
from steps import add_device, fetch_file, require, run_command, write_file


def run_scenario(world):
    ana, ben, cleo = (add_device(world, name) for name in ("ana", "ben", "cleo"))
    run_command(ana, "project", "create", "alpha")
    run_command(ana, "project", "add", "alpha", "ana", "ben")
    require(world.converge(), "the daemons did not converge")
    run_command(ben, "subscribe", ben.out, "--addressed")
    ben.stop()
    with attach_drive(world) as drive:
        path, output_path = drive.path + "/zebra.mov", ben.out + "/zebra.mov"
        write_file(path, SOURCE_BYTES)
        drive.slow_down()
        file_id = run_command(ana, "share", path, "--project", "alpha", "--to", "ben", "--no-wait")["file_id"]
        wait_for_pieces(ana, file_id)
        ana.kill()
        require(not ana.has_copy(file_id), "sealing has ended")
        drive.speed_up()
        require(ben.start(ready=False) and ana.start(), "the daemons did not start")
        status = ana.get("share", file=file_id, should_wait=True, timeout_seconds=40)
        world.expect(status.get("state") == "saved", "the share is saved", status)
        is_delivered = lib.wait(lambda: os.path.exists(output_path), 30) and has_equal_content(path, output_path)
        world.expect(is_delivered, "ben receives it")
    require(lib.wait(lambda: file_id in cleo.ids(), 30), "cleo lacks the share")
    files = cleo.get("files")["files"]
    world.expect(
        [file["project"] for file in files] == ["alpha"] and "zebra" not in str(files), "cleo has no name", files
    )
    result = fetch_file(world, cleo, file_id)
    world.expect(result[:2] == (5, None), "cleo has no key", result)


lib.run(run_scenario, sys.argv[1])
