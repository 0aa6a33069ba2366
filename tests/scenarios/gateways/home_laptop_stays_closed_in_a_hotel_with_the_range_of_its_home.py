"""A laptop that had joined at home listened in every hotel with the same private range, and published each lease.

Steps: a laptop in 192.168.1.0/24 reaches only a gateway. It joins without an address, after an attempt with a revoked
token. Then it gets another address of that range, as in a hotel, and shares a file there.
Promises: O6, I5. Expected: the hotel's port stays closed, its address is not published, and the share is saved.
"""

import sys
import time

import homes
import lib
from interfaces import add_interface, disconnect_interface, list_listening_ips, list_published_ips, run_ip
from steps import require

# Two polls of the interfaces.
SETTLING_SECONDS = 4.5
SUBNET = "192.168.1"


def run_scenario(world):
    ana = world.add("ana", machine="ana")
    gateway = homes.add_gateway(world, "gate", machine="gate")
    require(world.converge(), "the group did not converge")
    revoked_token = ana.post("invite", invitee={"member": {"name": "late"}})["token"]
    require(ana.cli("invitations", "revoke", "late")[0] == 0, "the token was not revoked")
    homes.confine_addresses(f"{SUBNET}.0/24", [gateway])

    def move_home(node):
        disconnect_interface(node, "e")
        add_interface(node, "wifi", SUBNET, 600)
        code, _, message = node.cli("join", revoked_token, "--site", "home", data_directory=node.home + "/late")
        world.expect(code == 5, "a revoked token admits nobody through the gateway", code, message)

    laptop = world.add("cleo", site="home", finds_address=True, prepare=move_home, machine="cleo")
    require(homes.wait_until_registered(laptop, 1), "the laptop did not register")
    world.expect(list_listening_ips(laptop) == {f"{SUBNET}.2"}, "it listens at home", list_listening_ips(laptop))

    disconnect_interface(laptop, "wifi")
    run_ip(laptop, f"addr add {SUBNET}.77/24 dev wifi", "link set dev wifi up", f"route add default via {SUBNET}.1")
    time.sleep(SETTLING_SECONDS)
    file_id = laptop.share(saved=60)
    world.expect(file_id in world.saved and len(world.holders(file_id)) >= 2, "its share is saved", laptop.last)
    world.expect(world.converge(), "all have one index")
    listening_ips, published_ips = list_listening_ips(laptop), list_published_ips(ana, laptop)
    world.expect(f"{SUBNET}.77" not in listening_ips, "it does not listen in the hotel", listening_ips)
    world.expect(published_ips == [f"{SUBNET}.2"], "it does not publish the hotel's address", published_ips)


lib.run(run_scenario, sys.argv[1])
