"""Watches and subscriptions must keep to their project, and `project require` must stop shares by omission.

Steps:
1. ben has a watch without an audience. cy subscribes to the project alpha with a pattern, and dee to everything.
2. The admin requires an audience. An export arrives, and ben then gives the watch a project.
3. dee joins the project, and ben reshares. ben leaves the project.

Promises: M19, M22. Expected: the export waits, and then reaches cy only. dee gets it with the reshare.
"""

import os
import sys

import lib
from steps import get_rule, require, run_command, share_file, write_random_file


def run_scenario(world):
    ana, ben, cy, dee = world.group(["ana", "ben", "cy", "dee"])
    for project, members in [("alpha", ["ben", "cy"]), ("beta", ["ben", "cy"])]:
        run_command(ana, "project", "create", project)
        run_command(ana, "project", "add", project, *members)
    directory = ben.home + "/exports"
    os.mkdir(directory)
    watch = ["watch", directory, "--quiet-period", "1"]
    rule_id = run_command(ben, *watch)["rule_id"]
    require(lib.wait(lambda: len(cy.get("projects")["projects"]) == 2, 30), "the projects did not spread")
    run_command(cy, "subscribe", cy.out, "--project", "alpha", "--pattern", "*.mov")
    run_command(dee, "subscribe", dee.out, "--pattern", "*.mov")

    run_command(ana, "project", "require")
    world.expect(lib.wait(lambda: get_rule(ben)["is_paused"], 30), "the watch pauses", get_rule(ben))
    write_random_file(directory + "/cut.mov", 100_000)
    codes = [ben.cli(*command)[0] for command in [["share", world.source(10)], watch, ["watches", "resume", rule_id]]]
    world.expect(codes == [2, 2, 2], "a share, a watch and a resumption without an audience are refused", codes)
    share_file(world, ben, "notice.mov", "--everyone")
    share_file(world, ben, "other.mov", "--project", "beta")
    share_file(world, ben, "notes.txt", "--project", "alpha")
    world.expect(not lib.wait(lambda: len(ben.ids()) > 3, 3), "the paused watch shares nothing")

    status = run_command(ben, *watch, "--project", "alpha")
    world.expect(status["rule_id"] == rule_id and not status["is_paused"], "the same watch continues", status)
    lib.wait(lambda: "cut.mov" in os.listdir(cy.out) and os.listdir(dee.out), 60)
    outputs = [sorted(name for name in os.listdir(node.out) if name[0] != ".") for node in [cy, dee]]
    world.expect(outputs == [["cut.mov"], ["notice.mov"]], "each subscription delivers what it may and should", outputs)
    rule = dee.get("subscriptions")["rules"][0]
    world.expect(not rule["missing_keys"], "an outsider waits for no key", rule)

    run_command(ana, "project", "add", "alpha", "dee")
    require(lib.wait(lambda: "dee" in ben.get("projects")["projects"][0]["members"], 30), "ben lacks the roster")
    run_command(ben, "reshare", "--project", "alpha")
    world.expect(
        lib.wait(lambda: "cut.mov" in os.listdir(dee.out), 60), "the reshare delivers the export to the new member"
    )

    run_command(ana, "project", "remove", "alpha", "ben")
    require(lib.wait(lambda: "ben" not in ben.get("projects")["projects"][0]["members"], 30), "ben lacks the roster")
    write_random_file(directory + "/late.mov", 100_000)
    has_error = lib.wait(lambda: "not in project" in (get_rule(ben)["error"] or ""), 30)
    world.expect(has_error and len(ben.ids()) == 4, "the watch of a former member shares nothing", get_rule(ben))


lib.run(run_scenario, sys.argv[1])
