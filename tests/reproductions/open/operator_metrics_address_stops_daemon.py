"""After DHCP changes a machine's address within its /16 network, the daemon exits at each start if `metrics_listen`
has the old address too.

Steps: set `metrics_listen` to the IP address of `listen`; stop the daemon; change the machine's address; start it.
Promises: O6 (a lost address is followed within its /16), O3 (restarts unaided), O10.
Expected: the daemon runs, or `config` or `doctor` names `metrics_listen`. --control has no `metrics_listen`.
"""

import sys

import lib

IS_CONTROL = "--control" in sys.argv


def run_scenario(world):
    ana = world.add("ana", **({} if IS_CONTROL else {"metrics_listen": "10.77.1.2:9740"}))
    ana.stop()
    lib.sh(
        f"nsenter --net={ana.ns} ip -b -",
        "addr del 10.77.1.2/24 dev e\naddr add 10.77.1.3/24 dev e\nroute replace default via 10.77.1.1\n",
    )
    result = ana.cli("daemon", limit=6)
    is_named = "metrics" in ana.cli("doctor")[1] + ana.cli("config")[2]
    world.expect(
        result[0] is None or is_named,
        "the daemon runs, or a check names the key",
        result[0],
        result[2].splitlines()[-1],
    )


lib.run(run_scenario, sys.argv[1])
