"""`restore FILE` (or `--undo FILE`) of one file lists every file of the same bulk retraction again.

Steps: ben shares three files from his desktop and retracts all three with one command on his laptop. An admin later
removes the laptop, and runs `restore a.mov`. With --undo, the admin runs `remove --device LAPTOP --undo a.mov` instead.
Promises: M9, M13, B7, L6. `--undo FILE` undoes "the target's share or retraction of that file".
Expected: b.mov and c.mov stay retracted on every device.
--control: the laptop retracts the files with three commands.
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


def fetch_file(world, node, selector, *options):
    return run_json(
        node, "fetch", selector, "--output", f"{node.out}/o{next(world.counter)}", "--timeout", "20", *options
    )


def wait_for_convergence(world, nodes):
    assert world.converge(nodes), "the devices did not reach one index_digest"


def run_scenario(world):
    ana, ben, cleo = (add_device(world, name) for name in ("ana", "ben", "cleo"))
    laptop = add_device(world, "laptop", device_of=ben)
    wait_for_convergence(world, world.nodes)
    names = ["a.mov", "b.mov", "c.mov"]
    for name in names:
        share_file(world, ben, name, "--tag", "season-1")
    wait_for_convergence(world, world.nodes)
    for selection in [[name] for name in names] if IS_CONTROL else [["--tag", "season-1"]]:
        assert run_checked(laptop, "retract", *selection)["is_propagated"]
    wait_for_convergence(world, world.nodes)
    assert list_names(cleo) == []

    if "--undo" in sys.argv:
        reply = run_json(ana, "remove", "--device", laptop.device_id, "--undo", "a.mov")
        world.say("undone_effects:", [effect["subject_name"] for effect in reply[1].get("undone_effects", [])])
    else:
        run_checked(ana, "remove", "--device", laptop.device_id)
        world.say("restore a.mov:", run_json(ana, "restore", "a.mov"))
    laptop.stop()
    time.sleep(5)
    wait_for_convergence(world, [ana, ben, cleo])
    listed_names = list_names(cleo)
    world.expect(set(listed_names) <= {"a.mov"}, "only a.mov is listed again", listed_names)
    exit_code, _document = fetch_file(world, cleo, "b.mov")
    world.expect(exit_code != 0, "a fetch of the retracted b.mov fails", exit_code)


lib.run(run_scenario, sys.argv[1])
