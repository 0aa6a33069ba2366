"""A suspended member's name can be invited again, and `reject` then leaves two current members with that name.

Steps: in a partition, ana removes the admin eve, and eve removes dan. After the heal, `unconfirmed` on ana shows dan as
suspended. ana runs `invite dan`, a new device joins with the token, and ana runs `reject eve`.
Promise: M3 (equal names are one member).
Expected: one of those steps is refused, so that at most one current member is named dan.
--control: `invite dan` runs after `reject`.
"""

import json
import subprocess
import sys

import lib

IS_CONTROL = "--control" in sys.argv


def add_devices(world, *names, **options):
    """Adds one daemon for each name. Each counts as a separate machine."""
    return [world.add(name, machine=name, **options) for name in names]


def run_checked(node, *arguments):
    """Runs a set-up command that must exit 0, and returns its JSON document."""
    exit_code, stdout, stderr = node.cli("--json", *arguments)
    assert exit_code == 0, f"{node.name}: {arguments} exited {exit_code}: {stderr}"
    return json.loads(stdout)


def is_current(observer, device):
    """Whether `members` on `observer` lists `device`; None if the query fails."""
    reply = observer.get("members")
    if "members" not in reply:
        return None
    return any(entry["device_id"] == device.device_id for member in reply["members"] for entry in member["devices"])


def admit_second_dan(world, ana):
    exit_code, stdout, stderr = ana.cli("--json", "invite", "dan")
    world.say("invite dan exited", exit_code, repr(stderr))
    if exit_code == 0:
        command = [
            "nsenter",
            "--net=" + ana.ns,
            world.binary,
            "--data-dir",
            f"{world.dir}/second-dan",
            "join",
            json.loads(stdout)["token"],
            "--site",
            "london",
            "--listen",
            f"{ana.ip}:26001",
        ]
        world.say("join exited", subprocess.run(command, capture_output=True, timeout=60).returncode)


def run_scenario(world):
    ana, cleo, dan = add_devices(world, "ana", "cleo", "dan")
    (eve,) = add_devices(world, "eve", admin=True)
    assert world.converge() and lib.wait(lambda: all(is_current(node, eve) for node in world.nodes), 30)
    world.cut([eve, cleo])
    lib.parallel(lambda pair: run_checked(pair[0], "remove", pair[1], "--force"), [(ana, "eve"), (eve, "dan")])
    assert lib.wait(lambda: is_current(cleo, dan) is False, 30), "cleo did not receive dan's removal"
    eve.stop()
    world.heal()
    assert lib.wait(lambda: run_checked(ana, "unconfirmed")["effects"], 60, 1), "ana has no suspension"
    if not IS_CONTROL:
        admit_second_dan(world, ana)
    world.say("reject:", ana.cli("reject", "eve"))
    if IS_CONTROL:
        admit_second_dan(world, ana)
    names = [member["name"] for member in run_checked(ana, "members")["members"]]
    world.expect(
        names.count("dan") <= 1, "at most one current member is named dan", names, ana.cli("list", "--sharer", "dan")
    )


if __name__ == "__main__":
    lib.run(run_scenario, sys.argv[1])
