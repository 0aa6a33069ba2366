"""A request must give no key and retract nothing until its sharer accepts exactly what it was shown.

Steps:
1. ben and cy share in a project. The admin asks for the history for dee, and then adds eve without asking.
2. ben accepts an outdated ID, and then the present one. dee leaves the project and returns.
3. The admin closes the project while cy is cut off and shares another file. Both sharers accept.

Promise: M19. Expected: keys and retractions follow the acceptances, and `project status` names who has not accepted.
"""

import sys

import lib
from steps import run_command


def list_waiting(admin):
    requests = run_command(admin, "project", "status", "heron")["requests"]
    return [(request["member"], request["kind"], request["file_count"]) for request in requests]


def list_readable(node):
    return {file["file_id"] for file in node.get("files")["files"] if "private_name" in file}


def wait_for_request(node, is_expected):
    assert lib.wait(lambda: any(map(is_expected, node.get("requests")["requests"])), 60), node.get("requests")
    [request] = run_command(node, "requests")["requests"]
    return request


def run_scenario(world):
    ana, ben, cy, dee, eve = world.group(["ana", "ben", "cy", "dee", "eve"])

    def expect_waiting(expected, claim):
        world.expect(lib.wait(lambda: list_waiting(ana) == expected, 60), claim, list_waiting(ana))

    run_command(ana, "project", "create", "heron")
    run_command(ana, "project", "add", "heron", "ben", "cy")
    assert lib.wait(lambda: all(len(n.get("projects")["projects"][0]["members"]) == 2 for n in (ben, cy)), 60)
    ben_ids, group_id = {ben.share(project="heron") for _ in range(2)}, ben.share()
    cy.share(project="heron")
    run_command(ana, "project", "add", "heron", "dee", "--request-history")
    expect_waiting([("ben", "reshare", 2), ("cy", "reshare", 1)], "both sharers are asked")
    outdated = wait_for_request(ben, lambda request: request["recipients"] == ["dee"])
    world.expect(set(outdated["file_ids"]) == ben_ids, "the request has only the sharer's files in the project")
    world.expect("requests" in str(ben.get("status")["warnings"]), "the sharer's status shows it")
    world.expect(ana.cli("requests", "accept", outdated["request_id"])[0] == 1, "the admin cannot accept it")

    run_command(ana, "project", "add", "heron", "eve")
    request = wait_for_request(ben, lambda request: request["recipients"] == ["dee", "eve"])
    exit_code, _, stderr = ben.cli("requests", "accept", outdated["request_id"])
    world.expect(exit_code == 1 and "another ID" in stderr, "an ID from before the roster grew is refused", stderr)
    world.expect(not list_readable(dee) and not list_readable(eve), "nobody has got a key yet")
    world.say(ben.cli("requests")[1], ana.cli("project", "status", "heron")[1])
    run_command(ben, "requests", "accept", request["request_id"][:12])
    expect_waiting([("cy", "reshare", 1)], "only the other sharer remains")
    world.expect(lib.wait(lambda: list_readable(dee) == ben_ids, 60), "the hire reads the accepted files")
    world.expect(not list_readable(ana), "the admin reads none")
    run_command(ana, "project", "remove", "heron", "dee")
    run_command(ana, "project", "add", "heron", "dee")
    expect_waiting([], "the request has lapsed with the removal")

    world.expect(ben.cli("project", "close", "heron")[0] == 5, "only an admin closes a project")
    world.cut([cy])
    run_command(ana, "project", "close", "heron")
    request = wait_for_request(ben, lambda request: request["kind"] == "retract")
    world.expect(ben.share(project="heron") is None, "the closed project takes no file", ben.last)
    run_command(ben, "requests", "accept", request["request_id"])
    run_command(cy, "--offline", "share", world.source(1000), "--project", "heron", "--no-wait")
    world.heal()
    expect_waiting([("cy", "retract", 2)], "a file from across the partition is requested too")
    run_command(cy, "requests", "accept", wait_for_request(cy, lambda other: other["kind"] == "retract")["request_id"])
    expect_waiting([], "no request remains")
    world.expect(ana.ids() == {group_id} and not ben.get("status")["warnings"], "only the group's file stays")


lib.run(run_scenario, sys.argv[1])
