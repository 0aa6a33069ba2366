"""`fetch FULL_ID --latest` exits 6 at once for an ID whose entry has not arrived, although `fetch FULL_ID` waits for
it.

Steps: dan and cleo are partitioned from the others. ana shares a file. dan runs `fetch FULL_ID --latest --timeout 60`,
and the partition heals 3 s later.
Promise: F3 (a fetch waits for an unknown full ID).
Expected: the fetch exits 0 with the file.
--control: the fetch has no --latest.
"""

import os
import sys
import threading
import time

import lib

IS_CONTROL = "--control" in sys.argv


def add_devices(world, *names, **options):
    """Adds one daemon for each name. Each counts as a separate machine."""
    return [world.add(name, machine=name, **options) for name in names]


def fetch_file(world, node, selector, *options, timeout=15):
    """Returns the exit code, the SHA-256 digest of the output or None, and stderr."""
    output_path = f"{node.out}/output-{next(world.counter)}"
    exit_code, _, stderr = node.cli("fetch", selector, "--output", output_path, "--timeout", timeout, *options)
    return exit_code, lib.sha(output_path) if os.path.exists(output_path) else None, stderr[-300:]


def run_scenario(world):
    ana, _, cleo, dan = add_devices(world, "ana", "ben", "cleo", "dan")
    assert world.converge()
    world.cut([cleo, dan])
    file_id = ana.share(50_000, saved=0)
    assert lib.wait(lambda: file_id in ana.ids(), 20)
    heal_timer = threading.Timer(3, world.heal)
    heal_timer.start()
    start_time = time.monotonic()
    exit_code, digest, stderr = fetch_file(world, dan, file_id, *([] if IS_CONTROL else ["--latest"]), timeout=60)
    world.expect(
        digest == world.files[file_id]["sha"],
        "the fetch waits for the entry",
        f"exit {exit_code} after {time.monotonic() - start_time:.2f} s: {stderr}",
    )
    heal_timer.join()


if __name__ == "__main__":
    lib.run(run_scenario, sys.argv[1])
