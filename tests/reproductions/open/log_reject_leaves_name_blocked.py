"""After `reject`, a share that a thief's second device has shared and retracted blocks the honest file's name for good.

Steps: ben shares cut.mov from his desktop. While the admin is cut off, she removes ben's stolen laptop. On the other
side, the laptop admits a further device, which shares a `cut.mov --replaces cut.mov` and retracts it. After the heal
the admin runs `reject --device LAPTOP`, which exits 0.
Promises: M12 (`reject` undoes, and covers the devices that the target admits later), M11 (an admission admits nobody),
B13.
Expected: after `reject`, `fetch cut.mov` and `fetch ID --latest` deliver ben's file, and `unconfirmed_file_count` is 0.
--control: the further device does not retract its share.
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


def fetch_file(world, node, selector, *options):
    return run_json(
        node, "fetch", selector, "--output", f"{node.out}/o{next(world.counter)}", "--timeout", "20", *options
    )


def wait_for_convergence(world, nodes):
    assert world.converge(nodes), "the devices did not reach one index_digest"


def run_scenario(world):
    ana, ben, cleo, dan = (add_device(world, name) for name in ("ana", "ben", "cleo", "dan"))
    laptop = add_device(world, "laptop", device_of=ben)
    wait_for_convergence(world, world.nodes)
    file_id = share_file(world, ben, "cut.mov")
    wait_for_convergence(world, world.nodes)

    world.cut([ana])
    run_checked(ana, "remove", "--device", laptop.device_id, "--force")
    further = add_device(world, "further", device_of=laptop)
    further_file_id = share_file(world, further, "cut.mov", "--replaces", file_id)
    if not IS_CONTROL:
        run_checked(further, "retract", further_file_id)
    wait_for_convergence(world, [ben, cleo, dan, laptop, further])
    laptop.stop()
    further.stop()
    world.heal()
    members = [ana, ben, cleo, dan]
    wait_for_convergence(world, members)
    time.sleep(8)
    world.say(
        "unconfirmed:",
        [(effect["kind"], effect["subject_name"]) for effect in run_checked(ana, "unconfirmed")["effects"]],
    )
    world.say("remaining after reject:", run_checked(ana, "reject", "--device", laptop.device_id)["remaining_effects"])
    time.sleep(10)
    wait_for_convergence(world, members)

    world.say("unconfirmed:", run_checked(ana, "unconfirmed"))
    for command in ("reject", "confirm"):
        world.say(command, "again:", run_json(ana, command, "--device", laptop.device_id))
    status = run_checked(ana, "status")
    world.expect(status["unconfirmed_file_count"] == 0, "no file is unconfirmed after reject", status["warnings"])
    for arguments in (["cut.mov"], [file_id, "--latest"]):
        exit_code, document = fetch_file(world, cleo, *arguments)
        world.expect(
            document.get("file_id") == file_id,
            f"fetch {arguments[-1]} delivers ben's file",
            exit_code,
            document.get("error"),
        )


lib.run(run_scenario, sys.argv[1])
