"""Undoing a thief's retraction lists the file again, but drops the keys that an earlier `reshare` gave.

Steps: ben shares cut.mov. dan joins later, ben runs `reshare`, and dan can read the file. ben's device, now stolen,
retracts it. The admin runs `remove --device ID --force --undo cut.mov`, which exits 0 without a warning. With
--restore, the admin runs `remove` and then `restore cut.mov` instead.
Promises: M13 (`--undo` reverts a thief's retraction), M5 (`reshare` gives the key), M9.
Expected: dan can fetch cut.mov by name again, at the latest after the admin has run `unconfirmed` and `confirm`.
--control: the device is removed without having retracted the file.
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
    wait_for_convergence(world, world.nodes)
    file_id = share_file(world, ben, "cut.mov")
    dan = add_device(world, "dan")
    wait_for_convergence(world, world.nodes)
    run_checked(ben, "reshare", "cut.mov")
    wait_for_convergence(world, world.nodes)
    assert fetch_file(world, dan, "cut.mov")[0] == 0

    removal = ["remove", "--device", ben.device_id, "--force"]
    if not IS_CONTROL:
        run_checked(ben, "retract", "cut.mov")
        wait_for_convergence(world, world.nodes)
    ben.stop()
    if IS_CONTROL:
        run_checked(ana, *removal)
    elif "--restore" in sys.argv:
        run_checked(ana, *removal)
        run_checked(ana, "restore", "cut.mov")
    else:
        world.say("warnings of remove:", run_checked(ana, *removal, "--undo", "cut.mov")["warnings"])
    time.sleep(25)
    wait_for_convergence(world, [ana, cleo, dan])
    assert list_names(dan) == ["cut.mov"] and fetch_file(world, cleo, "cut.mov")[0] == 0
    world.say(
        "unconfirmed:", run_checked(ana, "unconfirmed"), "confirm:", run_json(ana, "confirm", "--device", ben.device_id)
    )
    wait_for_convergence(world, [ana, cleo, dan])
    for selector in ("cut.mov", file_id):
        exit_code, document = fetch_file(world, dan, selector)
        world.expect(
            exit_code == 0, f"dan fetches {selector[:12]} as before the theft", exit_code, document.get("error")
        )


lib.run(run_scenario, sys.argv[1])
