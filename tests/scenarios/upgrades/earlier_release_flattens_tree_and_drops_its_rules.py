"""An earlier release receives the files of a tree under flat names, and runs no rule of a tree after a rollback.

Steps:
1. ben runs the earlier release and subscribes. ana watches a tree, and cy subscribes with paths.
2. ana and cy roll back, and the tree gets another clip. They upgrade again and repeat their commands.

Promises: I15, A15, A16. Expected: nothing is shared or delivered twice, and the rolled-back watch shares no directory.
"""

import os
import sys

import lib
from steps import list_names, require, run_command, write_file
from tree_steps import export_marker, is_queue_idle, read_tree


def restart_nodes(world, nodes, binary):
    for node in nodes:
        node.stop()
        world.binary = binary
        require(node.start(), "the daemon did not become ready")


def run_scenario(world):
    new_binary, earlier_binary = world.binary, os.environ["REELSWARM_EARLIER_BINARY"]
    world.binary = earlier_binary
    ana, ben, cy = world.group(["ana", "ben", "cy"])
    run_command(ben, "subscribe", ben.out)
    restart_nodes(world, [ana, cy], new_binary)

    def add_rules():
        run_command(cy, "subscribe", cy.out, "--preserve-paths", "--include-existing")
        run_command(ana, "watch", ana.out, "--recursive", "--quiet-period", 1)

    add_rules()
    write_file(ana.out + "/day1/a.bin")
    digest = lib.sha(ana.out + "/day1/a.bin")
    world.expect(lib.wait(lambda: read_tree(ben.out) == {"day1_a.bin": digest}, 60), "ben gets a flat name")
    require(lib.wait(lambda: read_tree(cy.out) and is_queue_idle(cy), 60), "cy did not get the clip")

    restart_nodes(world, [ana, cy], earlier_binary)
    rules = ana.get("watches")["rules"] + cy.get("subscriptions")["rules"]
    world.expect(not rules, "the earlier release runs neither rule", rules)
    write_file(ana.out + "/day1/b.bin")
    restart_nodes(world, [ana, cy], new_binary)
    add_rules()
    names = export_marker(ana, ana.out, "zz.bin")
    world.expect(names == ["day1/a.bin"], "nothing is shared again", names)
    lib.wait(lambda: "zz.bin" in read_tree(cy.out), 60)
    world.expect(sorted(read_tree(cy.out)) == ["day1/a.bin", "zz.bin"], "nothing arrives twice", read_tree(cy.out))
    world.expect(world.converge() and list_names(ben) == list_names(ana), "the group has one index")


lib.run(run_scenario, sys.argv[1])
