"""After a restore, a watch makes a later export a version of an unrelated manual share with the same name.

Steps: watch ProjectB, and back up the data directory. Share ProjectA/final.bin with `share`. Restore the backup.
After the watch has resumed, export ProjectB/final.bin.
Promise: F16, F17, A7. --control restarts the daemon without a restore.
"""

import os
import sys

import lib
import steps

IS_CONTROL = "--control" in sys.argv


def run_scenario(world):
    sharer, fetcher = world.add("ana"), world.add("ben")
    watched_directory, manual_path = f"{world.dir}/ProjectB", f"{world.dir}/ProjectA/final.bin"
    os.mkdir(watched_directory)
    steps.write_file(manual_path)
    steps.run_command(sharer, "watch", watched_directory, "--quiet-period", 1)
    sharer.stop()
    lib.sh(f"cp -a {sharer.data} {sharer.home}/backup")
    steps.require(sharer.start(), "the daemon did not become ready")
    manual_id = sharer.post("share", path=manual_path)["file_id"]
    steps.require(lib.wait(lambda: fetcher.has_copy(manual_id), 60), "the share did not spread")

    def export_file(name):
        """Runs `touch` if the watch holds the export."""
        path, file_count = f"{watched_directory}/{name}", len(fetcher.ids())
        steps.write_file(path)
        lib.wait(lambda: len(fetcher.ids()) > file_count or name in (steps.get_waiting_reason(sharer) or ""), 60)
        if len(fetcher.ids()) == file_count:
            world.say("the watch holds", name)
            os.utime(path)
        steps.require(lib.wait(lambda: len(fetcher.ids()) > file_count, 60), f"{name} was not shared")

    export_file("before.bin")
    sharer.stop()
    if not IS_CONTROL:
        lib.sh(f"cd {sharer.home} && rm -r d && cp -a backup d")
    steps.require(sharer.start(), "the daemon did not become ready")
    export_file("after.bin")
    export_file("final.bin")
    exit_code, digest, stderr = steps.fetch_file(world, fetcher, manual_id, "--latest")
    world.expect(
        digest == lib.sha(manual_path),
        "--latest of ProjectA's file delivers that file",
        f"exit_code={exit_code} is_project_b={digest == lib.sha(f'{watched_directory}/final.bin')} {stderr}",
    )


lib.run(run_scenario, sys.argv[1])
