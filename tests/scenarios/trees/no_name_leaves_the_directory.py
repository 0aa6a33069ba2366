"""Whatever a share is named, a subscription that preserves paths writes it below its directory and replaces nothing.

Steps:
1. ben's directory has a file, a link to another directory, and a copy of a data directory. ana shares files whose names
   run into those, go up, are absolute, differ only in case or normalization, or are very deep or long.
2. While a job waits for a seeder, cy replaces its directory with a link, and later deletes that.
3. cy tries to combine the subscription with watches.

Promise: A16. Expected: each file arrives once inside the directory, and everything else is unchanged.
"""

import os
import sys

import lib
from steps import require, run_command, share_file, write_file
from tree_steps import is_queue_idle, read_tree

PATHS = {
    "../up.bin": "_./up.bin",
    "/absolute//a.bin": "absolute/a.bin",
    "link/a.bin": "link_directory/a.bin",
    "link/b.bin": "link_directory/b.bin",
    "file/a.bin": "file_directory/a.bin",
    "backup/jobs/1.json": "backup_directory/jobs/1.json",
    ".hidden/./a\\b.bin": "_hidden/_/a_b.bin",
    "day/caf\u00e9.bin": "day/caf\u00e9.bin",
    "day/CAFE\u0301.bin": None,
    "day": None,
    "///": "___",
    "d/" * 500 + "deep.bin": None,
    "x" * 700 + "/" + "y" * 300: "x" * 255 + "/" + "y" * 255,
}


def run_scenario(world):
    ana, ben = world.group(["ana", "ben"])
    cy = world.add("cy", quota="1 kB")
    root, outside = ben.home + "/area/show", ben.home + "/area/outside"
    for path in [root + "/file", root + "/backup/identity", root + "/backup/config.toml", outside + "/a.bin"]:
        write_file(path)
    os.symlink(outside, root + "/link")
    existing = read_tree(ben.home + "/area")
    rule_id = run_command(ben, "subscribe", root, "--preserve-paths")["rule_id"]
    digests = {}
    for name in PATHS:
        digests[name] = share_file(world, ana, name, size_bytes=2000)[1]
    is_complete = lib.wait(lambda: len(ben.get("jobs")["jobs"]) == len(PATHS) and is_queue_idle(ben), 60)
    world.expect(is_complete, "every job completes", [job for job in ben.get("jobs")["jobs"] if job["reason"]])
    tree = read_tree(ben.home + "/area")
    world.expect(existing.items() <= tree.items(), "nothing is replaced")
    added = {path: digest for path, digest in tree.items() if path not in existing}
    world.expect(sorted(added.values()) == sorted(digests.values()), "each file arrives once", sorted(added))
    world.expect(all(path.startswith("show/") for path in added), "all are inside", sorted(added))
    for name, path in PATHS.items():
        world.expect(not path or added.get("show/" + path) == digests[name], f"{name[:20]!r} has its documented path")

    run_command(ben, "unsubscribe", rule_id)
    _, digest = share_file(world, ana, "late/a.bin")
    require(world.converge(), "the daemons did not converge")
    ana.stop()
    ben.stop()
    run_command(cy, "subscribe", cy.out, "--preserve-paths", "--include-existing", "--pattern", "late/*")
    require(lib.wait(lambda: os.path.isdir(cy.out + "/late"), 60), cy.get("subscriptions"))
    os.rename(cy.out + "/late", cy.home + "/moved")
    os.symlink(cy.home + "/moved", cy.out + "/late")
    require(ana.start(), "the daemon did not become ready")
    has_reason = lib.wait(lambda: "symbolic link" in (cy.get("jobs")["jobs"][0]["reason"] or ""), 60)
    world.expect(has_reason and not read_tree(cy.home + "/moved"), "a job follows no later link", cy.get("jobs"))
    os.remove(cy.out + "/late")
    world.expect(lib.wait(lambda: read_tree(cy.out) == {"late/a.bin": digest}, 60), "it continues", cy.get("jobs"))

    for directory in [cy.out + "/late", cy.out, os.path.dirname(cy.out)]:
        exit_code, _, message = cy.cli("watch", directory, "--recursive")
        world.expect(exit_code == 2 and "share again" in message, "a watch on the outputs is refused", message)


lib.run(run_scenario, sys.argv[1])
