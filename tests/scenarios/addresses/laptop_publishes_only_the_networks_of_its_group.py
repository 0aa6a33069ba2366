"""Without `--listen`, a device must publish its addresses in the group's networks, each once, and no other address.

Steps:
1. Three machines with a container bridge run `init` and `join` without an address.
2. The laptop changes to Wi-Fi, alternates between the two, and restarts without any network.
3. It moves to a hotel, from which it reaches the group through a NAT, and restarts there. Then it connects a VPN.

Promises: O6, I5. Expected: only the first use of Wi-Fi and of the VPN writes an entry. The hotel's port stays closed.
"""

import sys
import time

import lib
from interfaces import (
    add_interface,
    connect_interface,
    disconnect_interface,
    list_listening_ips,
    list_published_ips,
    run_ip,
)
from steps import fetch_file, require, run_command, share_file

# Two polls of the interfaces.
SETTLING_SECONDS = 4.5
DOCK, WIFI, HOTEL, VPN = "10.77.3", "10.77.30", "192.168.5", "10.8.0"


def add_container_bridge(node):
    run_ip(node, "link add docker0 type veth peer name c0", "addr add 10.0.0.1/24 dev docker0")
    run_ip(node, "link set docker0 up", "link set c0 up")
    # An address that two interfaces have must be bound only once.
    if node.name == "ben":
        run_ip(node, f"addr add {node.ip}/32 dev lo")


def run_scenario(world):
    ana, ben, laptop = [
        world.add(name, finds_address=True, prepare=add_container_bridge, machine=name)
        for name in ("ana", "ben", "laptop")
    ]
    run_command(ana, "site", "add", "london", "--network", "10.0.0.0/16")
    require(world.converge(), "the group did not converge")

    def expect_addresses(subnets, claim):
        expected = [f"{subnet}.2" for subnet in subnets]
        is_published = lib.wait(lambda: list_published_ips(ben, laptop) == expected, 60)
        world.expect(is_published, claim, list_published_ips(ben, laptop))

    def count_publications():
        with open(f"{world.logs}/laptop.log") as file:
            return file.read().count("publishing new addresses")

    world.expect(list_published_ips(ben, ana) == [ana.ip], "`init` publishes no container bridge")
    expect_addresses([DOCK], "`join` publishes no container bridge")
    disconnect_interface(laptop, "e")
    add_interface(laptop, "wifi", WIFI, 600)
    expect_addresses([WIFI, DOCK], "the address of the other interface is added")

    connect_interface(laptop, "e", DOCK, 100)
    disconnect_interface(laptop, "wifi")
    time.sleep(SETTLING_SECONDS)
    disconnect_interface(laptop, "e")
    laptop.stop()
    require(laptop.start(ready=False), "the daemon did not start without a network")
    connect_interface(laptop, "wifi", WIFI, 600)
    world.expect(lib.wait(lambda: f"{WIFI}.2" in list_listening_ips(laptop), 30), "it listens after its return")

    disconnect_interface(laptop, "wifi")
    lib.sh(
        "nft -f -",
        "add chain ip t nat { type nat hook postrouting priority 100; }\n"
        f"add rule ip t nat ip saddr {HOTEL}.0/24 masquerade\n",
    )
    add_interface(laptop, "hotel", HOTEL, 600)
    time.sleep(SETTLING_SECONDS)
    world.expect(f"{HOTEL}.2" not in list_listening_ips(laptop), "it does not listen on the hotel's network")
    laptop.stop()
    require(laptop.start(), "the daemon did not become ready in the hotel")
    file_id, digest = share_file(world, ana, "cut.mov")
    world.expect(fetch_file(world, laptop, file_id)[1] == digest, "it fetches in the hotel")
    world.expect(not list_listening_ips(laptop), "it does not listen after a restart there", list_listening_ips(laptop))
    expect_addresses([WIFI, DOCK], "the published addresses are unchanged")
    world.expect(count_publications() == 1, "only the new address wrote an entry", count_publications())

    add_interface(laptop, "vpn", VPN, 50)
    expect_addresses([VPN, WIFI, DOCK], "an address that another device sees unchanged is added")
    world.expect(list_listening_ips(laptop) == {f"{VPN}.2"}, "it listens only there", list_listening_ips(laptop))
    world.expect(not laptop.get("status")["warnings"], "no clone is reported", laptop.get("status")["warnings"])


lib.run(run_scenario, sys.argv[1])
