"""The scales and scenarios of the flash crowd: topology, roles and schedule. Performs no I/O.

Rates are multiples of the scale's rates and times are multiples of its bound, so every scenario runs at every scale.
"""

import argparse
import dataclasses
import itertools
import math
import statistics
from collections.abc import Callable
from dataclasses import dataclass, field
from random import Random

from bench.bounds import compute_fetcher_bounds, compute_transfer_s
from bench.groups import SeedCommand, generate_group, plan_seed_commands, split_geometrically
from bench.network import TCP_GOODPUT_RATIO, Host, Link, Network, Site, SitePair
from bench.report import Result, compute_percentiles, summarize_values
from bench.studio.description import PlannedShare, Sleep
from bench.testbed import parse_count


@dataclass(frozen=True)
class Scale:
    node_count: int
    fetcher_count: int
    size_mb: float
    node_mbit_s: float
    wan_mbit_s: float
    site_count: int = 6

    @property
    def size_bytes(self) -> int:
        return round(self.size_mb * 1e6)

    @property
    def bound_s(self) -> float:
        return compute_transfer_s(self.size_bytes, self.node_mbit_s)


SCALES = {
    "tiny": Scale(node_count=8, fetcher_count=6, size_mb=3, node_mbit_s=6, wan_mbit_s=12, site_count=3),
    "small": Scale(node_count=36, fetcher_count=30, size_mb=16, node_mbit_s=6, wan_mbit_s=12),
    "medium": Scale(node_count=330, fetcher_count=264, size_mb=64, node_mbit_s=10, wan_mbit_s=40),
    "large": Scale(node_count=1000, fetcher_count=800, size_mb=32, node_mbit_s=3, wan_mbit_s=30),
    "full": Scale(node_count=1000, fetcher_count=800, size_mb=64, node_mbit_s=3, wan_mbit_s=30),
    # The studio's proportion of fetchers to idle nodes.
    "sparse": Scale(node_count=1000, fetcher_count=400, size_mb=64, node_mbit_s=5, wan_mbit_s=30),
    # The main job at its real size, which only the simulator can run.
    "studio": Scale(node_count=2000, fetcher_count=800, size_mb=60_000, node_mbit_s=1000, wan_mbit_s=10_000),
}

# Multiples of the scale's node rate. Downlinks spread tenfold.
LINKS_BY_CLASS = {"server": Link(5, 5), "fast": Link(2, 2), "standard": Link(1, 1), "laptop": Link(0.125, 0.5)}
# Repeated over the nodes: 10% servers, 20% fast, 40% standard and 30% laptops.
CLASS_CYCLE = ("server", "laptop", "standard", "fast", "standard", "laptop", "standard", "fast", "laptop", "standard")
# From each site to the core, so round trips between sites are 15 to 100 ms.
SITE_DELAYS_MS = (2.5, 5, 10, 20, 30, 15)
SLOW_NODE_FACTOR = 0.25
SLOW_SITE_FACTOR = 0.4
# The small files that `seed` and `unseed` commands name, and the rate of those commands for each node.
SEEDED_FILE_COUNT = 10
SEED_COMMANDS_PER_HOUR = 10


@dataclass
class CrowdPlan:
    """Hosts are given by index. Times are seconds after the `share` command."""

    sites: list[Site]
    sharer: int
    fetchers: list[int]
    # A fetcher without an entry arrives at 0.
    arrivals_s: dict[int, float] = field(default_factory=dict)
    sleeps: list[Sleep] = field(default_factory=list)
    # Subsets of the fetchers whose ratios are also reported separately.
    groups: dict[str, list[int]] = field(default_factory=dict)
    # Fetchers that have to complete, but are left out of the main quantiles.
    unranked: list[int] = field(default_factory=list)
    kill_count: int = 0
    kill_at_s: float = 0
    # Kills the sharer once the share is saved. The group `after_kill` arrives then.
    kills_sharer: bool = False
    # The rates of the nodes' disks and of the source's disk. 0 uses the work directories as they are.
    disk_mbit_s: float = 0
    source_mbit_s: float = 0
    seed_commands: list[SeedCommand] = field(default_factory=list)
    # The remaining fields apply only to separate machines and to the simulator.
    site_pairs: list[SitePair] = field(default_factory=list)
    disks_mib_s: dict[int, float] = field(default_factory=dict)
    # Of the crowd's fetches. Those of the background shares have 0.
    priority: int = 0
    background_shares: list[PlannedShare] = field(default_factory=list)
    # The host and the time of each SIGKILL.
    kills: list[tuple[int, float]] = field(default_factory=list)
    # The fetchers that have the previous version of the cut. Not simulated.
    base_holders: list[int] = field(default_factory=list)
    goodput_ratio: float = TCP_GOODPUT_RATIO

    def replace_links(self, links: dict[int, Link]) -> None:
        indices = itertools.count()
        self.sites = [
            dataclasses.replace(site, node_links=[links.get(next(indices), link) for link in site.node_links])
            for site in self.sites
        ]

    def compute_bounds(self, size_bytes: int) -> dict[Host, float]:
        hosts = Network(self.sites).hosts
        fetchers = [hosts[index] for index in self.fetchers]
        return compute_fetcher_bounds(
            self.sites, hosts[self.sharer], fetchers, size_bytes, self.site_pairs, self.disks_mib_s, self.goodput_ratio
        )

    def summarize_durations(self, durations_s: dict[int, float], host_bounds_s: dict[Host, float]) -> Result:
        ranked = [index for index in durations_s if index not in self.unranked]
        if not ranked:
            return {}
        bounds_s = {host.index: bound_s for host, bound_s in host_bounds_s.items()}

        def list_ratios(indices: list[int]) -> list[float]:
            return [durations_s[index] / bounds_s[index] for index in indices]

        ranked_s = [durations_s[index] for index in ranked]
        result = {"quantiles_s": compute_percentiles(ranked_s, range(0, 101, 5))} | summarize_values("{}_s", ranked_s)
        if not all(bounds_s.values()):
            return result
        for name, indices in self.groups.items():
            if indices:
                result[f"{name}_ratios"] = compute_percentiles(list_ratios(indices), (50, 100))
        result["bound_s"] = statistics.median_low(bounds_s.values())
        return result | summarize_values("{}_ratio", list_ratios(ranked))


def add_scale_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--scale", choices=SCALES, default="small")
    for option in dataclasses.fields(Scale):
        parse_value = parse_count if option.type is int else float
        parser.add_argument("--" + option.name.replace("_", "-"), type=parse_value, help="overrides --scale")


def read_scale(arguments: argparse.Namespace) -> Scale:
    values = {option.name: getattr(arguments, option.name) for option in dataclasses.fields(Scale)}
    overrides = {name: value for name, value in values.items() if value is not None}
    scale = dataclasses.replace(SCALES[arguments.scale], **overrides)
    if scale.node_count < (minimum := max(scale.fetcher_count + 1, scale.site_count)):
        raise SystemExit(f"--node-count is {scale.node_count}, but --fetcher-count and --site-count need {minimum}")
    return scale


def build_uniform_sites(scale: Scale) -> list[Site]:
    node_link, wan = Link(scale.node_mbit_s, scale.node_mbit_s), Link(scale.wan_mbit_s, scale.wan_mbit_s)
    sizes = [len(range(index, scale.node_count, scale.site_count)) for index in range(scale.site_count)]
    return [Site(wan, [node_link] * size) for size in sizes]


def sample_tenth(indices: list[int], rng: Random) -> list[int]:
    return rng.sample(indices, math.ceil(len(indices) / 10))


def plan_uniform(scale: Scale, rng: Random) -> CrowdPlan:
    sharer, *fetchers = rng.sample(range(scale.node_count), scale.fetcher_count + 1)
    return CrowdPlan(build_uniform_sites(scale), sharer, fetchers)


def build_uneven_sites(scale: Scale, node_classes: list[str]) -> list[Site]:
    """Sizes and WAN rates fall tenfold from the first site to the last."""
    weights = [10 ** (-index / max(1, scale.site_count - 1)) for index in range(scale.site_count)]
    sizes = split_geometrically(scale.node_count, scale.site_count, 10)
    links = (LINKS_BY_CLASS[name].scale_rates(scale.node_mbit_s) for name in node_classes)
    sites = []
    for index, (size, weight) in enumerate(zip(sizes, weights, strict=True)):
        wan = Link(scale.wan_mbit_s, scale.wan_mbit_s).scale_rates(5 * weight)
        sites.append(Site(wan, [next(links) for _ in range(size)], SITE_DELAYS_MS[index % len(SITE_DELAYS_MS)]))
    return sites


def plan_sleep(host_index: int, arrival_s: float, scale: Scale, rng: Random) -> Sleep:
    return Sleep(host_index, arrival_s + scale.bound_s * rng.uniform(0.1, 0.5), scale.bound_s * rng.uniform(0.25, 0.5))


def plan_uneven(scale: Scale, rng: Random) -> CrowdPlan:
    sharer = scale.node_count - 1  # In the smallest site.
    classes = [CLASS_CYCLE[index % len(CLASS_CYCLE)] for index in range(sharer)]
    rng.shuffle(classes)
    fetchers = rng.sample(range(sharer), scale.fetcher_count)
    plan = CrowdPlan(build_uneven_sites(scale, [*classes, "fast"]), sharer, fetchers)
    late, sleeping = sample_tenth(fetchers, rng), sample_tenth(fetchers, rng)
    for index in fetchers:
        plan.arrivals_s[index] = scale.bound_s * (rng.uniform(0.5, 1) if index in late else rng.uniform(0, 0.25))
    plan.sleeps = [plan_sleep(index, plan.arrivals_s[index], scale, rng) for index in sleeping]
    plan.groups = {name: [index for index in fetchers if classes[index] == name] for name in LINKS_BY_CLASS}
    plan.groups |= {"late": late, "sleeping": sleeping}
    return plan


def plan_heterogeneous(scale: Scale, rng: Random) -> CrowdPlan:
    """Fetchers arrive over a quarter of the bound, and 30% of the laptops among them sleep mid-fetch."""
    if scale.site_count < 2:
        raise SystemExit("scenario heterogeneous needs at least 2 sites")
    group = generate_group(scale.node_count, scale.site_count, scale.node_mbit_s, scale.wan_mbit_s, rng)
    sharer = group.select_sharer(rng)
    others = [index for index in range(scale.node_count) if index != sharer]
    plan = CrowdPlan(group.sites, sharer, rng.sample(others, scale.fetcher_count))
    members = {name: group.list_hosts(name) for name in sorted({*group.node_classes})}
    members["distant_site"] = group.list_distant_hosts()
    plan.groups = {name: sorted({*indices} & {*plan.fetchers}) for name, indices in members.items()}
    plan.groups["sleeping"] = rng.sample(plan.groups["laptop"], math.ceil(0.3 * len(plan.groups["laptop"])))
    plan.arrivals_s = {index: rng.triangular(0, scale.bound_s / 4, 0) for index in plan.fetchers}
    plan.sleeps = [plan_sleep(index, plan.arrivals_s[index], scale, rng) for index in plan.groups["sleeping"]]
    awake = [index for index in others if index not in plan.groups["sleeping"]]
    duration_s = 2 * scale.bound_s
    command_count = math.ceil(SEED_COMMANDS_PER_HOUR * scale.node_count * duration_s / 3600)
    plan.seed_commands = plan_seed_commands(awake, SEEDED_FILE_COUNT, command_count, duration_s, rng)
    return plan


def plan_slow(scale: Scale, rng: Random) -> CrowdPlan:
    """Node 1 is slow and shares the first site with the sharer. The link of the last site is slow."""
    sites = build_uniform_sites(scale)
    if len(sites) < 2 or len(sites[0].node_links) < 2 or scale.fetcher_count < 2:
        raise SystemExit("scenario slow needs at least 2 sites, 2 fetchers, and more nodes than sites")
    sharer, slow_node, last_node = 0, 1, scale.node_count - 1
    node_link = sites[0].node_links[slow_node]
    sites[0].node_links[slow_node] = node_link.scale_rates(SLOW_NODE_FACTOR)
    sites[-1] = Site(node_link.scale_rates(SLOW_SITE_FACTOR), sites[-1].node_links)
    fetchers = [slow_node, last_node, *rng.sample(range(2, last_node), scale.fetcher_count - 2)]
    slow_site = [index for index in fetchers if index > last_node - len(sites[-1].node_links)]
    groups = {"slow_node": [slow_node], "slow_site": slow_site}
    return CrowdPlan(sites, sharer, fetchers, groups=groups, unranked=[slow_node, *slow_site])


def plan_killed(scale: Scale, rng: Random) -> CrowdPlan:
    kill_count = math.ceil(scale.fetcher_count / 10)
    return dataclasses.replace(plan_uniform(scale, rng), kill_count=kill_count, kill_at_s=0.4 * scale.bound_s)


def plan_throttled_disks(scale: Scale, rng: Random) -> CrowdPlan:
    plan = plan_uniform(scale, rng)
    return dataclasses.replace(plan, disk_mbit_s=3 * scale.node_mbit_s, source_mbit_s=1.2 * scale.node_mbit_s)


def plan_sharer_killed(scale: Scale, rng: Random) -> CrowdPlan:
    """The second copy completes about when the crowd does, so only a later fetch is certain to outlive the sharer."""
    plan = plan_uniform(scale, rng)
    late = sample_tenth(plan.fetchers, rng)
    return dataclasses.replace(plan, kills_sharer=True, groups={"after_kill": late}, unranked=late)


SCENARIOS: dict[str, Callable[[Scale, Random], CrowdPlan]] = {
    "uniform": plan_uniform,
    "uneven": plan_uneven,
    "heterogeneous": plan_heterogeneous,
    "slow": plan_slow,
    "killed": plan_killed,
    "throttled-disks": plan_throttled_disks,
    "sharer-killed": plan_sharer_killed,
}
