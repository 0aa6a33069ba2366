"""Simulates the plans of `multi_machine` trials. Prints both results of each trial."""

import argparse
import dataclasses
import json
import os
import statistics
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from bench.machine_scenarios import parse_megabytes
from bench.machine_trial import CUT_NAME
from bench.network import Link, Network, Site, SitePair
from bench.report import Result, format_json
from bench.scenarios import CrowdPlan
from bench.simulate import compute_durations_s, list_shares, run_simulator
from bench.simulated_scenarios import MACHINE_ENVIRONMENT, SimulatedScenario
from bench.studio.description import PlannedShare
from bench.studio.simulate import add_simulator_options


def parse_plan(fields: Result) -> CrowdPlan:
    """Reverses the JSON encoding of `multi_machine --details`."""

    def parse_keys(values: dict[str, float]) -> dict[int, float]:
        return {int(key): value for key, value in values.items()}

    return dataclasses.replace(
        CrowdPlan(**fields),
        sites=[Site(Link(**site["wan"]), [Link(**link) for link in site["node_links"]]) for site in fields["sites"]],
        site_pairs=[SitePair(**pair) for pair in fields["site_pairs"]],
        disks_mib_s=parse_keys(fields["disks_mib_s"]),
        background_shares=[
            PlannedShare(**share | {"arrivals_s": parse_keys(share["arrivals_s"])})
            for share in fields["background_shares"]
        ],
    )


def find_replica(hosts: list[Result], share: PlannedShare) -> int:
    """Returns the first other host that had a tenth of `share`. Only a replica does not wait for the crowd."""
    rows = [
        (sample["time_s"], index, transfer["file_id"], transfer["completed_bytes"])
        for index, host in enumerate(hosts)
        for sample in host["samples"]
        for transfer in sample["transfers"]
        if transfer["size_bytes"] == share.size_bytes and transfer["completed_bytes"] > share.size_bytes / 10
    ]
    file_id = min(row for row in rows if row[1] == share.sharer and row[3] == share.size_bytes)[2]
    return int(min(row for row in rows if row[1] != share.sharer and row[2] == file_id)[1])


def compare_trial(arguments: argparse.Namespace, path: Path) -> Result:
    """Returns the real and the simulated [p50, max] against the nominal bounds, overall and by site and role."""
    details = json.loads(path.read_text())
    plan = parse_plan(details["plan"])
    replicas = {share.sharer: find_replica(details["hosts"], share) for share in plan.background_shares}
    scenario = SimulatedScenario(plan, arguments.size_bytes, 0, MACHINE_ENVIRONMENT, replicas)
    hosts, survivors = Network(plan.sites).hosts, [index for index in plan.fetchers if index not in dict(plan.kills)]
    plan.groups = {"all": [index for index in survivors if index not in plan.unranked]} | plan.groups
    for index in plan.groups["all"]:
        plan.groups.setdefault(f"site{hosts[index].site_index}", []).append(index)

    bounds_s, simulated = plan.compute_bounds(arguments.size_bytes), []
    real_s = {index: details["hosts"][index]["completions_s"][CUT_NAME] for index in survivors}
    for seed in arguments.seeds:
        report = run_simulator(arguments, scenario, seed)["shares"][0]
        durations_s = compute_durations_s(plan, list_shares(scenario)[0], report)
        simulated.append(plan.summarize_durations(durations_s, bounds_s))
    return {"trial": path.stem} | {
        name: {
            "real": ratios,
            "simulated": [statistics.median(result[name][index] for result in simulated) for index in (0, 1)],
        }
        for name, ratios in plan.summarize_durations(real_s, bounds_s).items()
        if name.endswith("_ratios")
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_simulator_options(parser)
    parser.add_argument("details", type=Path, nargs="+", help="files written by `multi_machine --details`")
    parser.add_argument("--size-mb", dest="size_bytes", metavar="MB", type=parse_megabytes, default="6000")
    arguments = parser.parse_args()
    with ThreadPoolExecutor(os.cpu_count()) as pool:
        for result in pool.map(partial(compare_trial, arguments), arguments.details):
            print(format_json(result), flush=True)


if __name__ == "__main__":
    main()
