"""A watch must not share another machine's delivered directory because Finder has written into it.

Only the mtime of that directory shows that it is an output, and a new `.DS_Store` replaces that mtime.

Steps: cy's subscription delivers a project's directory to a file server. It gets a `.DS_Store` before the watch of the
outsider ben has decided about it.

Promise: M22. Expected: ben shares nothing of it.
"""

import os
import sys

import lib
from steps import require, run_command, write_file
from tree_steps import export_marker, is_queue_idle, list_visible_names, read_tree


def run_scenario(world):
    ana, ben, cy = world.group(["ana", "ben", "cy"])
    run_command(ana, "project", "create", "heron")
    run_command(ana, "project", "add", "heron", "ana", "cy")
    require(world.converge(), "the daemons did not converge")
    os.makedirs(server := world.dir + "/server")
    run_command(cy, "subscribe", server, "--project", "heron")
    run_command(ben, "watch", server, "--recursive", "--quiet-period", 1)
    ben.stop()
    write_file(ana.home + "/package/script.txt")
    run_command(ana, "share", ana.home + "/package", "--project", "heron", "--no-wait")
    require(lib.wait(lambda: read_tree(server) and is_queue_idle(cy), 60), cy.get("jobs"))
    if "--control" not in sys.argv:
        write_file(server + "/package/.DS_Store")
    require(ben.start(), "the daemon did not become ready")
    export_marker(ben, server, "zz.bin")
    world.expect(list_visible_names(ben) == ["zz.bin"], "the directory is held", list_visible_names(ben))


lib.run(run_scenario, sys.argv[1])
