"""The newest cut loses a version fork without any warning if the other branch is more than 16 versions ahead.

Steps: ben's laptop is partitioned after version 1. His desktop shares versions 2 to 19. The laptop then shares
final.mov with `--replaces` version 1, the latest that it knows. After the heal, cleo runs `fetch final.mov --latest`.
Promise (F17): `share` warns of a fork, and `--latest` exits 6.
Expected: cleo gets final.mov, an error or a warning. With --control, the desktop stops at version 18.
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
    _, ben, cleo, dan = (add_device(world, name) for name in ("ana", "ben", "cleo", "dan"))
    laptop = add_device(world, "laptop", device_of=ben)
    first_id, digest = share_file(world, ben, "cut_v1.mov", size_bytes=1000)
    require(world.converge(), "no convergence after version 1")
    world.cut([laptop, dan])
    previous_id, names_by_digest = first_id, {digest: "cut_v1.mov"}
    for number in range(2, (18 if IS_CONTROL else 19) + 1):
        source_path, name = world.source(1000), f"cut_v{number}.mov"
        previous_id = run_command(ben, "share", source_path, "--name", name, "--replaces", previous_id, "--no-wait")[
            "file_id"
        ]
        names_by_digest[lib.sha(source_path)] = name
    exit_code, _, share_stderr = laptop.cli(
        "share", world.source(1000), "--name", "final.mov", "--replaces", first_id, "--no-wait"
    )
    require(exit_code == 0, f"the laptop's share exited {exit_code}: {share_stderr}")
    world.say("stderr of the laptop's share:", repr(share_stderr))
    world.heal()
    require(world.converge(), "no convergence after the heal")

    exit_code, digest, stderr = fetch_file(world, cleo, "final.mov", "--latest")
    world.expect(
        digest not in names_by_digest or "warning" in stderr,
        "--latest does not silently write an older cut",
        f"exit {exit_code}",
        f"output {names_by_digest.get(digest)}",
        repr(stderr[:300]),
    )
    world.say("warnings:", {node.name: node.get("status").get("warnings") for node in (ben, laptop)})


if __name__ == "__main__":
    lib.run(run_scenario, sys.argv[1])
