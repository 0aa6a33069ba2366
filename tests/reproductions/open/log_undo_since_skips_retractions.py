"""`--undo-since` silently skips a thief's retractions that the admin's device received during a catch-up.

Steps: the admin's laptop is off. ben's desktop shares 10 files, which are saved. His stolen laptop retracts each of
them. The admin's device starts, catches up, and runs `remove --device LAPTOP --force --undo-since 1d`.
Promise: M13. `--undo-since` undoes "the target's shares and retractions that this device has received within that
time".
Expected: all 10 files are listed again. A file that stays retracted loses its copies after the grace period.
--control: the admin's device is running while the files are shared, and off only while they are retracted.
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
    ana, ben, cleo, _dan = (add_device(world, name) for name in ("ana", "ben", "cleo", "dan"))
    laptop = add_device(world, "laptop", device_of=ben)
    wait_for_convergence(world, world.nodes)
    if not IS_CONTROL:
        ana.stop()
    names = [f"reel_{index}.mov" for index in range(10)]
    for name in names:
        share_file(world, ben, name)
    wait_for_convergence(world, world.live())
    ana.stop()
    for name in names:
        run_checked(laptop, "retract", name)
    wait_for_convergence(world, world.live())
    laptop.stop()
    assert ana.start()
    wait_for_convergence(world, world.live())
    time.sleep(3)

    exit_code, reply = run_json(ana, "remove", "--device", laptop.device_id, "--force", "--undo-since", "1d")
    world.say(
        "remove exited",
        exit_code,
        "with",
        len(reply.get("undone_effects", [])),
        "undone effects and warnings",
        reply.get("warnings"),
    )
    lib.wait(lambda: list_names(cleo) == names, 15, 1)
    world.expect(
        list_names(cleo) == names,
        "every retracted file is listed again",
        "missing:",
        sorted(set(names) - set(list_names(cleo))),
    )


lib.run(run_scenario, sys.argv[1])
