"""A restart of the sharer during sealing failed the share and every fetch of it.

Steps, while ben fetches each share:
1. ana's daemon is killed while `share` waits for a file. Meanwhile dan is removed, and eve joins.
2. It is stopped twice during the sealing of a directory.
3. It is killed during the sealing of a watch's item.
Promises: S3 (a share resumes under its ID), I6, A2.
Expected: each share is saved once, each command succeeds, and eve can open the first file.
"""

import os
import sys

import lib
from sealing import (
    SOURCE_BYTES,
    attach_drive,
    get_transfer,
    has_equal_content,
    start_command,
    start_fetch,
    wait_for_command,
    wait_for_offer,
    wait_for_pieces,
)
from steps import add_device, list_names, require, run_command, write_file


def run_scenario(world):
    admin, ana, ben, dan = (add_device(world, name) for name in ("admin", "ana", "ben", "dan"))
    require(world.converge(), "the daemons did not converge")

    def expect_delivery(file_id, fetch, source_path, output_path):
        drive.speed_up()
        result = wait_for_command(fetch)
        world.expect(result[0] == 0 and has_equal_content(source_path, output_path), "the fetch succeeds", result)
        status = ana.get("share", file=file_id, should_wait=True, timeout_seconds=40)
        world.expect(status.get("state") == "saved", "the share is saved", status)

    with attach_drive(world) as drive:
        path, output_path = drive.path + "/cut.mov", ben.out + "/cut.mov"
        write_file(path, SOURCE_BYTES)
        drive.slow_down()
        share, file_id = start_command(ana, "share", path), wait_for_offer(ana, "cut.mov")
        fetch = start_fetch(ana, ben, file_id, output_path)
        ana.kill()
        dan.stop()
        run_command(admin, "remove", "dan", "--force", "--yes")
        eve = add_device(world, "eve")
        completed_bytes = get_transfer(ben, file_id)["completed_bytes"]
        require(ana.start(), "ana is not ready")
        status = ana.get("share", file=file_id)
        world.expect(status["state"] == "pending", "the share is pending after the restart", status)
        world.expect(get_transfer(ben, file_id).get("completed_bytes", 0) >= completed_bytes, "ben keeps his pieces")
        expect_delivery(file_id, fetch, path, output_path)
        result = wait_for_command(share)
        world.expect((result[0], result[1].get("state")) == (0, "saved"), "the waiting client succeeds", result)
        world.expect(eve.cli("fetch", file_id, "--output", eve.out + "/cut.mov")[0] == 0, "eve has the key")

        path, output_path = drive.path + "/card", ben.out + "/card"
        for index in range(12):
            write_file(f"{path}/frames/{index}.exr", SOURCE_BYTES // 12 + index)
        write_file(path + "/.DS_Store")
        os.setxattr(path + "/frames/0.exr", "user.take", b"3")
        drive.slow_down()
        file_id = ana.post("share", path=path)["file_id"]
        fetch = start_fetch(ana, ben, file_id, output_path)
        for size_bytes in (3 * lib.MB, 5 * lib.MB):
            wait_for_pieces(ben, file_id, size_bytes)
            ana.stop()
            require(ana.start(), "ana is not ready")
        expect_delivery(file_id, fetch, path, output_path)
        exit_code = eve.cli("fetch", file_id, "--include", "*/7.exr", "--output", eve.out + "/card")[0]
        world.expect(exit_code == 0, "the table of digests is right")

        path, output_path = drive.path + "/exports/day.bin", ben.out + "/day.bin"
        write_file(path, SOURCE_BYTES)
        drive.slow_down()
        run_command(ana, "watch", drive.path + "/exports", "--quiet-period", "1s", "--include-existing")
        file_id = wait_for_offer(ana, "day.bin")
        fetch = start_fetch(ana, ben, file_id, output_path)
        ana.kill()
        require(ana.start(), "ana is not ready")
        expect_delivery(file_id, fetch, path, output_path)
        write_file(drive.path + "/exports/night.bin")
        require(lib.wait(lambda: "night.bin" in list_names(ana), 30), "the watch does not continue")
        names = list_names(ana)
        world.expect(names == ["card", "cut.mov", "day.bin", "night.bin"], "each source is shared once", names)
        kinds = {event["kind"] for event in ana.get("events", since=0)["events"]}
        world.expect(kinds == {"saved"}, "no failure is reported", kinds)


lib.run(run_scenario, sys.argv[1])
