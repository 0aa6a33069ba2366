"""A roll-out must need no manual step, whichever machines are off, have moved or can reach only a gateway.

Steps:
1. The admin declares networks and issues tokens. Its daemon stops, and a machine starts before its token arrives.
2. The admin returns at another address. The machine joins, with a shared `config.toml` that has no site.
3. The admin and that machine stop. A laptop behind NAT, which reaches only the gateway, gets the same token.
4. The first machine returns at another address, and approves the laptop while that is off.
5. Another member's first machine is behind NAT, and approves one in the studio.

Promises: M23.
Expected: each machine says what it waits for, and joins. The deployed `config.toml` is unchanged.
"""

import sys
from pathlib import Path

import homes
import lib
from deployment import (
    SHARED_CONFIG,
    add_machine,
    expect_joined,
    expect_reason,
    get_token_path,
    invite_members,
    start_daemon,
    wait_for_requests,
)


def change_address(node):
    old_ip, node.ip = node.ip, node.ip.removesuffix(".2") + ".3"
    commands = f"addr del {old_ip}/24 dev e\naddr add {node.ip}/24 dev e\nroute add default via {old_ip[:-1]}1\n"
    lib.sh(f"nsenter --net={node.ns} ip -b -", commands)


def run_scenario(world):
    ana, _ = world.add("ana"), world.add("nas", storage_role="storage")
    gateway = homes.add_gateway(world, "gate")
    assert ana.cli("site", "add", "paris", "--network", "10.77.4.0/24")[0] == 0 and world.converge()
    tokens = invite_members(ana, ["ben", "cleo"], 2)
    ana.stop()

    desktop = add_machine(world, "ben-desktop", config=SHARED_CONFIG)
    config = Path(desktop.data, "config.toml").read_text()
    start_daemon(desktop)
    expect_reason(desktop, "enrollment-token does not exist")
    get_token_path(desktop).write_text(f"ben,{tokens['ben']},2027-01-01\r\n", encoding="utf-16")
    expect_reason(desktop, "no reply from the inviting device")
    change_address(ana)
    ana.configure(listen=f"{ana.ip}:26000")
    assert ana.start()
    expect_joined(desktop)
    world.expect(desktop.get("status")["site"] == "paris", "its network selects its site")
    assert world.converge()
    ana.stop()
    desktop.stop()

    homes.confine_next_nodes(world, 2, [gateway])
    laptop = add_machine(world, "ben-laptop", tokens["ben"], config=SHARED_CONFIG)
    home = add_machine(world, "cleo-home", tokens["cleo"])
    start_daemon(laptop)
    expect_reason(laptop, "joined machines do not answer")
    change_address(desktop)
    start_daemon(desktop)
    (machine,) = wait_for_requests(desktop, 1)
    world.expect((machine["name"], machine["address"]) == ("ben-laptop", None), "it asks through the gateway", machine)
    laptop.kill()
    world.expect(desktop.cli("enrollment", "approve")[0] == 0, "ben approves it while it is off")
    desktop.stop()
    start_daemon(laptop)
    expect_joined(laptop)
    world.expect(laptop.get("status")["site"] == "paris", "it takes the site of its member")
    world.expect(Path(desktop.data, "config.toml").read_text() == config, "the deployed file is unchanged")

    assert ana.start()
    start_daemon(home)
    expect_joined(home)
    suite = add_machine(world, "cleo-suite", tokens["cleo"])
    start_daemon(suite)
    wait_for_requests(home, 1)
    world.expect(home.cli("enrollment", "approve")[0] == 0, "a machine behind NAT approves")
    expect_joined(suite)
    world.expect(world.converge(), "all have one index")


lib.run(run_scenario, sys.argv[1])
