"""`remove` without --force removes the device with the only remaining copy, because the log still lists two dead pins.

Steps: ben shares cut.mov, which gets two pins. A further member stores it with `seed`. Both machines with a pin are
lost (one site burns down). Before they are overdue (72 h), the admin removes the seeding member without --force.
Promise: M7. `remove` exits 1 if "no remaining device confirms a copy of a file that the removed devices hold".
Expected: `remove` exits 1, or the file can be fetched afterwards.
--control: one of the pinned holders survives.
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
    ana, ben, cleo, dan, eve = (add_device(world, name) for name in ("ana", "ben", "cleo", "dan", "eve"))
    wait_for_convergence(world, world.nodes)
    run_checked(ana, "drain")
    file_id = share_file(world, ben, "cut.mov")
    holders = world.holders(file_id)
    assert len(holders) == 2 and ana not in holders
    seeder = next(node for node in (cleo, dan, eve) if node not in holders)
    run_checked(seeder, "seed", file_id)
    wait_for_convergence(world, world.nodes)
    for holder in holders[: 1 if IS_CONTROL else 2]:
        holder.destroy()
    time.sleep(15)
    exit_code, document = run_json(ana, "remove", seeder.name)
    world.say("remove exited", exit_code, document)
    if exit_code == 0:
        seeder.stop()
    exit_code, document = fetch_file(world, ana, file_id)
    world.expect(exit_code == 0, "the file can still be fetched", exit_code, document.get("error"))


lib.run(run_scenario, sys.argv[1])
