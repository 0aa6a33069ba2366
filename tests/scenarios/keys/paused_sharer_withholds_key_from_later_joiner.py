"""After a pause of its virtual machine, a sharer gives the key of a saved file to a member who joined after the share.

Steps: ben saves a file. His machine is paused: the daemon gets SIGSTOP, and libfaketime omits the pause from its
clocks, as a guest does until NTP steps its wall clock. eve joins. ben resumes 15 s later.
Promise: B14. Expected: eve's fetch exits 5. Needs libfaketime.
--control lets ben's clocks run during the pause.
"""

import glob
import os
import sys
import time

import lib
from steps import add_device, fetch_file, require, share_file


def write_clock_offset(path, offset_seconds):
    with open(path + ".new", "w") as file:
        file.write(f"{offset_seconds:+.3f}\n")
    os.replace(path + ".new", path)


def run_scenario(world):
    _, ben, _ = (add_device(world, name) for name in ("ana", "ben", "cleo"))
    (library_path,) = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
    offset_path, build_command = f"{world.dir}/clock-offset", ben.command
    write_clock_offset(offset_path, 0)
    variables = [f"LD_PRELOAD={library_path}", f"FAKETIME_TIMESTAMP_FILE={offset_path}", "FAKETIME_NO_CACHE=1"]
    ben.stop()
    ben.command = lambda *arguments: ["env", *variables, "NO_FAKE_STAT=1", *build_command(*arguments)]
    require(ben.start() and world.converge(), "ben did not become ready")
    ben.command = build_command
    share_time = time.monotonic()
    file_id, digest = share_file(world, ben, "cut.mov")
    require(world.converge(), "no convergence after the share")

    ben.pause()
    pause_time = time.monotonic()
    time.sleep(1)
    eve = add_device(world, "eve")
    require(fetch_file(world, eve, file_id)[0] == 5, "eve has the key before ben resumes")
    time.sleep(15 + pause_time - share_time)
    if "--control" not in sys.argv:
        # The margin keeps the monotonic clock from going backwards.
        write_clock_offset(offset_path, pause_time - time.monotonic() + 0.1)
    ben.resume()
    require(world.converge(), "no convergence after the pause")
    results = []
    lib.wait(lambda: results.append(fetch_file(world, eve, file_id)) or results[-1][0] == 0, 15, 1)
    exit_code, output_digest, _ = results[-1]
    world.expect(exit_code == 5, "eve has no key", f"exit {exit_code}, has the plaintext: {output_digest == digest}")


if __name__ == "__main__":
    lib.run(run_scenario, sys.argv[1])
