"""A watch must not share another machine's delivered directory that was opened and renamed before the watch saw it.

The `.DS_Store` replaces the marked mtime, and the rename leaves the marker behind.

Steps: while the outsider ben is off, cy's subscription delivers a project's directory into his watched one. It gets a
`.DS_Store`, which --control omits, and another name.

Promise: M22. Expected: ben's watch holds it.
"""

import os
import sys

import lib
from steps import get_waiting_reason, require, run_command, share_path, write_file
from tree_steps import is_queue_idle, list_visible_names, read_tree


def run_scenario(world):
    ana, ben, cy = world.group(["ana", "ben", "cy"])
    run_command(ana, "project", "create", "heron")
    run_command(ana, "project", "add", "heron", "ana", "cy")
    require(world.converge(), "the daemons did not converge")
    os.makedirs(server := world.dir + "/server")
    run_command(cy, "subscribe", server, "--project", "heron")
    run_command(ben, "watch", server, "--quiet-period", 1)
    ben.stop()
    write_file(ana.home + "/package/script.txt")
    share_path(world, ana, ana.home + "/package", "--project", "heron")
    require(lib.wait(lambda: read_tree(server) and is_queue_idle(cy), 60), cy.get("jobs"))
    if "--control" not in sys.argv:
        write_file(server + "/package/.DS_Store")
    os.rename(server + "/package", server + "/approved")
    require(ben.start(), "the daemon did not become ready")
    require(lib.wait(lambda: list_visible_names(ben) or get_waiting_reason(ben), 60), ben.get("watches"))
    world.expect(not list_visible_names(ben), "the directory is held", list_visible_names(ben))


lib.run(run_scenario, sys.argv[1])
