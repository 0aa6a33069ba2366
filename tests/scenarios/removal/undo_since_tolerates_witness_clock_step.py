"""A corrected clock on one witness makes `remove --undo-since` list the thief's share and omit a retracted file.

Steps: ana is off. ben saves cut.mov. Later the thief, on ben's device, retracts it and shares fake.mov. cleo's wall
clock, which was one hour behind, is corrected. The thief retracts fake.mov. ana starts, and removes the device with
--undo-since.
Promise: M13. Expected: cut.mov is listed again or the command warns, and fake.mov stays unlisted. Needs libfaketime.
--control leaves cleo's clock one hour behind.
"""

import glob
import os
import sys
import time

import lib
from steps import add_device, require, run_command, share_file


def write_clock_offset(path, offset_seconds):
    with open(path + ".new", "w") as file:
        file.write(f"{offset_seconds:+}\n")
    os.replace(path + ".new", path)


def run_scenario(world):
    ana, ben, cleo, dan = (add_device(world, name) for name in ("ana", "ben", "cleo", "dan"))
    add_device(world, "laptop", device_of=ben)
    (library_path,) = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
    offset_path, build_command = f"{world.dir}/clock-offset", cleo.command
    write_clock_offset(offset_path, -3600)
    variables = [f"LD_PRELOAD={library_path}", f"FAKETIME_TIMESTAMP_FILE={offset_path}", "FAKETIME_NO_CACHE=1"]
    variables += ["FAKETIME_DONT_FAKE_MONOTONIC=1", "NO_FAKE_STAT=1"]
    cleo.stop()
    cleo.command = lambda *arguments: ["env", *variables, *build_command(*arguments)]
    require(cleo.start() and world.converge(), "cleo did not become ready")
    cleo.command = build_command

    ana.stop()
    cut_id, _ = share_file(world, ben, "cut.mov")
    require(world.converge(), "no convergence after the share")
    time.sleep(10)  # The share precedes the period that is undone.
    start_time = time.monotonic()
    run_command(ben, "retract", cut_id)
    fake_id, _ = share_file(world, ben, "fake.mov")
    require(world.converge(), "no convergence after the thief's share")
    time.sleep(1)  # The audit record is written asynchronously.
    if "--control" not in sys.argv:
        write_clock_offset(offset_path, 0)
    run_command(ben, "retract", fake_id)
    require(ana.start() and world.converge(), "ana did not catch up")
    age = f"{round(time.monotonic() - start_time) + 7}s"
    result = ana.cli("remove", "--device", ben.device_id, "--keep-admitted", "--undo-since", age, "--force", "--yes")
    require(result[0] == 0, result)
    is_listed = lib.wait(lambda: cut_id in dan.ids(), 10)
    world.expect(is_listed or "stay retracted" in result[2], "cut.mov is listed again, or the command warns", result)
    world.expect(fake_id not in dan.ids(), "the thief's fake.mov stays unlisted")


if __name__ == "__main__":
    lib.run(run_scenario, sys.argv[1])
