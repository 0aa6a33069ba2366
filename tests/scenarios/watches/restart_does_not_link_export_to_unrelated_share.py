"""After a restart, a watch makes its export a version of an unrelated share with the same name.

Steps: watch ProjectB. Share ProjectA/final.bin with `share`, and stop the daemon before the watch's next poll.
Export ProjectB/final.bin, and start the daemon. The watch must not hold the export. If it does, run `touch`.
Promise: F16, F17, A7 ("Only --replaces and a watch link versions; similar names or content never do").
--control: the manual share has another name.
"""

import glob
import os
import sys

import lib
import steps

IS_CONTROL = "--control" in sys.argv


def run_scenario(world):
    sharer, fetcher = world.add("ana"), world.add("ben")
    watched_directory, export_path = f"{world.dir}/ProjectB", f"{world.dir}/ProjectB/final.bin"
    manual_path = f"{world.dir}/ProjectA/{'other' if IS_CONTROL else 'final'}.bin"
    os.mkdir(watched_directory)
    steps.write_file(manual_path)
    steps.run_command(sharer, "watch", watched_directory, "--quiet-period", 8)
    # The share has to fall between two polls, which are 4 s apart. Each poll updates `ID.listed`.
    steps.require(lib.wait(lambda: glob.glob(f"{sharer.data}/watches/*.listed"), 30, 0.02), "the watch did not poll")
    manual_id = sharer.post("share", path=manual_path)["file_id"]
    steps.require(lib.wait(lambda: manual_id in fetcher.ids(), 30, 0.02), "the share did not spread")
    sharer.stop()
    steps.write_file(export_path)
    steps.require(sharer.start(), "the daemon did not become ready")

    def is_export_shared():
        return len(fetcher.ids()) == 2

    steps.require(lib.wait(lambda: is_export_shared() or steps.get_waiting_reason(sharer), 60), "the watch is idle")
    waiting_reason = steps.get_waiting_reason(sharer)
    world.expect(not waiting_reason, "the watch does not hold the new export", waiting_reason)
    if waiting_reason:
        os.utime(export_path)
    steps.require(lib.wait(is_export_shared, 60), "the export was not shared")
    exit_code, digest, stderr = steps.fetch_file(world, fetcher, manual_id, "--latest")
    world.expect(
        digest == lib.sha(manual_path),
        "--latest of ProjectA's file delivers that file",
        f"exit_code={exit_code} is_project_b={digest == lib.sha(export_path)} {stderr}",
    )


lib.run(run_scenario, sys.argv[1])
