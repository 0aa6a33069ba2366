"""After a restore of the data directory, a watch shares again the exports that it has shared since the backup,
including one that its owner has retracted.

Steps:
1. ben has a watch. His daemon stops, his data directory is backed up, and the daemon starts.
2. The watch shares wrong_cut.bin and good_cut.bin. ben retracts wrong_cut.bin. dan then joins the group.
3. ben's data directory is replaced by the backup, and his daemon starts.

Promises: L6 (a restored disk revives nothing), O8 (a restored backup needs no step), A7 (a watch shares an item once),
B14 (later joiners get no earlier keys).
Expected: the list still has only good_cut.bin, once, and dan cannot fetch wrong_cut.bin.
--control restarts ben's daemon without the restore.
"""

import os
import shutil
import sys

import lib

IS_CONTROL = "--control" in sys.argv


def run_scenario(world):
    ana, ben, cleo = [world.add(name, machine=name) for name in ("ana", "ben", "cleo")]
    assert world.converge()

    def list_names():
        return sorted(file["name"] for file in ana.get("files")["files"])

    export_directory = ben.home + "/exports"
    os.mkdir(export_directory)
    assert not lib.err(ben.post("watches", directory=export_directory, quiet_period="1s"))
    ben.stop()
    lib.sh(f"cp -a {ben.data} {world.dir}/backup")
    assert ben.start()
    for name in ("wrong_cut.bin", "good_cut.bin"):
        shutil.move(world.source(100_000), f"{export_directory}/{name}")
        assert lib.wait(lambda: ben.get("share", file=name).get("state") == "saved", 40)
    assert ben.cli("retract", "wrong_cut.bin")[0] == 0
    dan = world.add("dan", machine="dan")
    assert world.converge() and list_names() == ["good_cut.bin"]
    ben.stop()
    if not IS_CONTROL:
        shutil.rmtree(ben.data)
        lib.sh(f"cp -a {world.dir}/backup {ben.data}")
    assert ben.start()
    lib.wait(lambda: len(list_names()) == 3, 20)
    world.expect(list_names() == ["good_cut.bin"], "the restore changes no list", list_names())
    result = dan.cli("fetch", "wrong_cut.bin", "--output", dan.out + "/wrong_cut.bin", "--timeout", 10)
    world.expect(result[0] != 0, "a later joiner cannot fetch the retracted export", result)
    result = cleo.cli("fetch", "good_cut.bin", "--output", cleo.out + "/good_cut.bin", "--timeout", 20)
    world.expect(result[0] == 0, "the name of the other export is still unique", result)


lib.run(run_scenario, sys.argv[1])
