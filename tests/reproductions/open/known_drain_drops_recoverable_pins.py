"""Retiring the holders of a retracted file by the admins' guide ends `recover` inside the grace period.

Steps: a saved file is pinned on ben's old machine and on cleo's, and is retracted. Each holder is retired in turn:
`drain`, `remove` without --force, wait until `status` calls it safe to erase, erase. ben's new machine then runs
`recover`.
Promise (S18, S19, S13, M7, O11): pins stay for `grace_period` (7 days), and `recover` works meanwhile.
Expected: `recover` writes the file, or one of the three checks refuses. With --control, the file is retracted after the
retirement.
"""

import json
import os
import sys

import lib

IS_CONTROL = "--control" in sys.argv


def require(condition, message):
    """Raises a set-up error (exit code 2) unless `condition` is true."""
    if not condition:
        raise RuntimeError(f"set-up failed: {message}")


def add_device(world, name, **options):
    """Adds a daemon that counts as a separate machine."""
    return world.add(name, machine=name, **options)


def run_command(node, *arguments, timeout=90):
    """Runs a set-up command that must exit 0, and returns its JSON document."""
    exit_code, stdout, stderr = node.cli("--json", *arguments, limit=timeout)
    require(exit_code == 0, f"{node.name}: {arguments} exited {exit_code}: {stdout} {stderr}")
    return json.loads(stdout)


def share_file(world, node, name, *options, size_bytes=100_000):
    """Shares random content as `name`, waits until it is saved, and returns the file ID and the SHA-256 digest."""
    source_path = world.source(size_bytes)
    reply = run_command(node, "share", source_path, "--name", name, "--timeout", 60, *options)
    return reply["file_id"], lib.sha(source_path)


def is_safe_to_erase(admin, node):
    removed_devices = run_command(admin, "status")["fleet"]["removed_devices"]
    return any(device["device_id"] == node.device_id and device["is_safe_to_erase"] for device in removed_devices)


def retire_device(world, admin, node, *removal_arguments):
    """Erases `node` only if `drain`, `remove` and `status` all permit it."""
    for actor, arguments in ((node, ("drain", "--timeout", 45)), (admin, ("remove", *removal_arguments))):
        result = actor.cli(*arguments)
        world.say(node.name, arguments[0], result)
        if result[0] != 0:
            return
    if lib.wait(lambda: is_safe_to_erase(admin, node), 30, 1):
        world.say(node.name, "is safe to erase")
        node.destroy()


def run_scenario(world):
    ana, ben, cleo, dan = (add_device(world, name) for name in ("ana", "ben", "cleo", "dan"))
    new_machine = add_device(world, "ben_new", device_of=ben)
    for node in (ana, dan, new_machine):
        run_command(node, "drain")
    file_id, expected_digest = share_file(world, ben, "cut.mov")
    for node in (ana, dan, new_machine):
        run_command(node, "drain", "--cancel")
    require(world.converge() and world.holders(file_id) == [ben, cleo], "ben and cleo are not the only holders")
    if not IS_CONTROL:
        run_command(new_machine, "retract", file_id)
        require(world.converge(), "no convergence after the retraction")
        world.say("recoverable:", run_command(new_machine, "recover"))
        run_command(new_machine, "recover", file_id, "--output", new_machine.out + "/before.mov")
        os.unlink(new_machine.out + "/before.mov")

    retire_device(world, ana, ben, "--device", ben.device_id, "--keep-admitted")
    retire_device(world, ana, cleo, "cleo")
    if IS_CONTROL:
        run_command(new_machine, "retract", file_id)
        require(world.converge([ana, dan, new_machine]), "no convergence after the retraction")
    output_path = new_machine.out + "/after.mov"
    result = new_machine.cli("recover", file_id, "--output", output_path)
    world.expect(
        result[0] == 0 and lib.sha(output_path) == expected_digest, "recover works inside the grace period", result
    )


if __name__ == "__main__":
    lib.run(run_scenario, sys.argv[1])
