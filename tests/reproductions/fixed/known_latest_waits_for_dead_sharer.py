"""`fetch --latest` waits without limit after the sharer's machine died while sealing the next version.

Steps: version 1 is saved. ben starts to share version 2, and his daemon is killed during sealing and stays down. After
twice `repair_delay` (set to 5 s), cleo runs `fetch VERSION_1 --latest --timeout 60`.
Promise (F17, S3, F4): an interrupted share fails and leaves the stack; a dark seeder costs only time.
Expected: an error other than the timeout. With --control, ben's daemon is killed without sharing version 2.
"""

import json
import os
import sys
import time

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
    ana, ben, cleo = (add_device(world, name, repair_delay="5s") for name in ("ana", "ben", "cleo"))
    first_id, first_digest = share_file(world, ben, "cut.mov")
    require(world.converge(), "no convergence after version 1")
    if not IS_CONTROL:
        for node in (ana, cleo):
            run_command(node, "drain", "--no-wait")  # No replica preallocates the large file.
        source_path = world.dir + "/version2.mov"
        with open(source_path, "wb") as source:
            source.truncate(800 * lib.MB)
        require(
            "file_id" in ben.post("share", path=source_path, name="cut.mov", replaces=first_id), "version 2 was refused"
        )
        require(
            lib.wait(lambda: len(cleo.get("versions", file=first_id)["versions"]) == 2, 20, 0.01),
            "cleo lacks the offer",
        )
    ben.kill()
    time.sleep(10)
    versions = run_command(cleo, "versions", first_id)["versions"]
    require(len(versions) == 1 or versions[-1]["is_sealing"], "sealing finished before the kill")

    exit_code, digest, stderr = fetch_file(world, cleo, first_id, "--latest", timeout=60)
    world.expect(
        digest == first_digest if IS_CONTROL else exit_code not in (0, 3, None),
        "--latest ends",
        f"exit {exit_code}",
        repr(stderr),
    )
    world.say("versions:", cleo.cli("versions", first_id))
    world.say("fetch of version 1 by ID exits", fetch_file(world, cleo, first_id)[0])


if __name__ == "__main__":
    lib.run(run_scenario, sys.argv[1])
