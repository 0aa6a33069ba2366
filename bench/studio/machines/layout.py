"""A studio that rate limits between groups of machines can reproduce. Performs no I/O.

Eight segments stand for switches: four in the first site, and two in each other one. Each pair of segments of one site
has its own rate limit. The topology does not depend on the seed, so consecutive trials can use one group.
"""

import itertools
from collections.abc import Collection
from random import Random

from bench.network import UNLIMITED_LINK, Site, SitePair
from bench.report import Result
from bench.studio.description import Studio
from bench.studio.generator import CUT_PRIORITY, CUT_START, Draft, add_kills, add_other_shares, add_sleepers
from bench.studio.scale import StudioScale

SEGMENT_LABELS = (0, 0, 0, 0, 1, 1, 2, 2)
ROUND_TRIPS_MS = {(0, 1): 65, (0, 2): 135, (1, 2): 70}
# A fast machine's link, and the path between two segments of a site, over a standard link.
FAST_FACTOR = 5
FAST_FRACTION = 0.1
SLOW_DISK_FACTOR = 0.7
SLOW_DISK_FRACTION = 0.05
# Plain TCP needed 1.04 times the nominal time between two such machines.
GOODPUT_RATIO = 1 / 1.04


def create_segments(machine_count: int, scale: StudioScale, omitted_features: Collection[str]) -> Studio:
    """Each segment has its fast machines first, and then those with slow disks."""
    studio = Studio([], goodput_ratio=GOODPUT_RATIO)
    for index, label in enumerate(SEGMENT_LABELS):
        first_node, size = studio.node_count, len(range(index, machine_count, len(SEGMENT_LABELS)))
        fast_count = 0 if "fast" in omitted_features else max(1, round(FAST_FRACTION * size))
        disk_count = 0 if "disks" in omitted_features else round(SLOW_DISK_FRACTION * size)
        links = [scale.create_link(FAST_FACTOR)] * fast_count + [scale.create_link()] * (size - fast_count)
        studio.sites.append(Site(UNLIMITED_LINK, links))
        studio.site_labels |= dict.fromkeys(studio.list_site_nodes(index), label)
        studio.classes |= dict(enumerate(["fast"] * fast_count + ["disk"] * disk_count, first_node))
    disk_mib_s = scale.compute_disk_mib_s(SLOW_DISK_FACTOR)
    studio.disks_mib_s = {node: disk_mib_s for node, name in studio.classes.items() if name == "disk"}
    mbit_s = 0 if "switches" in omitted_features else FAST_FACTOR * scale.node_mbit_s
    for (first, first_label), (second, second_label) in itertools.combinations(enumerate(SEGMENT_LABELS), 2):
        round_trip_ms = ROUND_TRIPS_MS.get((first_label, second_label), 0)
        studio.site_pairs.append(SitePair((first, second), round_trip_ms, 0 if round_trip_ms else mbit_s))
    return studio


def generate_machine_studio(
    machine_count: int, fetcher_count: int, scale: StudioScale, seed: int, omitted_features: Collection[str] = ()
) -> Studio:
    """The sharer is fast. A sleeper's daemon is frozen."""
    studio, rng = create_segments(machine_count, scale, omitted_features), Random(seed)
    sharer = rng.choice([node for node, name in studio.classes.items() if name == "fast"] or [0])
    draft = Draft(studio, scale, rng.sample(range(machine_count), machine_count), fetcher_count)
    fetchers = [node for node in draft.nodes if node != sharer][:fetcher_count]
    studio.shares.append(scale.create_share(sharer, fetchers, start_s=CUT_START * scale.bound_s, priority=CUT_PRIORITY))
    for name, add_feature in {"others": add_other_shares, "kills": add_kills, "sleepers": add_sleepers}.items():
        if name not in omitted_features:
            add_feature(draft, Random(f"{seed} {name}"))
    studio.sleep_kinds = {sleep.host_index: "freeze" for sleep in studio.sleeps}
    return studio


def list_conditions(studio: Studio) -> Result:
    """Returns what has to be configured outside the benchmark: runs of like machines, and the paths of segments."""
    links, node_sites = [link for site in studio.sites for link in site.node_links], studio.list_node_sites()
    keys = [(node_sites[node], link.up_mbit_s, studio.disks_mib_s.get(node, 0)) for node, link in enumerate(links)]
    return {
        "machines": [
            {"count": len([*run]), "segment": segment, "mbit_s": mbit_s, "disk_mib_s": disk_mib_s}
            for (segment, mbit_s, disk_mib_s), run in itertools.groupby(keys)
        ],
        "segment_pairs": [
            {"segments": list(pair.sites), "round_trip_ms": pair.round_trip_ms, "mbit_s": pair.mbit_s}
            for pair in studio.site_pairs
        ],
    }
