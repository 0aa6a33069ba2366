"""The admin has seen a member's token, so that token alone must not add a device to the member.

Steps:
1. ben's first machine enrols. His laptop asks for approval, and he lists the waiting machines.
2. The admin's copy of the token asks under the laptop's name, through `daemon` and through `join`.
3. ben approves: first without IDs, then with the ID that his laptop shows.
4. The admin uses cleo's token before cleo's machine does.

Promises: B13, M24. Expected: only the laptop joins, and it has ben's earlier key.
cleo's machine names the one that took her token.
"""

import re
import sys

import lib
from deployment import add_machine, expect_joined, expect_reason, invite_members, start_daemon, wait_for_requests


def run_scenario(world):
    ana, dan = world.add("ana"), world.add("dan")
    tokens = invite_members(ana, ["ben", "cleo"], 3)
    desktop, laptop, impostor = (add_machine(world, f"ben-{name}", tokens["ben"]) for name in ("mac", "laptop", "x"))
    start_daemon(desktop)
    expect_joined(desktop)
    assert world.converge()
    file_id = desktop.share()
    start_daemon(laptop)
    laptop_id = re.search(r"this machine, (\w+)", expect_reason(laptop, 'enrollment approve` on "ben-mac"'))[1]
    listing = desktop.cli("enrollment")[1]
    world.expect(all(text in listing for text in (laptop_id, "ben-laptop", laptop.ip)), "ben sees his laptop", listing)
    world.expect("ask to join" in str(desktop.get("status")["warnings"]), "his status says so")

    impostor.settings = {}
    impostor.configure(site="london", port=26000, device_name="ben-laptop")
    start_daemon(impostor)
    wait_for_requests(desktop, 2)
    code, _, message = ana.cli("join", tokens["ben"], "--site", "london", data_directory=ana.home + "/second")
    world.expect(code == 5, "`join` with the copy is refused", message)
    for node in (ana, dan):
        world.expect("No machine waits" in node.cli("enrollment", "approve")[1], f"{node.name} cannot approve it")
    code, _, message = desktop.cli("enrollment", "approve")
    world.expect(code == 1 and "since the last list" in message, "a request after the list is not approved", message)
    world.expect(desktop.cli("enrollment", "approve", "ben-laptop")[0] == 1, "a name selects no machine")
    world.expect(desktop.cli("enrollment", "approve", laptop_id)[0] == 0, "ben approves the laptop by its ID")
    expect_joined(laptop)
    world.expect(not lib.err(laptop.fetch(file_id, timeout=60)), "the laptop has the key of an earlier file")

    # The approval is no standing permission, on either of ben's machines.
    wait_for_requests(laptop, 1)
    expect_reason(impostor, "needs the approval")
    (ben,) = [member for member in ana.get("members")["members"] if member["name"] == "ben"]
    device_ids = {device["device_id"] for device in ben["devices"]}
    world.expect(device_ids == {desktop.device_id, laptop.device_id}, "ben has only his two devices", ben)

    taken, own = (add_machine(world, f"cleo-{name}", tokens["cleo"]) for name in ("by-admin", "mac"))
    start_daemon(taken)
    expect_joined(taken)
    world.expect(lib.err(taken.fetch(file_id)) == "not_permitted", "the admin's machine gets no earlier key")
    start_daemon(own)
    expect_reason(own, f'"cleo-by-admin" ({taken.device_id[:12]})')


lib.run(run_scenario, sys.argv[1])
