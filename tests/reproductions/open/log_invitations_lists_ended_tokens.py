"""`invitations` on a removed device lists a token that its removal has ended.

Steps: ben runs `invite --device`, and the admin removes him. His daemon learns of the removal, and refuses the token at
`join`.
Promise: M2 (the inviter's removal ends a token; `invitations` lists the usable ones).
Expected: `invitations` lists the token only if `join` accepts it.
--control: ben is not removed.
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


def wait_for_convergence(world, nodes):
    assert world.converge(nodes), "the devices did not reach one index_digest"


def run_scenario(world):
    ana, ben, cleo = (add_device(world, name) for name in ("ana", "ben", "cleo"))
    wait_for_convergence(world, world.nodes)
    token = run_checked(ben, "invite", "--device")["token"]
    if not IS_CONTROL:
        run_checked(ana, "remove", "ben")
        assert lib.wait(lambda: run_checked(ben, "status")["member_count"] == 2, 40, 1)
    is_listed = bool(run_json(ben, "invitations")[1].get("invitations"))
    joiner = lib.Node(world, "laptop", "ben", 3)
    joiner.ns = cleo.ns
    exit_code, document = run_json(joiner, "join", token, "--site", "london", "--listen", f"{cleo.ip}:26001")
    world.expect(
        is_listed == (exit_code == 0), "the token is listed exactly if it is usable", is_listed, document.get("error")
    )


lib.run(run_scenario, sys.argv[1])
