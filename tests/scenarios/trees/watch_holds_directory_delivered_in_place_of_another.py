"""A watch must not share a delivered directory that takes the place of a held one, or of the watched directory.

A new version with the same sizes and with mtimes in the future passed for a `touch`. The marker beside the watched
directory was not read.

Steps: cy subscribes to a project on a file server, which the outsider ben watches.
1. ben's watch holds a delivered directory. While ben is off, it is deleted, and a version with later mtimes arrives.
2. ben watches another directory instead. While he is off, that is deleted, and a share of its name arrives.
3. ben exports a file into it.

Promise: M22. Expected: ben shares only his export.
"""

import os
import shutil
import sys
import time

import lib
from steps import get_waiting_reason, require, run_command, share_path, write_file
from tree_steps import export_marker, is_queue_idle, list_visible_names


def run_scenario(world):
    ana, ben, cy = world.group(["ana", "ben", "cy"])
    run_command(ana, "project", "create", "heron")
    run_command(ana, "project", "add", "heron", "ana", "cy")
    require(world.converge(), "the daemons did not converge")
    os.makedirs(server := world.dir + "/server")
    run_command(cy, "subscribe", server, "--project", "heron")
    rule_id = run_command(ben, "watch", server, "--quiet-period", 1)["rule_id"]

    def deliver_directory(name, modified_at):
        ben.stop()
        shutil.rmtree(f"{server}/{name}", ignore_errors=True)
        write_file(source_path := f"{ana.home}/{name}/script.txt")
        os.utime(source_path, (modified_at, modified_at))
        job_count = len(cy.get("jobs")["jobs"]) + 1
        share_path(world, ana, f"{ana.home}/{name}", "--project", "heron")
        require(lib.wait(lambda: len(cy.get("jobs")["jobs"]) == job_count and is_queue_idle(cy), 60), cy.get("jobs"))
        require(ben.start(), "the daemon did not become ready")

    def check_held(claim, name):
        has_result = lib.wait(lambda: list_visible_names(ben) or f'/{name}"' in (get_waiting_reason(ben) or ""), 60)
        world.expect(has_result and not list_visible_names(ben), claim, list_visible_names(ben))

    deliver_directory("package", time.time() - 60)
    check_held("the first version is held", "package")
    deliver_directory("package", time.time() + 36_000)
    check_held("a version with mtimes in the future is held", "package")

    run_command(ben, "unwatch", rule_id)
    os.mkdir(exports := server + "/exports")
    run_command(ben, "watch", exports, "--quiet-period", 1)
    deliver_directory("exports", time.time() - 60)
    check_held("the files of a delivered watched directory are held", "script.txt")
    export_marker(ben, exports, "zz.bin")
    world.expect(list_visible_names(ben) == ["zz.bin"], "only a later export is shared", list_visible_names(ben))


lib.run(run_scenario, sys.argv[1])
