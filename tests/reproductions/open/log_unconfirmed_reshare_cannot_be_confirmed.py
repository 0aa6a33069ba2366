"""An unconfirmed `reshare` is missing from `unconfirmed`, and `confirm` cannot confirm it.

Steps: ben shares cut.mov, and dan joins later. While the admin is cut off, ben runs `reshare cut.mov` before he leaves,
and the admin removes him. After the heal, dan's `fetch cut.mov` exits 6 and says to ask an admin to run `unconfirmed`.
The admin runs `unconfirmed` and `confirm ben`.
Promises: M10 ("admins are warned"), M12, M5. `unconfirmed` lists "what removed devices have signed that their removals
do not include".
Expected: afterwards dan fetches cut.mov by name.
--control: ben reshares before the partition.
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
    ana, ben, cleo = (add_device(world, name) for name in ("ana", "ben", "cleo"))
    wait_for_convergence(world, world.nodes)
    share_file(world, ben, "cut.mov")
    dan = add_device(world, "dan")
    wait_for_convergence(world, world.nodes)
    if IS_CONTROL:
        run_checked(ben, "reshare", "cut.mov")
        time.sleep(2)
    world.cut([ana])
    if not IS_CONTROL:
        assert run_checked(ben, "reshare", "cut.mov")["is_propagated"]
    run_checked(ana, "remove", "ben", "--force")
    ben.stop()
    world.heal()
    wait_for_convergence(world, [ana, cleo, dan])
    world.say(
        "unconfirmed:", run_checked(ana, "unconfirmed"), "status warnings:", run_checked(ana, "status")["warnings"]
    )
    world.say("confirm:", run_json(ana, "confirm", "ben"))
    time.sleep(3)
    exit_code, document = fetch_file(world, dan, "cut.mov")
    world.expect(exit_code == 0, "dan fetches cut.mov by name after `confirm`", exit_code, document.get("error"))


lib.run(run_scenario, sys.argv[1])
