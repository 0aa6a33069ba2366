"""Runs scenarios in the crowd simulator, in parallel over seeds. Prints a table, or one JSON line for each run."""

import argparse
import dataclasses
import math
import os
import statistics
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from bench.bounds import compute_fetcher_bounds, compute_transfer_s
from bench.network import Host, Network
from bench.report import Result, compute_percentiles, format_json, has_failure
from bench.scenarios import CrowdPlan
from bench.simulated_scenarios import SIMULATED_SCENARIOS, SimulatedScenario
from bench.studio.description import PlannedShare, Studio
from bench.studio.score import compute_awake_s
from bench.studio.simulate import add_simulator_options, build_plan, match_names, run_plan

TIMEOUT_RATIO = 10
# Background transfers wait for the crowd and for each other.
BACKGROUND_TIMEOUT_RATIO = 30
# The simulator records progress at each 5%. The steady state lasts from 20% to 85%.
STEADY_STEPS = (3, 16)
TABLE_COLUMNS = {
    "p50": "p50_ratio",
    "p99": "p99_ratio",
    "max": "max_ratio",
    "steady50": "steady_p50_ratio",
    "steadymax": "steady_max_ratio",
    "saved": "saved_ratio",
    "wan": "max_wan_copies",
    "dup/piece": "duplicates_per_piece",
    "msg/piece": "messages_per_piece",
    "bgfetch50": "background_fetch_p50_ratio",
    "bgfetch95": "background_fetch_p95_ratio",
    "bgsaved50": "background_saved_p50_ratio",
    "bgsaved95": "background_saved_p95_ratio",
    "relays": "relay_count",
    "relaygain": "relay_gain",
    "run_s": "run_s",
}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add_simulator_options(parser)
    parser.add_argument("scenarios", nargs="+", help=f"names or glob patterns of: {', '.join(SIMULATED_SCENARIOS)}")
    parser.add_argument("--size-mb", type=float, help="replaces the size of the crowd's file")
    parser.add_argument("--json", action="store_true", help="print each run, with its ratios by site and role")
    arguments = parser.parse_args()
    arguments.scenarios = match_names(parser, arguments.scenarios, [*SIMULATED_SCENARIOS])
    return arguments


def list_shares(scenario: SimulatedScenario) -> list[PlannedShare]:
    """The first is the crowd's."""
    plan, start_s = scenario.plan, scenario.start_s
    arrivals_s = {index: start_s + plan.arrivals_s.get(index, 0) for index in plan.fetchers}
    return [PlannedShare(plan.sharer, scenario.size_bytes, start_s, arrivals_s, plan.priority), *plan.background_shares]


def build_request(scenario: SimulatedScenario, seed: int) -> Result:
    plan, shares = scenario.plan, list_shares(scenario)
    studio = Studio(
        plan.sites, shares, plan.site_pairs, disks_mib_s=plan.disks_mib_s, sleeps=plan.sleeps, kills=plan.kills
    )
    timeout_ratio = BACKGROUND_TIMEOUT_RATIO if plan.background_shares else TIMEOUT_RATIO
    request = build_plan(studio, seed, timeout_ratio * max(plan.compute_bounds(scenario.size_bytes).values()))
    for share in request["shares"]:
        share["replica"] = scenario.replicas.get(share["sharer"])
    return request


def compute_durations_s(plan: CrowdPlan, share: PlannedShare, report: Result) -> dict[int, float]:
    """Leaves out killed fetchers, and the time that a fetcher sleeps."""
    durations_s = {}
    for index, arrival_s in share.arrivals_s.items():
        if fetch := report["fetches"].get(str(index)):
            sleeps = [(start_s, start_s + duration_s) for host, start_s, duration_s in plan.sleeps if host == index]
            completion_s = fetch["completion_s"] or math.inf
            durations_s[index] = compute_awake_s(arrival_s, completion_s, sleeps)
    return durations_s


def compute_saved_ratio(plan: CrowdPlan, hosts: list[Host], share: PlannedShare, report: Result) -> float:
    bound_s = compute_transfer_s(share.size_bytes, hosts[share.sharer].link.up_mbit_s, plan.goodput_ratio)
    return ((report["saved_s"] or math.inf) - share.start_s) / bound_s


def compute_steady_s(progress_s: list[float]) -> float:
    """Returns the time that the whole file would take at the rate of the steady state."""
    first, last = STEADY_STEPS
    return (progress_s[last] - progress_s[first]) / (0.05 * (last - first)) if len(progress_s) > last else math.inf


def summarize_crowd(plan: CrowdPlan, hosts: list[Host], share: PlannedShare, report: Result) -> Result:
    bounds_s, durations_s = plan.compute_bounds(share.size_bytes), compute_durations_s(plan, share, report)
    fetches = {hosts[index]: report["fetches"][str(index)] for index in durations_s}
    ranked = [host for host in fetches if host.index not in plan.unranked]
    steady_ratios = {host: compute_steady_s(fetches[host]["progress_s"]) / bounds_s[host] for host in ranked}

    def count_copies(name: str, members: list[Host]) -> float:
        return float(sum(fetches[host][name] for host in members) / report["piece_count"])

    by_site: dict[int, Result] = {}
    for site_index in sorted({host.site_index for host in ranked}):
        members = [host for host in ranked if host.site_index == site_index]
        by_site[site_index] = {
            "ratios": compute_percentiles([durations_s[host.index] / bounds_s[host] for host in members], (50, 100)),
            "steady_ratio": statistics.median_low(steady_ratios[host] for host in members),
            "wan_copies": count_copies("imported_count", [host for host in fetches if host.site_index == site_index]),
        }
    return plan.summarize_durations(durations_s, bounds_s) | {
        "steady_p50_ratio": statistics.median_low(steady_ratios.values()),
        "steady_max_ratio": max(steady_ratios.values()),
        "sharer_site": hosts[share.sharer].site_index,
        "by_site": by_site,
        "saved_ratio": compute_saved_ratio(plan, hosts, share, report),
        "source_finish_s": (report["source_finish_s"] or math.inf) - share.start_s,
        "sharer_copies": report["sharer_copies"],
        "max_wan_copies": max(site["wan_copies"] for site in by_site.values()),
        "duplicates_per_piece": count_copies("duplicate_count", [*fetches]) / len(fetches),
    }


def summarize_background(plan: CrowdPlan, hosts: list[Host], reports: list[Result]) -> Result:
    """Ratios are against idle links, so they include the time that the crowd takes from these transfers."""
    ratios: dict[str, list[float]] = {"fetch": [], "saved": []}
    for share, report in zip(plan.background_shares, reports, strict=True):
        ratios["saved"].append(compute_saved_ratio(plan, hosts, share, report))
        for index, duration_s in compute_durations_s(plan, share, report).items():
            bounds_s = compute_fetcher_bounds(
                plan.sites, hosts[share.sharer], [hosts[index]], share.size_bytes, goodput_ratio=plan.goodput_ratio
            )
            ratios["fetch"].append(duration_s / bounds_s[hosts[index]])
    return {
        f"background_{name}_p{percent}_ratio": compute_percentiles(values, [percent])[0]
        for name, values in ratios.items()
        for percent in (50, 95)
        if values
    }


def summarize_report(scenario: SimulatedScenario, report: Result) -> Result:
    crowd_report, *other_reports = report["shares"]
    replicas = {share["replica"] for share in other_reports} & {*scenario.plan.fetchers}
    sharers = {share.sharer for share in scenario.plan.background_shares} & {*scenario.plan.fetchers}
    groups = scenario.plan.groups | {"replica": sorted(replicas), "shares_other": sorted(sharers)}
    plan, hosts = dataclasses.replace(scenario.plan, groups=groups), Network(scenario.plan.sites).hosts
    fetches = [fetch for share in report["shares"] for fetch in share["fetches"].values()]
    piece_count = sum(share["piece_count"] * len(share["fetches"]) for share in report["shares"])
    links = [link for pair in report["node_links"] + report["site_links"] for link in pair]
    result = summarize_crowd(plan, hosts, list_shares(scenario)[0], crowd_report)
    for name, direction in zip(("uplink", "downlink"), zip(*report["node_links"], strict=True), strict=True):
        byte_seconds = sum(link["queued_byte_seconds"] for link in direction)
        result[f"{name}_queue_ms"] = 1000 * byte_seconds / sum(link["carried_bytes"] for link in direction)
    result["drops_per_piece"] = sum(link["drop_count"] for link in links) / piece_count
    result["messages_per_piece"] = report["message_count"] / piece_count
    if relays := report["relays"].values():
        uploaded, downloaded = (sum(relay[f"{name}_count"] for relay in relays) for name in ("uploaded", "downloaded"))
        result |= {"relay_count": len(relays), "relay_gain": uploaded / downloaded}
        result["relayed_fraction"] = uploaded / piece_count
    result["incomplete_count"] = sum(fetch["completion_s"] is None for fetch in fetches)
    return result | summarize_background(plan, hosts, other_reports)


def run_simulator(arguments: argparse.Namespace, scenario: SimulatedScenario, seed: int) -> Result:
    return run_plan(arguments, build_request(scenario, seed), scenario.environment)


def run_scenario(arguments: argparse.Namespace, name: str, seed: int) -> Result:
    scenario = SIMULATED_SCENARIOS[name](seed, **{"size_mb": arguments.size_mb} if arguments.size_mb else {})
    start_s = time.monotonic()
    report = run_simulator(arguments, scenario, seed)
    labels = {"system": "simulated", "scenario": name, "seed": seed, "run_s": time.monotonic() - start_s}
    return labels | summarize_report(scenario, report)


def format_row(name: str, results: list[Result]) -> str:
    """Each column has the median over the seeds. The last two are over all seeds."""
    cells = [statistics.median(result.get(field, math.nan) for result in results) for field in TABLE_COLUMNS.values()]
    row = f"{name:21}" + "".join(f"{'-':>10}" if math.isnan(cell) else f"{cell:10.3f}" for cell in cells)
    incomplete_count = sum(result["incomplete_count"] for result in results)
    return f"{row}{incomplete_count:11} " + " ".join(f"{result['max_ratio']:.2f}" for result in results)


def main() -> int:
    arguments = parse_arguments()
    if not arguments.json:
        print(f"{'scenario':21}" + "".join(f"{title:>10}" for title in TABLE_COLUMNS), "incomplete max by seed")
    has_failed = False
    with ThreadPoolExecutor(os.cpu_count()) as pool:
        runs = {
            name: [pool.submit(run_scenario, arguments, name, seed) for seed in arguments.seeds]
            for name in arguments.scenarios
        }
        for name, futures in runs.items():
            results = [future.result() for future in futures]
            print("\n".join(map(format_json, results)) if arguments.json else format_row(name, results), flush=True)
            has_failed |= any(map(has_failure, results))
    return int(has_failed)


if __name__ == "__main__":
    sys.exit(main())
