"""Runs a scenario of the flash crowd in the simulator and prints the result as one JSON line."""

import argparse
import dataclasses
import json
import math
import subprocess
import sys
from random import Random

from bench.bounds import compute_fetcher_bounds
from bench.network import Network
from bench.report import format_json, has_failure
from bench.scenarios import SCENARIOS, add_scale_options, read_scale
from bench.workload import Fetch, compute_awake_s

# The simulator has no disks and no receipts.
SIMULATED_SCENARIOS = ("uniform", "uneven", "slow", "killed")
TIMEOUT_RATIO = 10


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("simulator", help="path of reelswarm-sim")
    add_scale_options(parser)
    parser.add_argument("--scenario", choices=SIMULATED_SCENARIOS, default="uniform")
    parser.add_argument("--delay-ms", type=float, help="from every site to the core, a quarter of a round trip")
    parser.add_argument("--seed", type=int, default=1)
    return parser.parse_args()


def main() -> int:
    arguments = parse_arguments()
    scale = read_scale(arguments)
    plan = SCENARIOS[arguments.scenario](scale, Random(arguments.seed))
    if arguments.delay_ms is not None:
        plan.sites = [dataclasses.replace(site, delay_ms=arguments.delay_ms) for site in plan.sites]
    hosts = Network(plan.sites).hosts
    fetchers = [hosts[index] for index in plan.fetchers]
    bounds_s = compute_fetcher_bounds(plan.sites, hosts[plan.sharer], fetchers, scale.size_bytes)

    timeout_s = TIMEOUT_RATIO * max(bounds_s.values())
    request = dataclasses.asdict(plan) | {
        "seed": arguments.seed,
        "size_bytes": scale.size_bytes,
        "timeout_s": timeout_s,
    }
    result = json.loads(subprocess.check_output([arguments.simulator, "crowd"], input=json.dumps(request), text=True))

    durations_s = {}
    for key, completion_s in result.pop("completions_s").items():
        index = int(key)
        sleeps = [(start_s, start_s + duration_s) for host, start_s, duration_s in plan.sleeps if host == index]
        fetch = Fetch(hosts[index], plan.arrivals_s.get(index, 0), completion_s or math.inf)
        durations_s[index] = compute_awake_s(fetch, sleeps)
    result |= plan.summarize_durations(durations_s, bounds_s)
    result["incomplete_count"] = list(durations_s.values()).count(math.inf)
    labels = {"system": "simulated", "seed": arguments.seed, "scenario": arguments.scenario, "scale": arguments.scale}
    print(format_json(labels | result))
    return int(has_failure(result))


if __name__ == "__main__":
    sys.exit(main())
