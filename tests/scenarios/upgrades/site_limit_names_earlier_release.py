"""A device of an earlier release must relay the changes of sites, keep the same index, and be named as too old.

Steps:
1. paris has an earlier and a present release. The admin limits it, while the present one is off, and then stops.
2. The present one starts, and fetches a file from london.

Promises: O9, O15. Expected: the limit arrives through the earlier release, which `site limit` names.
"""

import os
import sys

import lib
from steps import fetch_file, require, run_command, share_file


def run_scenario(world):
    tested_binary = world.binary
    ana, cy = world.add("ana"), world.add("cy", site="paris")
    world.binary = os.environ["REELSWARM_EARLIER_BINARY"]
    ben = world.add("ben", site="paris")
    world.binary = tested_binary
    require(world.converge(), "the group did not converge")
    cy.stop()
    site = run_command(ana, "site", "limit", "paris", "1 MB/s")
    device_ids = [device["device_id"] for device in site["outdated_devices"]]
    world.expect(site["is_propagated"] and device_ids == [ben.device_id], "the earlier release is named", site)
    ana.stop()
    cy.start(ready=False)

    def read_limit():
        return run_command(cy, "--offline", "site", "list")["sites"][1]["limit_bytes_per_second"]

    world.expect(lib.wait(read_limit, 60), "the earlier release relays the limit")
    require(ana.start(), "the admin's daemon did not become ready")
    file_id, digest = share_file(world, ana, "cut.mov", size_bytes=2_000_000)
    result = fetch_file(world, cy, file_id, timeout=60)
    world.expect(result[1] == digest, "the fetch completes", result)
    world.expect(world.converge(), "both releases have the same index")


lib.run(run_scenario, sys.argv[1])
