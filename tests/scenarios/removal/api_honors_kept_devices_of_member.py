"""`POST /v1/remove` with `member` ignores `kept_devices`, and permanently removes the device that it was told to keep.

Steps: ben has two devices. Send `{"member": "ben", "kept_devices": [LAPTOP]}`.
Expected: a usage error, as on the command line, where `--keep` requires `--device`; or the laptop stays.
Promise: C8, M8 (docs/api.md lists `kept_devices` for "`member`, `device` or both").
--control: the request also has `device`.
"""

import sys

import lib
import steps


def run_scenario(world):
    admin, desktop = world.add("ana"), world.add("ben")
    laptop = world.add("laptop", device_of=desktop)
    steps.require(world.converge(), "the daemons did not converge")
    options = {"device": desktop.device_id} if "--control" in sys.argv else {}
    reply = admin.post("remove", member="ben", kept_devices=[laptop.device_id], **options)
    steps.require(lib.err(reply) in (None, "usage"), f"unexpected reply: {reply}")
    device_ids = [device["device_id"] for member in admin.get("members")["members"] for device in member["devices"]]
    world.expect(laptop.device_id in device_ids, "the kept device stays", reply)


lib.run(run_scenario, sys.argv[1])
