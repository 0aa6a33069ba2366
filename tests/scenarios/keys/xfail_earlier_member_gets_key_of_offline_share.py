"""A member who joined BEFORE a share never gets its key, if the sharer's device was offline when the share began.

Steps: ben's laptop is cut off. dan joins the group. Afterwards ben runs `share --no-wait`; the share is pending. The
laptop reconnects, learns of dan, and reports the share as saved, without a warning.
Promise: M5 ("every current member gets a new file's key"). B14 withholds keys only from members who join later.
Expected: within 45 s of `saved`, dan can fetch the file. eve, who joins just after the share, cannot.
--site: cleo is cut off together with ben, so he does not become isolated at once.
--control: dan joins before the laptop is cut off.
"""

import json
import sys

import lib

IS_CONTROL = "--control" in sys.argv
IS_SITE = "--site" in sys.argv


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
    dan = add_device(world, "dan") if IS_CONTROL else None
    wait_for_convergence(world, world.nodes)
    world.cut([ben, cleo] if IS_SITE else [ben])
    dan = dan or add_device(world, "dan")
    wait_for_convergence(world, [ana, dan] if IS_SITE else [ana, cleo, dan])
    assert IS_SITE or lib.wait(lambda: ben.state() == "isolated", 40, 1)
    file_id = run_checked(ben, "share", world.source(50_000), "--name", "cut.mov", "--no-wait")["file_id"]
    assert lib.wait(lambda: list_names(ben) == ["cut.mov"], 20, 1)
    eve = add_device(world, "eve")
    world.heal()
    wait_for_convergence(world, world.nodes)
    assert lib.wait(lambda: run_checked(ben, "status", file_id)["state"] == "saved", 60, 1)
    world.say("status on the sharer:", ben.cli("status", "cut.mov"))
    results = []
    lib.wait(lambda: results.append(fetch_file(world, dan, file_id)) or results[-1][0] == 0, 45, 5)
    world.expect(
        results[-1][0] == 0, "dan, who joined before the share, fetches it", results[-1][0], results[-1][1].get("error")
    )
    wait_for_convergence(world, world.nodes)
    result = fetch_file(world, eve, file_id)
    world.expect(result[0] == 5, "eve, who joined after the share, has no key", result)


lib.run(run_scenario, sys.argv[1])
