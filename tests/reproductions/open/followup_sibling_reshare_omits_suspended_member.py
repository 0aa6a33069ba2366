"""A reinstated member never gets the key that a sibling device of the sharer reshared during its suspension.

Steps: ben shares a file, and dan joins afterwards. In a partition, ana removes the admin eve, and eve removes dan.
After the heal, dan is suspended. ben's second device runs `reshare`. `reject eve` then reinstates dan. No daemon
restarts.
Promises: M12 (a reinstated member gets the keys that it missed), M5. docs/security.md, Limits says that it "needs
`reshare` only if the sharer restarted".
Expected: dan fetches the file within 30 s of its reinstatement.
--control: the device that shared the file runs `reshare`.
"""

import json
import os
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


def fetch_file(world, node, selector, *options, timeout=15):
    """Returns the exit code, the SHA-256 digest of the output or None, and stderr."""
    output_path = f"{node.out}/output-{next(world.counter)}"
    exit_code, _, stderr = node.cli("fetch", selector, "--output", output_path, "--timeout", timeout, *options)
    return exit_code, lib.sha(output_path) if os.path.exists(output_path) else None, stderr[-300:]


def is_current(observer, device):
    """Whether `members` on `observer` lists `device`; None if the query fails."""
    reply = observer.get("members")
    if "members" not in reply:
        return None
    return any(entry["device_id"] == device.device_id for member in reply["members"] for entry in member["devices"])


def run_scenario(world):
    ana, ben, cleo = add_devices(world, "ana", "ben", "cleo")
    (laptop,), (eve,) = add_devices(world, "laptop", device_of=ben), add_devices(world, "eve", admin=True)
    assert world.converge()
    file_id = ben.share(50_000)
    assert file_id in world.saved
    (dan,) = add_devices(world, "dan")
    assert world.converge() and lib.wait(lambda: all(is_current(node, dan) for node in world.nodes), 30)
    assert fetch_file(world, dan, file_id)[0] == 5, "dan has the key before the reshare"
    world.cut([eve, cleo])
    lib.parallel(lambda pair: run_checked(pair[0], "remove", pair[1], "--force"), [(ana, "eve"), (eve, "dan")])
    assert lib.wait(lambda: is_current(cleo, dan) is False, 30), "cleo did not receive dan's removal"
    eve.stop()
    world.heal()
    for node in (ana, ben, laptop):
        assert lib.wait(lambda: run_checked(node, "unconfirmed")["effects"], 60, 1), f"{node.name} has no suspension"
    run_checked(ben if IS_CONTROL else laptop, "reshare", file_id)
    run_checked(ana, "reject", "eve")
    assert lib.wait(lambda: all(is_current(node, dan) for node in (ben, laptop, dan)), 60, 1), "dan was not reinstated"
    marker_id = ana.share(1000)
    assert lib.wait(lambda: marker_id in dan.ids(), 90, 1), "dan did not reconnect"
    expected_digest = world.files[file_id]["sha"]
    seconds = lib.wait(lambda: fetch_file(world, dan, file_id)[1] == expected_digest, 30, 2)
    world.expect(seconds, "the reinstated member gets the reshared key", seconds, fetch_file(world, dan, file_id))


if __name__ == "__main__":
    lib.run(run_scenario, sys.argv[1])
