"""A duration with a space between two numbers is accepted, and the numbers are concatenated.

Steps: set repair_delay = "1 2 days" in config.toml, and run `config`.
Promise: O4 (a bad or ambiguous value stops the daemon, showing the line).
Expected: `config` refuses the value, and the daemon does not start.
--control uses "1-2 days", which is refused.
"""

import os
import sys

import lib

IS_CONTROL = "--control" in sys.argv


def run_scenario(world):
    ana = world.add("ana")
    ana.stop()
    ana.configure(repair_delay="1-2 days" if IS_CONTROL else "1 2 days")
    exit_code, stdout, stderr = ana.cli("config")
    world.expect(
        exit_code != 0, "`config` refuses it", [line for line in stdout.splitlines() if "repair_delay" in line], stderr
    )
    world.expect(ana.cli("daemon", limit=5)[0], "the daemon exits with an error")


lib.run(run_scenario, sys.argv[1], os.environ.get("RECORD_DIRECTORY"))
