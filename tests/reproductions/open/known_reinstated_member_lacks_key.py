"""A reinstated member never gets the key of a file whose sharer restarted during the suspension.

Steps: in a partition, the root key removes a stolen admin, which then removes dan on its own side. ben, on that side,
shares a file and restarts. After the heal, `reject` reinstates dan, who fetches the file.
Promise (M12, M5): a reinstated member rejoins and gets the keys that it missed.
Expected: dan's fetch succeeds within 45 s. With --control, ben's daemon does not restart.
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
    ana, ben, _cleo, dan = (add_device(world, name) for name in ("ana", "ben", "cleo", "dan"))
    stolen_admin = add_device(world, "stolen", admin=True)
    require(world.converge(), "no initial convergence")
    require(
        lib.wait(lambda: all(is_current(node, stolen_admin) for node in world.nodes), 30), "an admission is missing"
    )
    world.cut([ana, dan])
    run_command(ana, "remove", "stolen", "--force")
    run_command(stolen_admin, "remove", "dan", "--force")
    require(lib.wait(lambda: is_current(ben, dan) is False, 30), "ben did not receive dan's removal")
    file_id, expected_digest = share_file(world, ben, "cut.mov")
    if not IS_CONTROL:
        ben.stop()
        require(ben.start(), "ben did not become ready")
    stolen_admin.stop()
    world.heal()
    require(lib.wait(lambda: run_command(ana, "unconfirmed")["effects"], 60, 1), "ana did not receive the suspension")
    world.say("reject:", ana.cli("reject", "stolen"))
    require(lib.wait(lambda: is_current(ben, dan) and file_id in dan.ids(), 90, 1), "dan was not reinstated")

    seconds = lib.wait(lambda: fetch_file(world, dan, file_id)[1] == expected_digest, 45, 3)
    world.expect(seconds, "the reinstated member gets the key", fetch_file(world, dan, file_id))
    world.say("warnings:", {node.name: node.get("status").get("warnings") for node in (ana, ben, dan)})


if __name__ == "__main__":
    lib.run(run_scenario, sys.argv[1])
