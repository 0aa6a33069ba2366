"""A name must not select an earlier cut because the sharer of a later, unreadable one has a slow clock.

Steps: ana shares cut.mov in a project, and removes ben. cy, whose clock is an hour behind, shares another cut.mov.

Promise: M21. Expected: ben's fetch of the name is refused. dee, who joins afterwards, gets her first file by its name.
Needs libfaketime.
"""

import glob
import sys

import lib
from steps import fetch_file, require, run_command, share_file


def run_scenario(world):
    ana, ben, cy, dee = world.group(["ana", "ben", "cy", "dee"])
    (library_path,) = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
    variables = [f"LD_PRELOAD={library_path}", "FAKETIME=-3600", "FAKETIME_DONT_FAKE_MONOTONIC=1", "NO_FAKE_STAT=1"]
    build_command = cy.command
    cy.stop()
    cy.command = lambda *arguments: ["env", *variables, *build_command(*arguments)]
    require(cy.start(), "the daemon did not become ready")
    run_command(ana, "project", "create", "heron")
    run_command(ana, "project", "add", "heron", "ana", "ben", "cy")
    share_file(world, ana, "cut.mov", "--project", "heron")
    run_command(ana, "project", "remove", "heron", "ben")
    has_roster = lib.wait(lambda: [p["members"] for p in cy.get("projects")["projects"]] == [["ana", "cy"]], 30)
    require(has_roster, "cy lacks the roster")
    later_id, _ = share_file(world, cy, "cut.mov", "--project", "heron")
    require(lib.wait(lambda: later_id in ben.ids(), 30), "the file did not spread")
    exit_code, digest, message = fetch_file(world, ben, "cut.mov")
    world.expect((exit_code, digest) == (5, None), "the name is refused", exit_code, message)

    run_command(ana, "project", "add", "heron", "dee")
    file_id, expected_digest = share_file(world, ana, "mix.wav", "--project", "heron")
    require(lib.wait(lambda: file_id in dee.ids(), 30), "the file did not spread")
    result = fetch_file(world, dee, "mix.wav")
    world.expect(result[1] == expected_digest, "files of earlier rosters refuse no name", result)


lib.run(run_scenario, sys.argv[1])
