"""A send reaches exactly its recipients, also one that sleeps until the sharer is off, and `--wait` needs them all.

Steps:
1. ana shares a cut to ben, who has two devices, to cy's device, which is off, and to the site of dee and of
   a storage device.
2. ana stops, and cy starts. dee creates an inbox afterwards.
3. ana sends the cut to eve, who joined later, and to gus, whose device is then removed.

Promises: C13, C14. Expected: each device is listed with its own state, and fay, who is no recipient, gets nothing.
"""

import json
import sys

import lib
from delivery_steps import add_inbox, expect_states, list_inbox, list_states
from steps import require, run_command, share_file


def run_scenario(world):
    ana, ben, fay = world.group(["ana", "ben", "fay"])
    world.add("laptop", device_of=ben)
    cy = world.add("cy", device_name="suite-3")
    dee, nas = world.add("dee", site="paris"), world.add("nas", site="paris", storage_role="storage")
    require(lib.wait(lambda: "suite-3" in str(ana.get("members")), 30) and world.converge(), "no convergence")
    for node in (ben, cy, fay, nas):
        add_inbox(node)
    cy.stop()
    hostname = run_command(ana, "devices", "--site", "paris")["devices"][0]["name"]
    for recipient in ("bne", "ana", "site:pari", "device:suite", f"device:{hostname}", "ben,", "project:none"):
        result = ana.cli("share", world.source(10), "--to", recipient, "--no-wait")
        world.expect(result[0] in (1, 2) and not ana.get("shares")["shares"], f"{recipient} is refused", result)
    file_id, digest = share_file(world, ana, "cut.mov", "--to", "ben, device:suite-3", "--to", "site:paris")
    expected = {"dee": "lacks_inbox", "cy": "unknown", "laptop": "lacks_inbox", "ben": "verified"}
    expect_states(world, ana, file_id, expected, "each recipient has its own state")
    world.expect(list(list_states(world, ana, file_id, "--missing")) == ["dee", "cy"], "one device of ben suffices")
    result = ana.cli("--json", "delivery", "cut.mov", "--wait", "--timeout", 1)
    reply = json.loads(result[1])
    counts = reply["verified_recipient_count"], reply["recipient_count"]
    world.expect(result[0] == 3 and counts == (1, 3) and "1 of 3 recipients" in result[2], "--wait times out", result)
    world.expect(ben.cli("send", file_id, "--to", "fay")[0] == 5, "only the sharer sends")

    ana.stop()
    require(cy.start(), "cy did not become ready")
    add_inbox(dee)
    for node in (cy, dee):
        has_arrived = lib.wait(lambda node=node: list_inbox(node) == ["cut.mov"], 40)
        world.expect(has_arrived and lib.sha(f"{node.home}/inbox/cut.mov") == digest, f"{node.name} has the cut")
    require(ana.start(), "ana did not become ready")
    result = ana.cli("delivery", file_id, "--wait", "--timeout", 40)
    world.expect(result[0] == 0, "--wait ends", result)
    world.expect(list_inbox(fay) == list_inbox(nas) == [], "no other inbox has the cut")

    eve, gus = world.add("eve"), world.add("gus")
    add_inbox(eve)
    reply = run_command(ana, "send", "cut.mov", "--to", "eve,gus,eve")
    world.expect(reply["recipient_count"] == 2 and "reshare" in reply["warnings"][0], "send warns of the key", reply)
    expected |= {"dee": "verified", "cy": "verified", "eve": "lacks_key", "gus": "lacks_key"}
    expect_states(world, ana, file_id, expected, "a send gives no key")
    run_command(ana, "remove", "gus", "--force")
    gus.stop()
    run_command(ana, "reshare", file_id)
    expect_states(world, ana, file_id, expected | {"eve": "verified", "gus": "failed"}, "a removal delivers nothing")
    actions = [record["action"] for record in run_command(fay, "audit")["records"] if record["file_id"] == file_id]
    world.expect(
        actions.count("send") == 2 and actions.count("reshare") <= 1, "the audit record has the sends", actions
    )


lib.run(run_scenario, sys.argv[1])
