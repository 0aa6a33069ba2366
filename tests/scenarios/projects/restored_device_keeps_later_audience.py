"""A restored data directory must not share with the audiences of its backup.

Steps:
1. ben has a watch without an audience, and is backed up. He gives the watch a project, from which cy is then removed.
2. ben is restored, and starts cut off from the group. He tries to share in the project, and to reshare.
3. The partition heals, and an export arrives. ben gives the watch its project again.

Promises: M20, M22. Expected: only a share with --everyone works in step 2. The watch pauses, and cy gets no later key.
"""

import os
import shutil
import sys

import lib
from steps import get_rule, require, run_command, share_file, write_file


def list_readable_names(node):
    files = node.get("files")["files"]
    return sorted(
        file.get("private_name", file["name"]) for file in files if "private_name" in file or "project" not in file
    )


def run_scenario(world):
    ana, ben, cy = world.group(["ana", "ben", "cy"])
    run_command(ana, "project", "create", "heron")
    run_command(ana, "project", "add", "heron", "ana", "ben", "cy")
    require(world.converge(), "the group did not converge")
    directory = ben.home + "/exports"
    os.mkdir(directory)
    watch = ["watch", directory, "--quiet-period", "1"]
    rule_id = run_command(ben, *watch)["rule_id"]
    file_id, _ = share_file(world, ben, "early.bin", "--project", "heron")
    ben.stop()
    lib.sh(f"cp -a {ben.data} {ben.home}/backup")
    require(ben.start(), "the daemon did not become ready")
    run_command(ben, *watch, "--project", "heron")
    run_command(ana, "project", "remove", "heron", "cy")
    require(lib.wait(lambda: "cy" not in ben.get("projects")["projects"][0]["members"], 30), "ben lacks the roster")
    write_file(directory + "/first.bin")
    require(lib.wait(lambda: "first.bin" in list_readable_names(ana), 60), "the export was not shared")

    ben.stop()
    shutil.rmtree(ben.data)
    lib.sh(f"cp -a {ben.home}/backup {ben.data}")
    world.cut([ben])
    ben.start(ready=False)
    require(lib.wait(lambda: ben.state() == "isolated", 60), "ben is not isolated")
    share = ["share", world.source(1000), "--no-wait", "--name"]
    commands = [
        [*share, "a.bin", "--project", "heron"],
        [*share, "b.bin"],
        ["reshare", file_id],
        [*share, "memo.txt", "--everyone"],
    ]
    exit_codes = lib.parallel(lambda command: ben.cli(*command)[0], commands)
    world.expect(exit_codes == [3, 3, 3, 0], "nothing depends on the rosters of the backup", exit_codes)

    world.heal()
    require(lib.wait(lambda: ben.state() == "ready", 60), "ben did not catch up")
    write_file(directory + "/second.bin")
    lib.wait(lambda: "was removed" in (get_rule(ben)["error"] or "") or "second.bin" in list_readable_names(cy), 60)
    world.expect(get_rule(ben)["is_paused"], "the restored watch pauses", get_rule(ben))
    run_command(ben, *watch, "--project", "heron")
    require(lib.wait(lambda: get_rule(ben)["is_paused"], 10) or world.failures, "the pause is not reported")
    run_command(ben, "watches", "resume", rule_id)
    is_held = lib.wait(lambda: "second.bin" in (get_rule(ben)["waiting_reason"] or "") or world.failures, 60)
    require(is_held, "the watch does not report the export of its pause")
    write_file(directory + "/third.bin")
    world.expect(lib.wait(lambda: "third.bin" in list_readable_names(ana), 60), "the watch continues", get_rule(ben))
    require(lib.wait(lambda: cy.ids() == ana.ids(), 30), "the files did not spread")
    names = list_readable_names(cy)
    world.expect(names == ["early.bin", "memo.txt"], "the former member gets no later file of the project", names)


lib.run(run_scenario, sys.argv[1])
