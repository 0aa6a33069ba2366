"""The command line options that select and vary a studio, for the simulator and for real daemons."""

import argparse
import dataclasses
from collections import defaultdict
from random import Random
from typing import NamedTuple

from bench.bounds import compute_bounds
from bench.studio.cases import CASES
from bench.studio.description import PlannedShare, Studio
from bench.studio.generator import OPTIONAL_FEATURES, generate_studio
from bench.studio.machines.layout import generate_machine_studio
from bench.studio.scale import StudioScale

SECOND_SHARE = "second"
# The second transfer starts after this many times the last bound of the first, and after `SECOND_PAUSE_S`.
SECOND_START_FACTOR = 6
SECOND_PAUSE_S = 30


class GeneratedSize(NamedTuple):
    machine_count: int
    fetcher_count: int
    real_scale: StudioScale
    simulated_scale: StudioScale


GENERATED_SIZES = {
    "studio-60": GeneratedSize(60, 42, StudioScale(8, 72), StudioScale(200, 3000)),
    "studio-150": GeneratedSize(150, 90, StudioScale(5, 72), StudioScale(200, 3000)),
    "studio-200": GeneratedSize(200, 80, StudioScale(5, 72), StudioScale(200, 2000)),
    "studio-500": GeneratedSize(500, 250, StudioScale(3, 32), StudioScale(200, 3000)),
    "studio-2000": GeneratedSize(2000, 800, StudioScale(3, 32), StudioScale(1000, 60_000)),
}
MACHINE_SIZES = {
    f"machines-{count}": GeneratedSize(count, round(0.8 * count), StudioScale(100, 4000), StudioScale(100, 4000))
    for count in (16, 120, 500)
}
STUDIO_NAMES = [*CASES, *GENERATED_SIZES, *MACHINE_SIZES]


def add_studio_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--size-mb", type=float, help="replaces the size of the cut")
    parser.add_argument("--node-mbit-s", type=float, help="replaces the rate of a standard machine; all rates follow")
    parser.add_argument("--second", action="store_true", help="add a later transfer with another sharer and crowd")
    parser.add_argument("--without", nargs="+", default=[], choices=OPTIONAL_FEATURES, help="for a generated studio")
    parser.add_argument("--unawaited", nargs="+", default=[], metavar="CLASS", help="end without these fetchers")


def add_second_transfer(studio: Studio, rng: Random) -> None:
    """The sharer and the fetchers are drawn again, with the same number from each site and class."""
    deadlines_s = (
        share.arrivals_s[node] + bound_s
        for share, bounds_s in zip(studio.shares, compute_bounds(studio), strict=True)
        for node, bound_s in bounds_s.items()
        if studio.is_awaited(node)
    )
    start_s = SECOND_START_FACTOR * max(deadlines_s) + SECOND_PAUSE_S
    cut, node_sites, pools = studio.shares[0], studio.list_node_sites(), defaultdict(list)
    for node in rng.sample(range(studio.node_count), studio.node_count):
        if all(node != kill[0] for kill in studio.kills):
            pools[node_sites[node], studio.get_class(node)].append(node)
    node_pools = (pools[node_sites[node], studio.get_class(node)] for node in (cut.sharer, *cut.arrivals_s))
    sharer, *fetchers = (pool.pop() for pool in node_pools if pool)
    arrivals_s = dict.fromkeys(fetchers, start_s)
    studio.shares.append(PlannedShare(sharer, cut.size_bytes, start_s, arrivals_s, cut.priority, SECOND_SHARE))


def build_studio(arguments: argparse.Namespace, name: str, seed: int, is_simulated: bool) -> Studio:
    entry = CASES.get(name) or (GENERATED_SIZES | MACHINE_SIZES)[name]
    values = {option: value for option in ("size_mb", "node_mbit_s") if (value := getattr(arguments, option))}
    scale = dataclasses.replace(entry.simulated_scale if is_simulated else entry.real_scale, **values)
    if isinstance(entry, GeneratedSize):
        generate = generate_machine_studio if name in MACHINE_SIZES else generate_studio
        studio = generate(entry.machine_count, entry.fetcher_count, scale, seed, arguments.without)
    else:
        studio = entry.build(scale, Random(seed))
    studio.unawaited_classes += arguments.unawaited
    if arguments.second:
        add_second_transfer(studio, Random(f"{seed} second"))
    return studio
