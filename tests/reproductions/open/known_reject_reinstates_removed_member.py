"""Rejecting a removed admin makes a member that it had honestly removed current again, with valid shares.

Steps: in a partition, the second admin removes mallory, and cleo stores that removal. On the other side, ana then
removes and rejects that admin, as the guide says for a stolen machine. After the heal, mallory's daemon starts and
shares the next version of her cut.mov. cleo runs `fetch --latest`.
Promise (M9, M6, M10): removing an author undoes no accepted removal; a device that saw a removal gives its target no
link.
Expected: cleo does not write mallory's new share, and ana is warned if mallory is listed.
With --control, ana does not run `reject`.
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
    ana, ben, cleo, mallory = (add_device(world, name) for name in ("ana", "ben", "cleo", "mallory"))
    second_admin = add_device(world, "second", admin=True)
    first_id, _ = share_file(world, mallory, "cut.mov")
    require(world.converge(), "no initial convergence")
    mallory.stop()
    world.cut([second_admin, cleo])
    run_command(second_admin, "remove", "mallory", "--force")
    require(lib.wait(lambda: is_current(cleo, mallory) is False, 30), "cleo did not receive mallory's removal")
    second_admin.stop()
    run_command(ana, "remove", "second", "--force")
    if not IS_CONTROL:
        world.say("reject:", ana.cli("reject", "second"))
    world.heal()
    require(lib.wait(lambda: is_current(cleo, second_admin) is False, 60), "cleo did not receive the admin's removal")
    require(
        lib.wait(lambda: ana.get("unconfirmed", is_preview=True).get("effects"), 60),
        "ana did not receive mallory's removal",
    )
    require(world.converge([ana, ben, cleo]), "no convergence after the heal")

    require(mallory.start(ready=False), "mallory did not start")
    source_path = world.source(100_000)
    world.say(
        "mallory's share:",
        mallory.cli("share", source_path, "--name", "cut.mov", "--replaces", first_id, "--timeout", 20),
    )
    lib.wait(lambda: len(cleo.ids()) == 2, 10)
    world.expect(
        not is_current(cleo, mallory) or run_command(ana, "status")["warnings"],
        "the removed member is not listed, or the admin is asked to decide",
    )
    exit_code, digest, stderr = fetch_file(world, cleo, first_id, "--latest", timeout=10)
    world.expect(
        digest != lib.sha(source_path),
        "--latest does not write the removed member's new share",
        f"exit {exit_code}",
        repr(stderr),
    )
    world.say("warnings:", {node.name: run_command(node, "status")["warnings"] for node in (ana, cleo)})
    checks = json.loads(ana.cli("--json", "doctor")[1])["checks"]
    world.say("doctor on ana:", [check["message"] for check in checks if check["severity"] != "ok"])


if __name__ == "__main__":
    lib.run(run_scenario, sys.argv[1])
