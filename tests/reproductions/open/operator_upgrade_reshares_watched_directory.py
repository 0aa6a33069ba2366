"""After an upgrade from 3583b36, a watch shares an unchanged directory again, although its owner has retracted it.

Steps:
1. During a rolling upgrade, ana (upgraded) shares a directory. ben (3583b36) fetches it, which also writes the hidden
   file .reelswarm-digests. He adds a file, and moves the directory into his watched directory as `graded`.
2. The watch shares it. ben retracts that share.
3. ben's device is upgraded. No file changes.

Promises: O9, A7 (a watch shares an item once), L6. Expected: `graded` stays unlisted.
--control restarts ben's daemon with 3583b36 instead of upgrading it.
"""

import os
import shutil
import sys

import lib

IS_CONTROL = "--control" in sys.argv


def run_scenario(world):
    new_binary, old_binary = world.binary, os.environ["REELSWARM_3583B36_BINARY"]
    ana, _cleo = [world.add(name, machine=name) for name in ("ana", "cleo")]
    world.binary = old_binary
    ben = world.add("ben", machine="ben")

    def list_names(node):
        return sorted(file["name"] for file in node.get("files")["files"])

    source_directory, export_directory = world.dir + "/reel", ben.home + "/exports"
    os.mkdir(source_directory), os.mkdir(export_directory)
    shutil.move(world.source(50_000), source_directory + "/clip.bin")
    file_id = ana.post("share", path=source_directory)["file_id"]
    assert not lib.err(ben.post("fetch", file=file_id, path=ben.out + "/reel", timeout_seconds=30))
    assert not lib.err(ben.post("watches", directory=export_directory, quiet_period="1s"))
    shutil.move(world.source(1000), ben.out + "/reel/grade.bin")
    os.rename(ben.out + "/reel", export_directory + "/graded")
    assert lib.wait(lambda: ben.get("share", file="graded").get("state") == "saved", 40)
    assert not lib.err(ben.post("retract", file="graded"))
    assert lib.wait(lambda: list_names(ana) == ["reel"], 20)
    ben.stop()
    world.binary = old_binary if IS_CONTROL else new_binary
    assert ben.start()
    lib.wait(lambda: list_names(ana) != ["reel"], 15)
    world.expect(list_names(ana) == ["reel"], "the retracted directory stays unlisted", list_names(ana))


lib.run(run_scenario, sys.argv[1])
