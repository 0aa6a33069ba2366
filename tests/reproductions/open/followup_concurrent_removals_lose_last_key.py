"""Two overlapping `remove` commands without --force remove the last two key holders of a saved file.

Steps: ana shares a file while the group is ana, ben and cleo. The admin eve and dan join later, get no key, and `seed`
the file. eve removes ana. She then removes ben and cleo with two commands that run at the same time.
--devices: the two commands are `remove --device` for the only two devices of one member instead.
Promises: M7 (without --force, `remove` exits 1 if a file would lose its last key holder), M8 (it exits 1 rather than
end a member).
Expected: at most one of the two commands removes its target.
--control: the two commands run one after the other.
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


def run_removals(admin, argument_lists):
    def run_removal(arguments):
        return admin.cli("remove", *arguments)[::2]

    return list(map(run_removal, argument_lists)) if IS_CONTROL else lib.parallel(run_removal, argument_lists)


def remove_last_devices(world):
    ana, ben, _ = add_devices(world, "ana", "ben", "cleo")
    (laptop,) = add_devices(world, "laptop", device_of=ben)
    assert world.converge() and lib.wait(lambda: is_current(ana, laptop), 30)
    file_id = ben.share(50_000)
    run_checked(ana, "seed", file_id)
    assert world.converge()
    results = run_removals(ana, [("--device", node.device_id, "--keep-admitted") for node in (ben, laptop)])
    world.expect(is_current(ana, ben) or is_current(ana, laptop), "ben keeps a device", results)


def remove_last_key_holders(world):
    ana, ben, cleo = add_devices(world, "ana", "ben", "cleo")
    assert world.converge()
    file_id = ana.share(50_000)
    assert file_id in world.saved
    (eve,), (dan,) = add_devices(world, "eve", admin=True), add_devices(world, "dan")
    assert world.converge()
    for node in (eve, dan):
        run_checked(node, "seed", file_id)
    root_key_path = f"{world.dir}/root-key-backup"
    run_checked(ana, "root-key", "backup", "--output", root_key_path)
    run_checked(eve, "remove", "ana", "--root-key", root_key_path)
    ana.stop()
    assert world.converge()
    results = run_removals(eve, [("ben",), ("cleo",)])
    world.expect(
        is_current(eve, ben) or is_current(eve, cleo),
        "a member with the key remains",
        results,
        eve.get("share", file=file_id).get("key_holders"),
        fetch_file(world, eve, file_id),
    )


def run_scenario(world):
    (remove_last_devices if "--devices" in sys.argv else remove_last_key_holders)(world)


if __name__ == "__main__":
    lib.run(run_scenario, sys.argv[1])
