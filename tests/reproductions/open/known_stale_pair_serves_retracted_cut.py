"""Two stale devices that reach only each other become `ready`, and fetch a retracted cut by name without a warning.

Steps: dan and eve, at a second site, are shut down; eve seeds cut.mov. ben retracts it and shares a corrected cut.mov.
The link between the sites fails, and both machines start. After 40 s, eve runs `fetch cut.mov`.
Promise (L3, L4, L6, S18): after a start, a device that has not caught up exits 3 or warns; a stale disk revives
nothing.
Expected: the retracted cut is not written, or stderr warns. With --control, only eve starts.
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


def run_scenario(world):
    _, ben, _ = (add_device(world, name) for name in ("ana", "ben", "cleo"))
    dan, eve = (add_device(world, name, site="paris") for name in ("dan", "eve"))
    old_id, old_digest = share_file(world, ben, "cut.mov")
    require(world.converge(), "no convergence after the share")
    run_command(eve, "seed", old_id)
    normal_stderr = fetch_file(world, dan, "cut.mov")[2]
    dan.stop()
    eve.stop()
    require(run_command(ben, "retract", old_id)["is_propagated"], "the retraction did not propagate")
    share_file(world, ben, "cut.mov")

    world.cut([dan, eve])
    for node in [eve] if IS_CONTROL else [dan, eve]:
        require(node.start(ready=False), f"{node.name} did not start")
    world.say("seconds until eve was ready:", lib.wait(lambda: eve.state() == "ready", 40, 1))
    exit_code, digest, stderr = fetch_file(world, eve, "cut.mov", timeout=10)
    world.expect(
        digest != old_digest or stderr != normal_stderr,
        "the retracted cut is not written without a warning",
        f"exit {exit_code}",
        repr(stderr),
    )
    status = run_command(eve, "status")
    world.say({key: status[key] for key in ("state", "has_reconciled", "warnings")})


if __name__ == "__main__":
    lib.run(run_scenario, sys.argv[1])
