"""A member's new device never gets a key that its sibling has, if the sharer is lost before it sees that device.

Steps:
1. ben's laptop is cut off. The admin removes eve, an earlier member, which starts a new key epoch. cleo saves a file.
2. cleo's machine is lost, and the admin removes it.
3. ben admits his desktop from the laptop, which is still cut off. Both reconnect.

Promises: M5 (a member's new device gets earlier keys), B16.
Expected: the desktop can fetch the file within 25 s, as the laptop can.
--control admits the desktop after the laptop has reconnected.
"""

import sys
from unittest import mock

import lib
from steps import add_device, fetch_file, require, run_command, share_file

IS_CONTROL = "--control" in sys.argv


def run_scenario(world):
    ana, eve, ben, cleo, _dan = (add_device(world, name) for name in ("ana", "eve", "ben", "cleo", "dan"))
    require(world.converge(), "no convergence after the joins")
    eve.destroy()
    lib.sh(f"nft add rule ip t f ip saddr {ben.ip} ip daddr != 10.77.6.2 drop")
    lib.sh(f"nft add rule ip t f ip daddr {ben.ip} ip saddr != 10.77.6.2 drop")
    run_command(ana, "remove", "eve", "--force")
    file_id, digest = share_file(world, cleo, "cut.mov")
    cleo.destroy()
    run_command(ana, "remove", "cleo", "--force")
    if IS_CONTROL:
        world.heal()
        require(world.converge(), "no convergence after the heal")
    with mock.patch.object(lib.Node, "start"), mock.patch.object(lib.Node, "get"):
        desktop = add_device(world, "desktop", device_of=ben)
    world.heal()
    require(desktop.start() and world.converge(), "no convergence after the desktop's join")
    require(fetch_file(world, ben, file_id)[1] == digest, "ben's laptop cannot fetch the file")
    has_key = lib.wait(lambda: fetch_file(world, desktop, file_id)[1] == digest, 25, 2)
    world.expect(has_key, "the desktop can fetch the file", fetch_file(world, desktop, file_id))


lib.run(run_scenario, sys.argv[1])
