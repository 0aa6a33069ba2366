"""A `fetch --mhl` that is ended during hashing records `arrived` for a card that differs from its history.

--control lets the command finish.
"""

import os
import signal
import subprocess
import sys

import lib
from steps import write_file

IS_CONTROL = "--control" in sys.argv


def run_scenario(world):
    ana, card, output_path = world.add("ana"), f"{world.dir}/A001", f"{world.dir}/output"
    write_file(f"{world.dir}/card/a.mov", 100 * lib.MB)
    write_file(f"{world.dir}/card/z.mov")
    subprocess.run(["ascmhl", "create", "-h", "c4", f"{world.dir}/card"], check=True)
    os.rename(f"{world.dir}/card", card)
    write_file(f"{card}/z.mov")  # It is corrupt now.
    file_id = ana.post("share", path=card)["file_id"]
    process = subprocess.Popen(ana.command("fetch", file_id, "--output", output_path, "--mhl"))
    assert lib.wait(lambda: os.path.exists(output_path), 120, 0.002)
    if not IS_CONTROL:
        process.send_signal(signal.SIGINT)
    process.wait()

    def read_events():
        return ana.cli("events", "--since", "0", "--no-wait")[1]

    assert lib.wait(lambda: output_path in read_events(), 60)
    world.expect("arrived" not in read_events(), "no `arrived` without the requested manifest", read_events())


lib.run(run_scenario, sys.argv[1])
