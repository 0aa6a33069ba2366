"""After a restore, a watch does not link a new export to its share since the backup, so `--latest` gives the old cut.

Steps:
1. ben's data directory and his empty watched directory are backed up. The watch then shares cut.bin.
2. His disk is replaced, and both directories are restored. He exports cut.bin again.
3. ana fetches the first share with --latest.

Promises: A10, F17, O8. Expected: the new export. --control does not restore the data directory.
"""

import os
import sys

import lib
import steps


def run_scenario(world):
    ana, ben, _cleo = (steps.add_device(world, name) for name in ("ana", "ben", "cleo"))
    assert world.converge()
    directory = f"{ben.home}/exports"
    os.mkdir(directory)
    steps.run_command(ben, "watch", directory, "--quiet-period", 1)
    ben.stop()
    lib.sh(f"cp -a {ben.data} {ben.home}/backup")
    assert ben.start()
    steps.write_file(f"{directory}/cut.bin")
    assert lib.wait(ana.ids, 60)
    (first_id,) = ana.ids()
    assert ben.get("share", file=first_id, should_wait=True, timeout_seconds=50)["state"] == "saved"
    ben.stop()
    os.unlink(f"{directory}/cut.bin")
    if "--control" not in sys.argv:
        lib.sh(f"rm -r {ben.data} && cp -a {ben.home}/backup {ben.data}")
    assert ben.start()
    # The watch has reviewed the directory once it has shared or held another item.
    steps.write_file(f"{directory}/other.bin")
    assert lib.wait(lambda: "other.bin" in steps.list_names(ana) or steps.get_waiting_reason(ben), 60)
    steps.write_file(f"{directory}/cut.bin", 2000)
    assert lib.wait(lambda: steps.list_names(ana).count("cut.bin") == 2, 60)
    exit_code, digest, stderr = steps.fetch_file(world, ana, first_id, "--latest")
    details = exit_code, stderr, ana.cli("versions", "cut.bin")
    world.expect(digest == lib.sha(f"{directory}/cut.bin"), "--latest gives the new export", *details)


lib.run(run_scenario, sys.argv[1], os.environ.get("RECORD_DIRECTORY"))
