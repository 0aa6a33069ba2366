"""A member's new device silently lacks the keys of files that the member's first device can read.

Steps: during a short partition, one admin admits dan, and another admits eve. After the heal, eve shares 530
small files. dan, who can read all of them, adds a laptop, which requests each file.
Promise (M5): a member's new device gets the member's earlier keys.
Expected: the laptop has all 530 keys. With --control, the two admissions are not concurrent.
"""

import os
import sys
import time

import lib

IS_CONTROL = "--control" in sys.argv
FILE_COUNT = 530


def require(condition, message):
    """Raises a set-up error (exit code 2) unless `condition` is true."""
    if not condition:
        raise RuntimeError(f"set-up failed: {message}")


def add_device(world, name, **options):
    """Adds a daemon that counts as a separate machine."""
    return world.add(name, machine=name, **options)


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


def list_files_without_key(node, file_ids):
    """`play` needs the file key, and transfers nothing until the address is read."""
    errors = {file_id: lib.err(node.post("play", file=file_id, timeout_seconds=20)) for file_id in file_ids}
    require(set(errors.values()) <= {None, "not_permitted"}, f"unexpected errors: {set(errors.values())}")
    return [file_id for file_id, error in errors.items() if error]


def run_scenario(world):
    _, ben = (add_device(world, name, admin=True, volume_mb=400) for name in ("ana", "ben"))
    require(world.converge(), "no initial convergence")
    if not IS_CONTROL:
        # Devices 3 (dan) and 4 (eve) join on opposite sides.
        side = f"{{{ben.ip},10.77.4.2}}"
        lib.sh(
            "nft -f -",
            f"add rule ip t f ip saddr {side} ip daddr != {side} drop\n"
            f"add rule ip t f ip daddr {side} ip saddr != {side} drop\n",
        )
    dan = add_device(world, "dan", volume_mb=400)
    require(not IS_CONTROL or world.converge(), "no convergence after dan's admission")
    eve = add_device(world, "eve", inviter=ben, volume_mb=400)
    world.heal()
    require(world.converge(), "no convergence after the admissions")
    require(lib.wait(lambda: is_current(eve, dan) and is_current(dan, eve), 60), "the admissions did not propagate")

    file_ids = [eve.post("share", path=world.source(100))["file_id"] for _ in range(FILE_COUNT)]
    require(lib.wait(lambda: eve.get("shares").get("shares") == [], 150, 1), "the shares were not saved")
    require(world.converge(), "no convergence after the shares")
    require(not list_files_without_key(dan, file_ids), "dan's first device lacks keys")
    world.say(f"{FILE_COUNT} files are saved, and dan's first device has every key")

    laptop = add_device(world, "laptop", device_of=dan, volume_mb=400)
    require(world.converge(), "no convergence after the laptop's admission")
    missing_ids = list_files_without_key(laptop, file_ids)
    if missing_ids:
        time.sleep(30)
        missing_ids = list_files_without_key(laptop, missing_ids)
    world.expect(not missing_ids, "dan's laptop has every key", f"{len(missing_ids)} of {FILE_COUNT} are missing")
    if missing_ids:
        world.say("fetch on the first device:", fetch_file(world, dan, missing_ids[0]))
        world.say("fetch on the laptop:", fetch_file(world, laptop, missing_ids[0]))
        world.say("warnings:", dan.get("status").get("warnings"), laptop.get("status").get("warnings"))


if __name__ == "__main__":
    lib.run(run_scenario, sys.argv[1])
