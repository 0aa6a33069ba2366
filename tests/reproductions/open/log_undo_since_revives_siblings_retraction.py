"""`--undo-since` for one device revives a file that ANOTHER, still current device retracted before that period.

Steps (grace_period is 20 s in place of 7 days): ben's desktop shares old.mov, and his laptop retracts it. One holder is
off, and learns that 18 s later. After the grace period, the desktop's daemon repeats the retraction by itself. Then the
desktop is stolen, and 26 s after the retraction the admin runs `remove --device DESKTOP --keep-admitted --force
--undo-since 15`.
Promises: L6, M9 (removing an author undoes no accepted retraction), B7.
Expected: old.mov stays retracted.
--control: the removal has `--undo-since 2`, which does not include the automatic repetition.
"""

import json
import sys
import time

import lib

IS_CONTROL = "--control" in sys.argv


def add_device(world, name, **options):
    return world.add(name, machine=name, **options)


def run_json(node, *arguments):
    """Returns the exit code and the JSON document of one command."""
    exit_code, stdout, stderr = node.cli("--json", *arguments)
    return exit_code, json.loads(stdout) if stdout else {"stderr": stderr}


def run_checked(node, *arguments):
    exit_code, document = run_json(node, *arguments)
    assert exit_code == 0, f"{node.name}: {arguments} exited {exit_code}: {document}"
    return document


def share_file(world, node, name, *options):
    """Shares 50 kB of random data as `name`, waits until it is saved, and returns the file ID."""
    return run_checked(node, "share", world.source(50_000), "--name", name, "--timeout", "60", *options)["file_id"]


def list_names(node):
    return sorted(file["name"] for file in run_checked(node, "list")["files"])


def wait_for_convergence(world, nodes):
    assert world.converge(nodes), "the devices did not reach one index_digest"


def run_scenario(world):
    world.settings["grace_period"] = "20s"
    ana, ben, cleo = (add_device(world, name) for name in ("ana", "ben", "cleo"))
    laptop = add_device(world, "laptop", device_of=ben)
    wait_for_convergence(world, world.nodes)
    share_file(world, ben, "old.mov", "--copies", "4")
    wait_for_convergence(world, world.nodes)
    cleo.stop()
    run_checked(laptop, "retract", "old.mov")
    time.sleep(18)
    assert cleo.start()
    time.sleep(8)
    ben.stop()
    reply = run_checked(
        ana, "remove", "--device", ben.device_id, "--keep-admitted", "--force", "--undo-since", 2 if IS_CONTROL else 15
    )
    world.say(
        "undone_effects:",
        [(effect["kind"], effect["subject_name"]) for effect in reply["undone_effects"]],
        reply["warnings"],
    )
    time.sleep(5)
    wait_for_convergence(world, [ana, cleo, laptop])
    world.expect(list_names(cleo) == [], "old.mov stays retracted", list_names(cleo))


lib.run(run_scenario, sys.argv[1])
