"""The site commands must work in a group that still has 8964bde, whose devices obey no limit.

Steps:
1. Two devices of paris run 8964bde, and one of them is then upgraded. The admin adds a network and a limit.
2. Both fetch a file from london. The device of 8964bde shares one, and a device of london fetches that.
3. The other device is upgraded too.

Promises: O15, I15. Expected: the group keeps one index, `site limit` names the outdated device, every fetch completes,
and the upgraded device lists the settings that it has stored without understanding them.
"""

import os
import sys

import lib
from steps import fetch_file, require, run_command, share_file


def run_scenario(world):
    tested_binary, earlier_binary = world.binary, os.environ["REELSWARM_8964BDE_BINARY"]
    world.binary = earlier_binary
    ana, ben = world.add("ana"), world.add("ben")
    cy, dee = (world.add(name, site="paris") for name in ("cy", "dee"))
    world.binary = tested_binary

    def upgrade_device(node):
        node.stop()
        require(node.start(), f"{node.name} did not become ready after its upgrade")

    for node in (ana, ben, cy):
        upgrade_device(node)
    run_command(ana, "site", "add", "paris", "--network", "192.0.2.0/24")
    site = run_command(ana, "site", "limit", "paris", "2 MB/s")
    outdated_names = [device["member"] for device in site["outdated_devices"]]
    world.expect(outdated_names == ["dee"], "the limit names the device of 8964bde", site)
    world.expect(world.converge(), "both releases have the same index")

    file_id, digest = share_file(world, ana, "cut.mov", "--no-wait", size_bytes=6_000_000)
    # A command has the release of its daemon.
    world.binary = earlier_binary
    world.expect(fetch_file(world, dee, file_id, timeout=90)[1] == digest, "8964bde fetches in the limited site")
    reply_id, reply_digest = share_file(world, dee, "reply.mov", "--no-wait", size_bytes=2_000_000)
    world.binary = tested_binary
    world.expect(fetch_file(world, cy, file_id, timeout=90)[1] == digest, "its upgraded neighbour fetches too")
    world.expect(fetch_file(world, ben, reply_id, timeout=90)[1] == reply_digest, "a share of 8964bde leaves the site")

    upgrade_device(dee)
    listed = run_command(dee, "site", "list")["sites"][1]
    keys = ("name", "networks", "limit_bytes_per_second")
    world.expect(all(listed[key] == site[key] for key in keys), "the upgraded device has the settings", listed)


lib.run(run_scenario, sys.argv[1])
