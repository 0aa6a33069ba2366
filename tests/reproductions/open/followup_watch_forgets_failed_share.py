"""A watch never shares an export again after its pending share has failed, and shows no error.

Steps: ana's watch seals cut.bin. A rate limit keeps the share pending. ana's daemon restarts with an empty store, so
the share becomes `failed`. cut.bin is still in the watched directory, unchanged.
Promises: A7 (a watch shares each finished item), and "A rule that cannot work shows an `error`" (docs/commands.md).
Expected: within 20 quiet periods of the failure, the item has a share that is not failed, or the rule's error names it.
--control: the store stays intact.
"""

import json
import os
import shutil
import sys
import time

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


def write_file(path, content):
    with open(path, "wb") as file:
        file.write(content)


def fetch_file(world, node, selector, *options, timeout=15):
    """Returns the exit code, the SHA-256 digest of the output or None, and stderr."""
    output_path = f"{node.out}/output-{next(world.counter)}"
    exit_code, _, stderr = node.cli("fetch", selector, "--output", output_path, "--timeout", timeout, *options)
    return exit_code, lib.sha(output_path) if os.path.exists(output_path) else None, stderr[-300:]


def run_scenario(world):
    (ana,) = add_devices(world, "ana", lan_rate_limit="100 kB/s")
    ben, _ = add_devices(world, "ben", "cleo")
    assert world.converge()
    run_checked(ana, "watch", ana.out, "--quiet-period", 1)
    write_file(f"{ana.out}/cut.bin", os.urandom(4_000_000))
    assert lib.wait(ben.ids, 30), "the watch did not share cut.bin"
    (file_id,) = ben.ids()
    time.sleep(1)
    ana.stop()
    assert world.holders(file_id) == [ana], "the share was replicated before the restart"
    if not IS_CONTROL:
        shutil.rmtree(f"{ana.data}/store")
    ana.configure(lan_rate_limit="unlimited")
    assert ana.start()
    assert lib.wait(lambda: ana.get("share", file=file_id).get("state") != "pending", 90, 1), (
        "the share is still pending"
    )
    world.say("first share:", {key: ana.get("share", file=file_id).get(key) for key in ("state", "reason")})

    def is_shared_or_reported():
        is_saved = any(ana.get("share", file=other_id).get("state") == "saved" for other_id in ana.ids())
        return is_saved or "cut.bin" in (run_checked(ana, "watches")["rules"][0]["error"] or "")

    world.expect(
        lib.wait(is_shared_or_reported, 20, 1),
        "the watch shares cut.bin again or reports it",
        run_checked(ana, "watches")["rules"][0]["error"],
        fetch_file(world, ben, "cut.bin", "--latest", timeout=4),
    )
    world.say("shares:", ana.cli("shares")[1])


if __name__ == "__main__":
    lib.run(run_scenario, sys.argv[1])
