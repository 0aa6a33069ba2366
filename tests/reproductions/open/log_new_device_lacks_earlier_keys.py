"""A member's new device never gets the keys of files that were shared before it joined, if its inviter had not seen a
removal.

Steps: ben's desktop is cut off from the group (at home, without the VPN). The admin removes an unrelated member, and
cleo shares cut.mov, which is saved. Then ben adds a laptop with `invite --device`. The partition heals, and all devices
converge.
Promise: M5 ("a member's new device gets earlier keys").
Expected: within 45 s of the convergence, the laptop can fetch cut.mov, as ben's desktop can.
--control: nobody is removed during the partition.
"""

import json
import sys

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
    ana, ben, cleo, dan, eve = (add_device(world, name) for name in ("ana", "ben", "cleo", "dan", "eve"))
    wait_for_convergence(world, world.nodes)
    # The next device gets the next address.
    world.cut([ben, lib.Node(world, "laptop", "ben", len(world.nodes) + 1)])
    if not IS_CONTROL:
        run_checked(ana, "remove", "eve")
    eve.stop()
    wait_for_convergence(world, [ana, cleo, dan])
    file_id = share_file(world, cleo, "cut.mov")
    laptop = add_device(world, "laptop", device_of=ben)
    world.heal()
    wait_for_convergence(world, [ana, ben, cleo, dan, laptop])
    assert fetch_file(world, ben, file_id)[0] == 0
    results = []
    lib.wait(lambda: results.append(fetch_file(world, laptop, file_id)) or results[-1][0] == 0, 45, 5)
    world.expect(
        results[-1][0] == 0,
        "ben's laptop fetches the file that ben's desktop can fetch",
        results[-1][0],
        results[-1][1].get("error"),
    )


lib.run(run_scenario, sys.argv[1])
