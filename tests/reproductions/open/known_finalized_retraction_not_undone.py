"""An unrelated `remove` with the root key makes a thief's retraction permanent inside the grace period.

Steps: ben's old machine shares a file and is retired. A thief retracts the file on ben's laptop. The admin, who has the
root key, removes an unrelated member. She then follows the guide for a stolen machine, ending with `reject
--undo-since`.
Promise (M13): `--undo`, `--undo-since` and `restore` revert a thief's retractions during `grace_period`.
Expected: the file is listed and can be fetched again. With --control, the unrelated member is not removed.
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


def fetch_file(world, node, file, *options, timeout=20):
    """Returns the exit code, the SHA-256 digest of the output or None, and stderr."""
    output_path = f"{node.out}/output-{next(world.counter)}"
    exit_code, _, stderr = node.cli(
        "fetch", file, "--output", output_path, "--timeout", timeout, *options, limit=timeout + 30
    )
    return exit_code, lib.sha(output_path) if os.path.exists(output_path) else None, stderr


def is_current(observer, device):
    """Whether `members` on `observer` lists `device`; None if the query fails."""
    reply = observer.get("members")
    if "members" not in reply:
        return None
    return any(entry["device_id"] == device.device_id for member in reply["members"] for entry in member["devices"])


def run_scenario(world):
    ana, ben, cleo, _, leaver = (add_device(world, name) for name in ("ana", "ben", "cleo", "dan", "leaver"))
    laptop = add_device(world, "laptop", device_of=ben)
    for node in (leaver, laptop):
        run_command(node, "drain")
    file_id, expected_digest = share_file(world, ben, "cut.mov")
    run_command(ben, "drain", "--timeout", 60)
    require(world.converge(), "no convergence after the drain")
    run_command(ana, "remove", "--device", ben.device_id, "--keep-admitted")
    ben.stop()
    require(lib.wait(lambda: is_current(laptop, ben) is False, 30), "the laptop did not receive the removal")

    run_command(laptop, "retract", file_id)
    require(world.converge() and file_id not in ana.ids(), "the retraction did not propagate")
    laptop.stop()
    if not IS_CONTROL:
        world.say("unrelated removal:", ana.cli("remove", "leaver"))
    run_command(ana, "remove", "--device", laptop.device_id, "--force")
    for command, *options in (["reject"], ["unconfirmed", "--since", "2d"], ["reject", "--undo-since", "2d"]):
        world.say(command, options, ana.cli(command, "--device", laptop.device_id, *options))
    if file_id not in ana.ids():
        world.say("reject --undo:", ana.cli("reject", "--device", laptop.device_id, "--undo", file_id))
        world.say("restore:", ana.cli("restore", file_id))
        world.say("recover:", ana.cli("recover", file_id, "--output", ana.out + "/recovered.mov"))
    lib.wait(lambda: file_id in cleo.ids(), 20, 1)
    exit_code, digest, stderr = fetch_file(world, cleo, file_id)
    world.expect(digest == expected_digest, "the thief's retraction is undone", f"exit {exit_code}", repr(stderr))


if __name__ == "__main__":
    lib.run(run_scenario, sys.argv[1])
