"""A watch silently skips new exports after the deletion of its ID.volume file.

Steps: ana watches a directory that is a drive's mount point. The drive is unmounted for good, and she exports cut.bin
into the directory. The rule shows an error, so she deletes its ID.volume. She exports
later.bin.
Promise: A7 (a watch shares each new item once). The documents treat as existing only the items of "a volume that is
mounted over its directory for the first time".
Expected: cut.bin is shared, or the rule names it.
--control deletes ID.volume before cut.bin is exported.
"""

import glob
import os
import sys
import time

import lib

IS_CONTROL = "--control" in sys.argv


def run_scenario(world):
    ana, ben, _ = world.group(["ana", "ben", "cleo"])
    directory = f"{world.dir}/exports"
    lib.sh(f"mkdir {directory} && mount -t tmpfs -o size=16m drive {directory}")

    def list_names():
        return sorted(file["name"] for file in ben.get("files")["files"])

    def get_rule():
        return ana.get("watches")["rules"][0]

    def write_export(name):
        return lib.sh(f"head -c 50000 /dev/urandom > {directory}/{name}")

    assert ana.cli("watch", directory, "--quiet-period", "1")[0] == 0
    write_export("earlier.bin")
    assert lib.wait(lambda: "earlier.bin" in list_names(), 30)
    time.sleep(2)
    lib.sh(f"umount -l {directory}")
    assert lib.wait(lambda: get_rule()["error"], 15)
    if not IS_CONTROL:
        write_export("cut.bin")
    (volume_record_path,) = glob.glob(f"{ana.data}/**/{get_rule()['rule_id']}.volume", recursive=True)
    os.unlink(volume_record_path)
    assert lib.wait(lambda: not get_rule()["error"], 70)
    time.sleep(3)
    if IS_CONTROL:
        write_export("cut.bin")
    write_export("later.bin")
    assert lib.wait(lambda: "later.bin" in list_names(), 30)
    is_shared = lib.wait(lambda: "cut.bin" in list_names(), 10)
    world.expect(is_shared or "cut.bin" in str(get_rule()), "cut.bin is shared or named", list_names(), get_rule())


lib.run(run_scenario, sys.argv[1], os.environ.get("RECORD_DIRECTORY"))
