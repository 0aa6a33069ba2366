"""`config` and `doctor` accept a config.toml with which the daemon does not start.

Steps:
1. `subscribe` adds a subscription into media/incoming.
2. config.toml gets a [[watch]] on media. As the guide says, the operator checks it with `config` and restarts the
daemon.

Promises: O4, O10 (`doctor` names each problem). Expected: `config` fails, or the daemon starts.
--control watches a separate directory.
"""

import os
import sys

import lib

IS_CONTROL = "--control" in sys.argv


def run_scenario(world):
    ana = world.add("ana")
    os.makedirs(ana.home + "/media/incoming")
    assert not lib.err(ana.post("subscriptions", directory=ana.home + "/media/incoming"))
    with open(ana.data + "/config.toml", "a") as config_file:
        config_file.write(f'[[watch]]\ndirectory = "{ana.out if IS_CONTROL else ana.home + "/media"}"\n')
    exit_code, _, error_output = ana.cli("config")
    world.say("config:", exit_code, error_output)
    ana.stop()
    result = ana.cli("daemon", limit=6)
    world.say("doctor:", ana.cli("doctor")[1].splitlines()[1:])
    world.expect(
        exit_code != 0 or result[0] is None,
        "the daemon runs with a file that `config` accepts",
        result[0],
        result[2].splitlines()[-1],
    )


lib.run(run_scenario, sys.argv[1])
