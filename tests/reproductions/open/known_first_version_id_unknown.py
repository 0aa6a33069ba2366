"""`versions` and `--latest` of a first version exit 6 on a device that has version 2 but not the first sharer's
admission.

Steps: cleo's outgoing packets are dropped for a few seconds, so she receives pushed entries and cannot pull announced
ones. Meanwhile ben adds a laptop, which shares version 1, and his desktop shares version 2. cleo runs `fetch VERSION_1
--latest`.
Promise (F3, F17): a fetch waits for a full ID that is not known yet; the first version's ID names the stack.
Expected: the fetch writes version 2 after the heal. With --control, cleo has the admission before the packet loss.
"""

import json
import os
import sys
import threading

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
    _, ben, cleo = (add_device(world, name) for name in ("ana", "ben", "cleo"))
    require(world.converge(), "no initial convergence")
    for node in world.nodes:
        # Lets the established connections send every message of this scenario without an acknowledgement.
        lib.sh(f"nsenter --net={node.ns} ip route change default via {node.ip[:-1]}1 initcwnd 200 rto_min 3s")
        node.stop()
    require(
        all(lib.parallel(lambda node: node.start(), world.nodes)) and world.converge(),
        "no convergence after the restart",
    )
    if not IS_CONTROL:
        world.cut([cleo], one_way=True)
    laptop = add_device(world, "laptop", device_of=ben)
    if IS_CONTROL:
        require(lib.wait(lambda: is_current(cleo, laptop), 30), "cleo did not receive the admission")
        world.cut([cleo], one_way=True)
    first_id = run_command(laptop, "share", world.source(1000), "--no-wait")["file_id"]
    require(lib.wait(lambda: first_id in ben.ids(), 20, 0.05), "ben did not receive version 1")
    source_path = world.source(1000)
    second_id = run_command(ben, "share", source_path, "--replaces", first_id, "--no-wait")["file_id"]
    require(lib.wait(lambda: second_id in cleo.ids(), 5, 0.05), "cleo did not receive version 2")

    world.say("cleo has the admission:", is_current(cleo, laptop), "versions:", cleo.cli("versions", first_id))
    threading.Timer(1, world.heal).start()
    exit_code, digest, stderr = fetch_file(world, cleo, first_id, "--latest", timeout=60)
    world.expect(digest == lib.sha(source_path), "--latest writes version 2", f"exit {exit_code}", repr(stderr))


if __name__ == "__main__":
    lib.run(run_scenario, sys.argv[1])
