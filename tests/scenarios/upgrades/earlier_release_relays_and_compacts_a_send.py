"""An earlier release must relay and compact a `Grant` without a key, gain no key from it, and be `unsupported`.

Steps:
1. ben, and cy, who joins after the share, run an earlier release. ana sends a cut to them and to dee, who is off.
2. ana stops, and dee starts. ben fetches the cut, and is upgraded. ana retracts it.

Promises: O9, C13, C14. Expected: dee gets the send through the earlier releases, and all keep one index and log.
"""

import os
import sys

import lib
from delivery_steps import add_inbox, expect_states, list_inbox
from steps import fetch_file, require, run_command, share_file


def count_entries(node):
    lines = node.get("metrics")["text"].splitlines()
    return next(int(line.split()[1]) for line in lines if line.startswith("reelswarm_log_entries "))


def run_scenario(world):
    tested_binary, earlier_binary = world.binary, os.environ["REELSWARM_EARLIER_BINARY"]
    ana, dee = world.add("ana"), world.add("dee", quota="1 kB")
    world.binary = earlier_binary
    ben = world.add("ben")
    world.binary = tested_binary
    require(world.converge(), "the group did not converge")
    file_id, digest = share_file(world, ana, "cut.mov")
    add_inbox(dee)
    dee.stop()
    world.binary = earlier_binary
    cy = world.add("cy")
    world.binary = tested_binary
    world.expect(run_command(ana, "send", file_id, "--to", "ben,cy,dee")["is_propagated"], "the send is accepted")
    expected = {"ben": "unsupported", "cy": "unsupported", "dee": "unknown"}
    expect_states(world, ana, file_id, expected, "an earlier release is unsupported")
    ana.stop()
    require(dee.start(), "dee did not become ready")
    world.expect(lib.wait(lambda: list_inbox(dee) == ["cut.mov"], 40), "an earlier release relays the send")

    world.binary = earlier_binary
    world.expect(fetch_file(world, cy, file_id)[0] == 5, "the send gives no key")
    world.expect(fetch_file(world, ben, file_id)[1] == digest, "an earlier release still opens the file")
    world.binary = tested_binary
    ben.stop()
    require(ben.start() and ana.start(), "a daemon did not become ready")
    expect_states(world, ana, file_id, expected | {"ben": "verified", "dee": "verified"}, "an earlier output counts")
    run_command(ana, "retract", file_id)
    is_equal = world.converge() and lib.wait(lambda: len({count_entries(node) for node in world.nodes}) == 1, 30)
    world.expect(is_equal, "both releases have the same index and entries")


lib.run(run_scenario, sys.argv[1])
