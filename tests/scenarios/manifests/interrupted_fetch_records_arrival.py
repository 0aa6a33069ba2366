"""A `fetch --mhl` that is ended while it hashes its output delivers output and manifest, but no event.

Steps: run `fetch --mhl`, and send SIGTERM to the command once the output has appeared.
Promise: A11 (`arrived` when a fetch has put a verified output at its path, with its manifest).
--control: the command is not interrupted.
"""

import glob
import os
import signal
import subprocess
import sys
import time

import lib

IS_CONTROL = "--control" in sys.argv


def run_scenario(world):
    sharer, fetcher, _ = world.group(["ana", "ben", "cy"])
    file_id, output_path = sharer.share(size=150 * lib.MB), f"{fetcher.out}/cut.mov"
    command = fetcher.command("fetch", file_id, "--output", output_path, "--mhl", "--timeout", 90)
    process = subprocess.Popen(command, stdout=subprocess.DEVNULL)
    while not os.path.exists(output_path) and process.poll() is None:
        time.sleep(0.001)
    if not IS_CONTROL:
        process.send_signal(signal.SIGTERM)
    process.wait()
    assert lib.wait(lambda: glob.glob(f"{fetcher.out}/ascmhl/*.mhl"), 30)

    def list_event_kinds():
        return [event["kind"] for event in fetcher.get("events", since=0)["events"]]

    world.expect(lib.wait(lambda: list_event_kinds() == ["arrived"], 8), "the output has an event", list_event_kinds())


lib.run(run_scenario, sys.argv[1])
