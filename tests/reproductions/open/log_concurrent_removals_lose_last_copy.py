"""Two overlapping `remove` commands without --force each count the other's target, and together remove every copy.

Steps: ben shares a file, which is saved with two pins. The admin removes the two holders with two `remove` commands
that run at the same time, as `xargs -P` or two admins would. Each holder whose removal exits 0 is then stopped.
Promises: M7 (without --force, `remove` exits 1 if a file would lose its last copy), B16, M9.
Expected: a remaining member can still fetch the file, for example because one of the commands exits 1.
--control: the two commands run one after the other. --two-admins: each command runs on another admin's device.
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
    ana = add_device(world, "ana")
    second_admin = add_device(world, "eve", admin=True)
    ben, _cleo, _dan = (add_device(world, name) for name in ("ben", "cleo", "dan"))
    wait_for_convergence(world, world.nodes)
    # The admins' laptops take no pins, so that both holders are regular members.
    for admin in (ana, second_admin):
        run_checked(admin, "drain")
    file_id = share_file(world, ben, "cut.mov")
    wait_for_convergence(world, world.nodes)
    holders = world.holders(file_id)
    assert len(holders) == 2 and ana not in holders and second_admin not in holders, [node.name for node in holders]
    admins = [ana, second_admin if "--two-admins" in sys.argv else ana]

    def remove_holder(pair):
        admin, holder = pair
        exit_code, _document = run_json(admin, "remove", holder.name)
        if exit_code == 0:
            holder.stop()
        return exit_code

    pairs = list(zip(admins, holders, strict=False))
    exit_codes = list(map(remove_holder, pairs)) if IS_CONTROL else lib.parallel(remove_holder, pairs)
    world.say("exit codes of remove:", dict(zip((node.name for node in holders), exit_codes, strict=False)))
    exit_code, document = fetch_file(world, ana, file_id)
    world.expect(exit_code == 0, "the saved file can still be fetched", exit_code, document.get("error"))


lib.run(run_scenario, sys.argv[1])
