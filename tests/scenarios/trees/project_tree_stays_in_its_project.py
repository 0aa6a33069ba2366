"""Neither the paths nor the files of a project's tree reach an outsider through other rules.

Steps:
1. ana watches a tree for a project, and tries an outer recursive watch for the group. She configures one nevertheless.
2. cy subscribes with paths into a directory that the outsider ben watches recursively, as on a file server.

Promises: M22, A15. Expected: cy gets the tree, and ben's and the outer watch share nothing of it.
"""

import os
import sys

import lib
from steps import get_waiting_reason, require, run_command, write_file
from tree_steps import export_marker, is_queue_idle, list_visible_names, read_tree, write_frames


def run_scenario(world):
    ana, ben, cy = world.group(["ana", "ben", "cy"])
    run_command(ana, "project", "create", "heron")
    run_command(ana, "project", "add", "heron", "ana", "cy")
    require(world.converge(), "the daemons did not converge")
    shows, server, options = ana.home + "/shows", world.dir + "/server", ["--recursive", "--quiet-period", "1"]
    os.makedirs(heron := shows + "/2027/heron")
    os.makedirs(server)
    run_command(ana, "watch", heron, *options, "--project", "heron")
    exit_code, _, message = ana.cli("watch", shows, *options, "--pattern", "*.bin")
    world.expect(exit_code == 2 and "another audience" in message, "the outer watch is refused", exit_code, message)
    ana.stop()
    with open(ana.data + "/config.toml", "a") as file:
        file.write(f'[[watch]]\ndirectory = "{shows}"\nrecursive = true\nquiet_period = "1s"\n')
        file.write("include_existing = true\n")
    require(ana.start(), "the daemon did not become ready")
    run_command(cy, "subscribe", server, "--preserve-paths", "--project", "heron")
    run_command(ben, "watch", server, "--recursive", "--quiet-period", 3)

    write_file(heron + "/day1/clip.bin")
    write_frames(heron + "/vfx/sh010", [1, 2, 3])
    write_file(ana.home + "/package/docs/script.txt")
    run_command(ana, "share", ana.home + "/package", "--project", "heron")
    expected = read_tree(heron) | {"package/docs/script.txt": lib.sha(ana.home + "/package/docs/script.txt")}
    world.expect(lib.wait(lambda: is_queue_idle(cy) and read_tree(server) == expected, 60), "cy has the tree")
    names = [file["private_name"] for file in run_command(cy, "list", "--prefix", "vfx")["files"]]
    world.expect(names == ["vfx/sh010"], "a prefix matches private names", names)
    world.expect(not run_command(ben, "list", "--prefix", "vfx")["files"], "but not for an outsider")
    export_marker(ana, shows, "zz1.bin")
    export_marker(ben, server, "zz2.bin")
    require(lib.wait(lambda: ben.ids() == ana.ids(), 60), "the daemons did not converge")
    names = list_visible_names(ben)
    world.expect(names == ["zz1.bin", "zz2.bin"], "the group gets only its exports", names, get_waiting_reason(ben))


lib.run(run_scenario, sys.argv[1])
