"""`grace_period = "604.800 s"` (a week, with a thousands separator) is read as ten minutes, and `config` omits `relay`.

Promise: O4; Cmd, Set-up (`config` prints one field per setting). Expected: the value is refused, as "1.500 GB" is.
--control writes "604800 s", and does not look for `relay`.
"""

import json
import sys

import lib

IS_CONTROL = "--control" in sys.argv


def run_scenario(world):
    ana = world.add("ana")
    if not IS_CONTROL:
        world.expect("relay" in json.loads(ana.cli("config", "--json")[1]), "`config` prints `relay`")
    ana.configure(grace_period="604800 s" if IS_CONTROL else "604.800 s")
    exit_code, text, _ = ana.cli("config", "--json")
    seconds = json.loads(text).get("grace_period")
    is_refused = exit_code == 1 and not IS_CONTROL
    world.expect(is_refused or seconds == 604800, "the duration is refused, or is a week", f"{seconds=}")


lib.run(run_scenario, sys.argv[1])
