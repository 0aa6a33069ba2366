"""A refused `invite --from-file` still ends the earlier tokens of the names above its bad line, and prints no new ones.

Steps: the admin invites zoe and sends her the token. Later she runs `invite --from-file` with the lines "zoe" and a
name of 130 bytes (a pasted note). The command fails and prints no token. zoe then runs `join`.
Promises: M3 (one bad line refuses all of `--from-file`), M2 (`invitations` lists the usable tokens).
Expected: the refused command changes nothing, so zoe's token still admits her.
--control: the bad line has a comma instead.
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
    ana, ben = (add_device(world, name) for name in ("ana", "ben"))
    wait_for_convergence(world, world.nodes)
    token = run_checked(ana, "invite", "zoe")["token"]
    names_path = f"{world.dir}/names.txt"
    with open(names_path, "w") as names_file:
        names_file.write("zoe\nyann\n" + ("a, b" if IS_CONTROL else "x" * 130) + "\n")
    exit_code, document = run_json(ana, "invite", "--from-file", names_path)
    assert exit_code != 0, document
    world.say(
        "invite --from-file exited",
        exit_code,
        "and `invitations` lists",
        [item["invitee"] for item in run_checked(ana, "invitations")["invitations"]],
    )
    joiner = lib.Node(world, "zoe", "zoe", 2)
    joiner.ns = ben.ns
    exit_code, document = run_json(joiner, "join", token, "--site", "london", "--listen", f"{ben.ip}:26001")
    world.expect(exit_code == 0, "zoe's token admits her", exit_code, document.get("error"))


lib.run(run_scenario, sys.argv[1])
