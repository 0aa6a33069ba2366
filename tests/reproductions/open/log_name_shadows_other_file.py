"""Another member's share silently takes over the selector of an existing file, so `fetch` exits 0 with the wrong file.

Steps: ben shares a cut whose name has a decomposed accent (NFD, as macOS stores it). ana fetches it by its typed (NFC)
name, and by the 12-digit ID that `list` prints. cleo then shares two other files: one with the same name in NFC, and
one whose name is those 12 digits. ana repeats both commands.
Promises: B13 (squatted entries change nothing), B20, C3 (`FILE` is a unique name or a unique prefix; normalization may
differ).
Expected: each fetch delivers ben's file or exits 6 as ambiguous, as it does for two byte-identical names.
--control: cleo's shares have the byte-identical name and an unrelated name.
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
    ana, ben, cleo = (add_device(world, name) for name in ("ana", "ben", "cleo"))
    wait_for_convergence(world, world.nodes)
    stored_name, typed_name = "sce\u0300ne_4.mov", "sc\u00e8ne_4.mov"
    file_id = share_file(world, ben, stored_name)
    wait_for_convergence(world, world.nodes)
    selectors = [typed_name, file_id[:12]]
    assert file_id[:12] in ana.cli("list")[1]
    assert all(fetch_file(world, ana, selector)[1].get("file_id") == file_id for selector in selectors)
    for name in [stored_name, "other.mov"] if IS_CONTROL else selectors:
        run_json(cleo, "share", world.source(50_000), "--name", name, "--timeout", "60")
    wait_for_convergence(world, world.nodes)
    world.say("list:\n" + ana.cli("list")[1])
    for selector in selectors:
        exit_code, document = fetch_file(world, ana, selector)
        is_correct = exit_code != 0 or document["file_id"] == file_id
        world.expect(
            is_correct,
            f"fetch {selector} delivers ben's file or fails",
            exit_code,
            document.get("file_id", "")[:12],
            document.get("warnings"),
        )


lib.run(run_scenario, sys.argv[1])
