"""The topologies and scenarios of a crowd on separate machines, at real link rates. Performs no I/O."""

import argparse
import dataclasses
import itertools
import math
from collections.abc import Callable, Sequence
from random import Random

from bench.bounds import compute_transfer_s
from bench.network import UNLIMITED_LINK, Link, Site, SitePair
from bench.scenarios import CrowdPlan
from bench.studio.description import PlannedShare

SITE_SIZES = {"dozen": (6, 3, 2, 2), "full": (24, 12, 8, 5, 3, 3)}
# Roughly Los Angeles, Vancouver, New York, London, Berlin and Tokyo. A row has the round trips to the earlier cities.
CITY_ROUND_TRIPS_MS = ((), (30,), (65, 70), (135, 130, 70), (150, 145, 85, 15), (105, 95, 165, 220, 230))
CUT_PRIORITY = 10
BACKGROUND_SHARE_COUNT = 3
BACKGROUND_SIZE_FACTOR = 0.35
SLOW_DISK_MIB_S = 150
LOSS_PERCENT = 0.3


def generate_site_pairs(site_count: int, rng: Random) -> list[SitePair]:
    """Puts each site in a different random city."""
    cities = rng.sample(range(len(CITY_ROUND_TRIPS_MS)), site_count)
    pairs = []
    for sites in itertools.combinations(range(site_count), 2):
        earlier, later = sorted(cities[index] for index in sites)
        pairs.append(SitePair(sites, CITY_ROUND_TRIPS_MS[later][earlier]))
    return pairs


def compute_event_time_s(plan: CrowdPlan, size_bytes: int, event_index: int) -> float:
    """Returns 5, 13 and 21 s for the first three events of 6 GB at 1 Gbit/s."""
    return compute_transfer_s(size_bytes, plan.sites[0].node_links[0].up_mbit_s, 1) * (5 + 8 * event_index) / 48


def add_background_shares(plan: CrowdPlan, size_bytes: int, rng: Random) -> None:
    """Each share has a sharer and two fetchers, all of them members of the crowd."""
    share_count = min(BACKGROUND_SHARE_COUNT, len(plan.fetchers) // 3)
    members = rng.sample(plan.fetchers, 3 * share_count)
    for index in range(share_count):
        sharer, *fetchers = members[index::share_count]
        start_s = compute_event_time_s(plan, size_bytes, index)
        share_bytes = round(BACKGROUND_SIZE_FACTOR * size_bytes)
        plan.background_shares.append(PlannedShare(sharer, share_bytes, start_s, dict.fromkeys(fetchers, start_s)))
    plan.groups |= {"shares_other": members[:share_count], "fetches_other": members[share_count:]}


def add_slow_machines(plan: CrowdPlan, size_bytes: int, rng: Random) -> None:
    """A tenth of the fetchers have half the link rate, and another tenth slow disks."""
    count = max(1, round(len(plan.fetchers) / 10))
    plan.unranked = rng.sample(plan.fetchers, 2 * count)
    plan.groups |= {"slow_link": plan.unranked[:count], "slow_disk": plan.unranked[count:]}
    plan.disks_mib_s = dict.fromkeys(plan.groups["slow_disk"], SLOW_DISK_MIB_S)
    plan.replace_links(dict.fromkeys(plan.groups["slow_link"], plan.sites[0].node_links[0].scale_rates(0.5)))


def add_kills(plan: CrowdPlan, size_bytes: int, rng: Random) -> None:
    """A sixth of the fetchers, and of the idle machines, are killed at three times."""
    host_count = sum(len(site.node_links) for site in plan.sites)
    idle_hosts = sorted({*range(host_count)} - {plan.sharer, *plan.fetchers})
    killed = [host for hosts in (plan.fetchers, idle_hosts) for host in rng.sample(hosts, math.ceil(len(hosts) / 6))]
    plan.kills = [(host, compute_event_time_s(plan, size_bytes, index % 3)) for index, host in enumerate(killed)]


def add_site_pair_limits(plan: CrowdPlan, size_bytes: int, rng: Random) -> None:
    """60% of the pairs of sites have 5% to 100% of a node's rate, and two thirds of those lose packets."""
    node_mbit_s = plan.sites[0].node_links[0].up_mbit_s
    indices = rng.sample(range(len(plan.site_pairs)), math.ceil(0.6 * len(plan.site_pairs)))
    conditions = zip(itertools.cycle((0.05, 1, 0.2, 0.5, 0.1)), itertools.cycle((0.1, 0.5, 0)))
    for index, (factor, loss_percent) in zip(indices, conditions, strict=False):
        pair = plan.site_pairs[index]
        plan.site_pairs[index] = dataclasses.replace(pair, mbit_s=factor * node_mbit_s, loss_percent=loss_percent)


def add_loss(plan: CrowdPlan, size_bytes: int, rng: Random) -> None:
    plan.site_pairs = [dataclasses.replace(pair, loss_percent=LOSS_PERCENT) for pair in plan.site_pairs]


MACHINE_SCENARIOS: dict[str, Callable[[CrowdPlan, int, Random], None]] = {
    "idle": lambda *_: None,
    "working-day": add_background_shares,
    "slow-machines": add_slow_machines,
    "killed": add_kills,
    "limited-pairs": add_site_pair_limits,
    "lossy": add_loss,
}


def plan_machines(
    scenario: str,
    site_sizes: Sequence[int],
    size_bytes: int,
    topology_seed: int,
    seed: int,
    mbit_s: float = 1000,
    idle_fraction: float = 0,
) -> CrowdPlan:
    """`topology_seed` selects the round trips, and `seed` the roles.

    The last `idle_fraction` of each site's machines are idle, and all others but the sharer fetch.
    Bounds use `mbit_s` without a deduction for headers.
    """
    rng = Random(seed)
    sites = [Site(UNLIMITED_LINK, [Link(mbit_s, mbit_s)] * size) for size in site_sizes]
    first_indices = itertools.accumulate(site_sizes, initial=0)
    active_counts = [size - math.floor(idle_fraction * size) for size in site_sizes]
    ranges = (range(first, first + count) for count, first in zip(active_counts, first_indices, strict=False))
    fetchers = list(itertools.chain(*ranges))
    sharer = fetchers.pop(rng.randrange(len(fetchers)))
    site_pairs = generate_site_pairs(len(sites), Random(topology_seed))
    plan = CrowdPlan(sites, sharer, fetchers, site_pairs=site_pairs, goodput_ratio=1)
    plan.priority = 0 if idle_fraction else CUT_PRIORITY
    MACHINE_SCENARIOS[scenario](plan, size_bytes, rng)
    return plan


def add_base_holders(plan: CrowdPlan, fraction: float, rng: Random) -> None:
    """The main quantiles then cover only these fetchers."""
    plan.base_holders = rng.sample(plan.fetchers, round(fraction * len(plan.fetchers)))
    if others := sorted({*plan.fetchers} - {*plan.base_holders}):
        plan.unranked = plan.groups["no_base"] = others


def parse_megabytes(text: str) -> int:
    return round(float(text) * 1e6)


def add_plan_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--scenario", choices=MACHINE_SCENARIOS, default="idle")
    parser.add_argument("--size-mb", dest="size_bytes", metavar="MB", type=parse_megabytes, default="6000")
    parser.add_argument("--node-mbit-s", type=float, default=1000, help="nominal rate of a machine's link")
    parser.add_argument("--idle-fraction", type=float, default=0, help="of each site's machines, which only relay")
    parser.add_argument("--base-fraction", type=float, default=0, help="of the fetchers, which have the last version")
    parser.add_argument("--topology-seed", type=int, default=1, help="selects the round trips")
    parser.add_argument("--seed", type=int, default=1, help="selects roles and limits, not data")


def read_plan(arguments: argparse.Namespace, site_sizes: Sequence[int]) -> CrowdPlan:
    seeds = arguments.topology_seed, arguments.seed
    options = arguments.node_mbit_s, arguments.idle_fraction
    plan = plan_machines(arguments.scenario, site_sizes, arguments.size_bytes, *seeds, *options)
    if arguments.base_fraction:
        add_base_holders(plan, arguments.base_fraction, Random(arguments.seed))
    return plan
