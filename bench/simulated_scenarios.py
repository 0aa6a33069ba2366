"""The named scenarios of the simulator, built from the plans of the benchmarks. Performs no I/O."""

import argparse
import dataclasses
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from functools import partial
from random import Random

from bench.flash_crowd import PROBE_TIMES
from bench.machine_scenarios import MACHINE_SCENARIOS, SITE_SIZES, generate_site_pairs, plan_machines
from bench.peak_hour import plan_peak_hour
from bench.probes import PROBE_SIZE_DIVISOR
from bench.scenarios import SCALES, SCENARIOS, CrowdPlan, Scale
from bench.studio.description import PlannedShare

# The fields of the simulator's `Environment` in which separate virtual machines differ from the testbed on one host.
MACHINE_ENVIRONMENT: dict[str, float] = {
    "segment_bytes": 59_948,
    "uses_bbr": True,
    "lan_round_trip_ms": 2,
    "buffer_ms": 50,
    "drops_at_uplink": True,
    "drops_messages": True,
    "pause_fraction": 0.01,
    "commit_delay_ms": 300,
}
ETHERNET_ENVIRONMENT = {"segment_bytes": 1448, "uses_bbr": False, "allows_bbr": False}
ETHERNET_ROUND_TRIPS_MS = (100, 70, 140)
# Shares arrive for 90% of this time, and the crowd starts at 40% of it.
STUDIO_DURATION_S = 1200
STUDIO_SHARES_PER_HOUR = 300


@dataclass
class SimulatedScenario:
    """The crowd's arrivals are relative to `start_s`, and all other times to the start of the simulation."""

    plan: CrowdPlan
    size_bytes: int
    start_s: float = 0
    environment: dict[str, float] = field(default_factory=dict)
    # By sharer. The simulator selects the replicas of other sharers.
    replicas: dict[int, int] = field(default_factory=dict)


def resize_scale(scale_name: str, size_mb: float | None) -> Scale:
    return dataclasses.replace(SCALES[scale_name], size_mb=size_mb or SCALES[scale_name].size_mb)


def build_machines(
    name: str, group_name: str, seed: int, size_mb: float | None = None, idle_fraction: float = 0
) -> SimulatedScenario:
    size_bytes = round((size_mb or 6000) * 1e6)
    site_sizes = [round(size / (1 - idle_fraction)) for size in SITE_SIZES[group_name]]
    plan = plan_machines(name, site_sizes, size_bytes, seed, seed, idle_fraction=idle_fraction)
    return SimulatedScenario(plan, size_bytes, 0, MACHINE_ENVIRONMENT)


def build_ethernet(
    name: str, site_sizes: Sequence[int], mbit_s: float, seed: int, size_mb: float = 2200, idle_fraction: float = 0
) -> SimulatedScenario:
    """Machines without BBR, at an MTU of 1,500, in sites that are 70 to 140 ms apart."""
    size_bytes = round(size_mb * 1e6)
    plan = plan_machines(name, site_sizes, size_bytes, seed, seed, mbit_s, idle_fraction)
    pairs = zip(plan.site_pairs, ETHERNET_ROUND_TRIPS_MS, strict=False)
    plan.site_pairs = [dataclasses.replace(pair, round_trip_ms=round_trip_ms) for pair, round_trip_ms in pairs]
    return SimulatedScenario(plan, size_bytes, 0, MACHINE_ENVIRONMENT | ETHERNET_ENVIRONMENT)


def build_crowd(name: str, scale_name: str, seed: int, size_mb: float | None = None) -> SimulatedScenario:
    scale, rng = resize_scale(scale_name, size_mb), Random(seed)
    plan = SCENARIOS[name](scale, rng)
    plan.kills += [(index, plan.kill_at_s) for index in rng.sample(plan.fetchers, plan.kill_count)]
    return SimulatedScenario(plan, scale.size_bytes)


def build_probes(seed: int, size_mb: float | None = None) -> SimulatedScenario:
    scenario, scale, rng = build_crowd("uniform", "small", seed, size_mb), resize_scale("small", size_mb), Random(seed)
    for fraction in PROBE_TIMES:
        (sharer, fetcher), start_s = rng.sample(scenario.plan.fetchers, 2), fraction * scale.bound_s
        probe = PlannedShare(sharer, scale.size_bytes // PROBE_SIZE_DIVISOR, start_s, {fetcher: start_s})
        scenario.plan.background_shares.append(probe)
    return scenario


def build_peak_hour(scale_name: str, seed: int, size_mb: float | None = None, **options: float) -> SimulatedScenario:
    """`options` are those of `bench.peak_hour`."""
    defaults = {"heterogeneous": False, "duration_s": 0, "share_count": 0, "fetches_per_share": 5, "zipf_exponent": 1}
    peak = plan_peak_hour(argparse.Namespace(**defaults | options), resize_scale(scale_name, size_mb), Random(seed))
    crowd = peak.crowd
    plan = CrowdPlan(peak.sites, crowd.sharer, [*crowd.arrivals_s], sleeps=peak.sleeps, background_shares=peak.shares)
    return SimulatedScenario(plan, crowd.size_bytes, crowd.start_s)


def build_studio(seed: int, size_mb: float | None = None) -> SimulatedScenario:
    """The main job during a peak hour. A smaller `size_mb` shortens all files and times alike."""
    duration_s = STUDIO_DURATION_S * resize_scale("studio", size_mb).size_mb / SCALES["studio"].size_mb
    share_count = round(0.9 * STUDIO_DURATION_S * STUDIO_SHARES_PER_HOUR / 3600)
    scenario = build_peak_hour("studio", seed, size_mb, duration_s=duration_s, share_count=share_count)
    scenario.plan.sleeps, scenario.plan.goodput_ratio = [], 1
    scenario.plan.site_pairs = generate_site_pairs(len(scenario.plan.sites), Random(seed))
    return dataclasses.replace(scenario, environment=MACHINE_ENVIRONMENT)


SIMULATED_SCENARIOS: dict[str, Callable[..., SimulatedScenario]] = {
    **{name: partial(build_machines, name, "full") for name in MACHINE_SCENARIOS},
    **{f"dozen-{name}": partial(build_machines, name, "dozen") for name in MACHINE_SCENARIOS},
    **{
        f"relayed-{prefix}{name}": partial(build_machines, name, group_name, idle_fraction=0.5)
        for prefix, group_name in (("", "full"), ("dozen-", "dozen"))
        for name in MACHINE_SCENARIOS
    },
    **{f"ethernet-{name}": partial(build_ethernet, name, (7, 7, 6), 200) for name in ("idle", "lossy")},
    **{f"ethernet-single-{name}": partial(build_ethernet, name, (1, 1), 200) for name in ("idle", "lossy")},
    **{f"small-{name}": partial(build_crowd, name, "small") for name in ("uniform", "uneven", "slow", "killed")},
    "probes": build_probes,
    "peak-hour": partial(build_peak_hour, "small"),
    "peak-hour-uneven": partial(build_peak_hour, "medium", heterogeneous=True),
    "uneven-264": partial(build_crowd, "heterogeneous", "medium"),
    "uneven-400": partial(build_crowd, "heterogeneous", "sparse"),
    "uneven-800-19mb": partial(build_crowd, "heterogeneous", "large", size_mb=19),
    "uneven-800": partial(build_crowd, "heterogeneous", "full"),
    "uniform-800": partial(build_crowd, "uniform", "large"),
    "studio": build_studio,
}
