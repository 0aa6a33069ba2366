"""Measures concurrent shares, Zipf-distributed fetches and sleeping laptops around a crowd. Prints one JSON line."""

import argparse
import math
import sys
from dataclasses import dataclass
from functools import partial
from random import Random

from bench.bounds import compute_fetcher_bounds, compute_transfer_s
from bench.dataset import generate_source
from bench.groups import generate_group
from bench.network import Site
from bench.probes import Probes
from bench.report import Result, compute_percentiles, summarize_values
from bench.scenarios import Scale, add_scale_options, build_uniform_sites, read_scale
from bench.studio.description import PlannedShare, Sleep
from bench.testbed import Testbed, create_parser, parse_count, run_benchmark
from bench.workload import Share, Workload

# Sizes are log-uniform and relate to the crowd's file as 2 to 80 GB relate to 60 GB.
SIZE_FACTOR_RANGE = (2 / 60, 80 / 60)
LAPTOP_FRACTION = 0.3
# Each laptop sleeps once in each of this many equal periods.
SLEEP_PERIOD_COUNT = 2
# The crowd starts at this fraction of the duration.
CROWD_START = 0.4


@dataclass
class PeakPlan:
    sites: list[Site]
    shares: list[PlannedShare]
    crowd: PlannedShare
    sleeps: list[Sleep]
    # The hosts that never sleep. Only they share, since no system can fetch the only copy from a sleeping host.
    workstations: list[int]


def parse_arguments() -> argparse.Namespace:
    parser = create_parser(__doc__)
    add_scale_options(parser)
    parser.add_argument("--heterogeneous", action="store_true", help="use the sites and links of that crowd scenario")
    parser.add_argument("--duration-s", type=float, help="period of the arrivals; default: 4 times the crowd's bound")
    parser.add_argument("--share-count", type=parse_count, help="default: two thirds of the nodes, at most 300")
    parser.add_argument("--fetches-per-share", type=parse_count, default=5, help="mean over the shares")
    parser.add_argument("--zipf-exponent", type=float, default=1)
    parser.set_defaults(timeout_s=700)
    return parser.parse_args()


def plan_fetches(
    shares: list[PlannedShare], node_count: int, count: int, exponent: float, end_s: float, rng: Random
) -> None:
    """Adds `count` fetches to `shares`, which are in order of popularity. No host fetches a file twice."""
    for _ in range(min(count, len(shares) * (node_count - 1))):
        weights = [
            rank**-exponent if len(share.arrivals_s) < node_count - 1 else 0 for rank, share in enumerate(shares, 1)
        ]
        share = rng.choices(shares, weights)[0]
        candidates = [index for index in range(node_count) if index != share.sharer and index not in share.arrivals_s]
        # Demand is highest when the file is new.
        share.arrivals_s[rng.choice(candidates)] = rng.triangular(share.start_s, end_s, share.start_s)


def plan_peak_hour(arguments: argparse.Namespace, scale: Scale, rng: Random) -> PeakPlan:
    duration_s = arguments.duration_s or 4 * scale.bound_s
    share_count = arguments.share_count or min(300, 2 * scale.node_count // 3)
    if arguments.heterogeneous:
        group = generate_group(scale.node_count, scale.site_count, scale.node_mbit_s, scale.wan_mbit_s, rng)
        sites, laptops = group.sites, group.list_hosts("laptop")
        workstations = group.list_hosts("standard", "very_fast")
    else:
        sites = build_uniform_sites(scale)
        laptops = rng.sample(range(scale.node_count), int(LAPTOP_FRACTION * scale.node_count))
        workstations = [index for index in range(scale.node_count) if index not in laptops]

    shares = []
    for _ in range(share_count):
        size_bytes = round(scale.size_bytes * math.exp(rng.uniform(*map(math.log, SIZE_FACTOR_RANGE))))
        shares.append(PlannedShare(rng.choice(workstations), size_bytes, rng.uniform(0, 0.9 * duration_s)))
    fetch_count = share_count * arguments.fetches_per_share
    plan_fetches(shares, scale.node_count, fetch_count, arguments.zipf_exponent, duration_s, rng)

    crowd = PlannedShare(rng.choice(workstations), scale.size_bytes, CROWD_START * duration_s)
    others = [index for index in range(scale.node_count) if index != crowd.sharer]
    crowd.arrivals_s = dict.fromkeys(rng.sample(others, scale.fetcher_count), crowd.start_s)

    period_s = duration_s / SLEEP_PERIOD_COUNT
    sleeps = [
        Sleep(index, period_s * (period + rng.uniform(0, 0.6)), period_s * rng.uniform(0.1, 0.3))
        for index in laptops
        for period in range(SLEEP_PERIOD_COUNT)
    ]
    return PeakPlan(sites, shares, crowd, sleeps, workstations)


def summarize_shares(workload: Workload, shares: list[Share], crowd: Share) -> Result:
    """Ratios are against an idle link, so they include the time that concurrent transfers take from each other."""

    def list_fetch_ratios(share: Share) -> list[float]:
        sites, size_bytes = workload.testbed.network.sites, share.source.size_bytes
        return [
            workload.get_duration_s(fetch)
            / compute_fetcher_bounds(sites, share.sharer, [fetch.host], size_bytes)[fetch.host]
            for fetch in share.fetches
        ]

    def get_bound_s(share: Share) -> float:
        return compute_transfer_s(share.source.size_bytes, share.sharer.link.up_mbit_s)

    during_crowd = [share for share in shares if 0 <= share.start_s - crowd.start_s <= get_bound_s(crowd)]
    fetches = [fetch for share in shares for fetch in share.fetches]
    fetch_ratios = [ratio for share in shares for ratio in list_fetch_ratios(share)]
    saved_ratios = [share.saved_after_s / get_bound_s(share) for share in shares]
    return {
        "share_count": len(shares),
        "fetch_count": len(fetches),
        **summarize_values("fetch_{}_s", [workload.get_duration_s(fetch) for fetch in fetches]),
        **summarize_values("fetch_{}_ratio", fetch_ratios),
        "fetch_p95_ratio": compute_percentiles(fetch_ratios, [95])[0],
        **summarize_values("saved_{}_s", [share.saved_after_s for share in shares]),
        **summarize_values("saved_{}_ratio", saved_ratios),
        "saved_p95_ratio": compute_percentiles(saved_ratios, [95])[0],
        **summarize_values("saved_in_crowd_{}_s", [share.saved_after_s for share in during_crowd]),
        **summarize_values("crowd_{}_ratio", list_fetch_ratios(crowd)),
        "crowd_saved_s": crowd.saved_after_s,
    }


def measure_peak_hour(
    arguments: argparse.Namespace, scale: Scale, plan: PeakPlan, rng: Random, testbed: Testbed
) -> Result:
    hosts = testbed.start_group().hosts
    planned_shares = [*plan.shares, plan.crowd]
    sources = [
        generate_source(testbed.source_directory / f"clip{index}.mov", planned.size_bytes)
        for index, planned in enumerate(planned_shares)
    ]
    workstations = [hosts[index] for index in plan.workstations]
    probes = Probes(testbed, scale, workstations, plan.sleeps, [plan.crowd.start_s + 0.5 * scale.bound_s], rng)
    with Workload(testbed) as workload:
        for planned, source in zip(planned_shares, sources, strict=True):
            share = workload.schedule_share(hosts[planned.sharer], source, planned.start_s)
            workload.schedule_action(planned.start_s, partial(workload.wait_until_saved, share))
            for index, arrival_s in planned.arrivals_s.items():
                workload.schedule_fetch(hosts[index], share, arrival_s)
        *shares, crowd = workload.shares
        for sleep in plan.sleeps:
            workload.schedule_sleep(sleep)
        probes.schedule_probes(workload)
        outcome = workload.run_to_completion(arguments.timeout_s)
    result = {"scale": arguments.scale} | summarize_shares(workload, shares, crowd)
    return result | probes.summarize_probes(workload) | outcome | workload.verify_outputs()


def main() -> int:
    arguments = parse_arguments()
    scale = read_scale(arguments)
    if scale.node_mbit_s <= 0:
        raise SystemExit(f"--node-mbit-s is {scale.node_mbit_s}, but the schedule needs a positive rate")
    rng = Random(arguments.seed)
    plan = plan_peak_hour(arguments, scale, rng)
    return run_benchmark(arguments, plan.sites, partial(measure_peak_hour, arguments, scale, plan, rng))


if __name__ == "__main__":
    sys.exit(main())
