"""SIGHUP with a `listen` address that the machine lacks applies neither `listen` nor `advertise`, but `config` reports
both as in force, and `doctor` says that no device can dial the daemon, which still accepts on its old address.

Steps: set `listen` to an address outside the machine's /16 network (a VPN that is down) and set `advertise`; send
SIGHUP.
Promise: O5. Expected: each key is applied as after a restart, or `config` names it in needs_reload or needs_restart.
--control changes `listen` to another port of the present address.
"""

import json
import signal
import socket
import sys
import time

import lib

IS_CONTROL = "--control" in sys.argv


def run_scenario(world):
    ana, ben = [world.add(name, machine=name) for name in ("ana", "ben")]
    assert world.converge()
    advertised_address = f"{ben.ip}:26001"
    ben.configure(listen=advertised_address if IS_CONTROL else "10.78.0.2:26001", advertise=advertised_address)
    ben.proc.send_signal(signal.SIGHUP)
    time.sleep(8)
    settings = json.loads(ben.cli("config", "--json")[1])
    pending_keys = settings["needs_reload"] + settings["needs_restart"]
    devices = [device for member in ana.get("members")["members"] for device in member["devices"]]
    addresses = next(device["addresses"] for device in devices if device["device_id"] == ben.device_id)
    with socket.socket() as connection:
        is_old_port_open = connection.connect_ex((ben.ip, 26000)) == 0
    world.say("pending keys:", pending_keys, [line for line in ben.cli("doctor")[1].splitlines() if "listen" in line])
    world.expect(
        "listen" in pending_keys or not is_old_port_open, "`listen` is applied or named", f"{is_old_port_open=}"
    )
    world.expect(
        "advertise" in pending_keys or addresses == [advertised_address], "`advertise` is applied or named", addresses
    )


lib.run(run_scenario, sys.argv[1])
