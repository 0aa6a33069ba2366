"""After a restore, a watch does not link an export to its own share, if the item's stack in the backup was retracted.

Steps: a watch shares cut.bin. Back up the data directory. Retract that share, and export cut.bin again, which starts
a new stack. Restore the backup, and export a third cut.bin.
Expected: --latest of the second share delivers the third export.
Promise: F16, F17, A7, and docs/commands.md ("After a restore, it recognizes its shares since the backup by a mark").
--control restarts the daemon without a restore.
"""

import os
import sys

import lib
import steps


def run_scenario(world):
    sharer, fetcher = world.add("ana"), world.add("ben")
    directory = f"{world.dir}/exports"
    os.mkdir(directory)
    steps.run_command(sharer, "watch", directory, "--quiet-period", 1)

    def export_file(name, size_bytes):
        known_ids = fetcher.ids()
        steps.write_file(f"{directory}/{name}", size_bytes)
        steps.require(lib.wait(lambda: fetcher.ids() - known_ids, 60), f"{name} was not shared")
        (file_id,) = fetcher.ids() - known_ids
        steps.require(lib.wait(lambda: fetcher.has_copy(file_id), 60), f"{name} did not spread")
        return file_id

    first_id = export_file("cut.bin", 1000)
    sharer.stop()
    lib.sh(f"cp -a {sharer.data} {sharer.home}/backup")
    steps.require(sharer.start(), "the daemon did not become ready")
    steps.run_command(sharer, "retract", first_id)
    second_id = export_file("cut.bin", 2000)
    sharer.stop()
    if "--control" not in sys.argv:
        lib.sh(f"cd {sharer.home} && rm -r d && cp -a backup d")
    steps.require(sharer.start(), "the daemon did not become ready")
    # The share of another item shows that the watch has reviewed the directory.
    lib.wait(lambda: steps.get_waiting_reason(sharer), 3)
    export_file("other.bin", 500)
    export_file("cut.bin", 3000)
    exit_code, digest, stderr = steps.fetch_file(world, fetcher, second_id, "--latest")
    world.expect(
        digest == lib.sha(f"{directory}/cut.bin"),
        "--latest delivers the third export",
        f"exit_code={exit_code} {stderr}",
    )


lib.run(run_scenario, sys.argv[1])
