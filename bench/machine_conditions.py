"""Prints the rate limits, round trips and loss that a scenario of `multi_machine` expects, as one JSON line."""

import argparse
import dataclasses

from bench.machine_scenarios import SITE_SIZES, add_plan_options, read_plan
from bench.network import Network
from bench.report import format_json
from bench.testbed import parse_count


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_plan_options(parser)
    parser.add_argument("--site-sizes", type=parse_count, nargs="+", default=SITE_SIZES["full"])
    arguments = parser.parse_args()
    plan = read_plan(arguments, arguments.site_sizes)
    rates = {host.index: host.link.up_mbit_s for host in Network(plan.sites).hosts}
    conditions = {
        "site_pairs": [dataclasses.asdict(pair) for pair in plan.site_pairs],
        "slow_links_mbit_s": {index: mbit_s for index, mbit_s in rates.items() if mbit_s < arguments.node_mbit_s},
        "disks_mib_s": plan.disks_mib_s,
    }
    print(format_json(conditions))


if __name__ == "__main__":
    main()
