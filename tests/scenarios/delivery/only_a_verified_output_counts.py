"""`delivery` counted seeders: a recipient dropped out after `gc`, and a device that ran only `seed` counted.

Steps:
1. ben fetches a card, moves it, runs `gc` and stops. cy seeds it, and fetches one item. dee's fetch has no space.
2. eve fetches slowly, and is paused. The sharer restarts.

Promises: C14. Expected: only ben is `verified`, though it is off before anybody asks, and no reason has a path.
"""

import os
import sys

import lib
from delivery_steps import expect_states, list_states
from steps import require, run_command, share_path, write_file


def has_report(sharer, file_id):
    return any(row["state"] == "verified" for row in sharer.get("delivery", file=file_id, is_local=True)["devices"])


def run_scenario(world):
    ana, ben, cy, dee = world.group(["ana", "ben", "cy", "dee"])
    eve = world.add("eve", lan_rate_limit="20 kB/s", quota="1 kB")
    for name in ("a.mov", "b.mov"):
        write_file(f"{world.dir}/card/{name}", 2_000_000)
    file_id = share_path(world, ana, f"{world.dir}/card")
    world.expect(ana.cli("delivery", file_id, "--wait")[0] == 1, "--wait needs a recipient")

    run_command(ben, "fetch", file_id, "--output", f"{ben.out}/card")
    os.rename(f"{ben.out}/card", f"{ben.out}/moved")
    run_command(ben, "gc")
    world.expect(lib.wait(lambda: has_report(ana, file_id), 30), "ben reports without a query")
    ben.stop()
    run_command(cy, "seed", file_id)
    run_command(cy, "fetch", file_id, "--output", f"{cy.out}/part", "--include", "a.mov")
    lib.sh(f"mkdir {dee.out}/secret && mount -t tmpfs -o size=4k tmpfs {dee.out}/secret")
    world.mounts.append(f"{dee.out}/secret")
    require(dee.cli("fetch", file_id, "--output", f"{dee.out}/secret/card")[0] == 7, "dee's fetch did not lack space")
    run_command(eve, "fetch", file_id, "--output", f"{eve.out}/card", "--no-wait")
    expected = {"dee": "failed", "eve": "fetching", "ben": "verified"}
    expect_states(world, ana, file_id, expected, "seeding and a partial fetch do not count")
    reason = run_command(ana, "delivery", file_id)["devices"][0]["reason"]
    world.expect(reason == "it has too little free space", "the failure has its reason and no path", reason)

    eve.pause()
    world.expect(list_states(world, ana, file_id)["eve"] == "unknown", "a silent fetcher is unknown at once")
    eve.resume()
    ana.stop()
    require(ana.start(), "ana did not become ready")
    expect_states(world, ana, file_id, expected, "the report outlasts the sharer's restart")
    world.expect(list_states(world, cy, file_id).get("ben") != "verified", "the sharer does not speak for ben")
    require(ben.start(), "ben did not become ready")
    expect_states(world, cy, file_id, expected, "ben remembers after gc, a move and a restart")


lib.run(run_scenario, sys.argv[1])
