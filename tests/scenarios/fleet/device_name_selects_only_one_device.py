"""A device has its configured name or else its first host name, and `--device` accepts only a name that one device has.

Steps:
1. ben has three devices. One joins with `--device-name`, and two have the host name. The host name then changes.
2. The admin removes a device by the shared name, and by the unique one in another case and spacing.

Promises: O9. Expected: the shared name removes nothing, and a new host name renames no device.
"""

import os
import socket
import sys

import lib
from steps import require, run_command


def list_names(node):
    members = run_command(node, "members")["members"]
    return {device["device_id"]: device["name"] for member in members for device in member["devices"]}


def run_scenario(world):
    require(lib.ctypes.CDLL(None).unshare(0x04000000) == 0, "cannot create a UTS namespace")
    socket.sethostname("edit-1")
    ana, ben = world.add("ana", device_name="<b>desk"), world.add("ben")
    laptop, suite = world.add("laptop", device_of=ben), world.add("suite", device_of=ben, device_name="suite 3")
    expected = {ana.device_id: "<b>desk", ben.device_id: "edit-1", laptop.device_id: "edit-1"}
    expected[suite.device_id] = "suite 3"
    world.expect(lib.wait(lambda: list_names(ana) == expected, 30), "each device has its name", list_names(ana))

    socket.sethostname("dhcp-17")
    suite.configure(device_name="suite 4")
    for node in (laptop, suite):
        node.stop()
        require(node.start(), "the daemon did not become ready")
    expected[suite.device_id] = "suite 4"
    world.expect(lib.wait(lambda: list_names(laptop) == expected, 30), "only the key renames", list_names(laptop))

    result = ana.cli("remove", "--device", "edit-1")
    world.expect(result[0] == 1 and "2 devices match" in result[2], "an ambiguous name is refused", result)
    require(lib.wait(lambda: list_names(ana) == expected, 30), "the admin lacks the new name")
    run_command(ana, "remove", "--device", "Suite  4", "--force")
    run_command(ana, "reject", "--device", "suite 4")
    run_command(ana, "unconfirmed", "--device", "suite 4", "--since", "2d")
    del expected[suite.device_id]
    world.expect(list_names(ana) == expected, "a unique name removes that device", list_names(ana))

    ben.data = f"{world.dir}/new"
    options = ["--group", "g", "--name", "cy", "--site", "london", "--listen", f"{ben.ip}:26001", "--device-name"]
    result = ben.cli("init", *options, "a\nb")
    world.expect(result[0] == 2 and not os.path.exists(ben.data), "a control character is refused", result)
    run_command(ben, "init", *options, ' "new" ')
    world.expect(run_command(ben, "config")["device_name"] == '"new"', "the option sets the key")


lib.run(run_scenario, sys.argv[1])
