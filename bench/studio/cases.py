"""Named studios that each show one difficulty, and their controls. Performs no I/O.

Rates are multiples of a standard machine's link, and times are multiples of its bound.
"""

import dataclasses
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from functools import partial
from random import Random

from bench.network import UNLIMITED_LINK, Link, Site, SitePair, Switch
from bench.studio.description import OTHER_SHARES, Partition, RateLimits, Sleep, Studio
from bench.studio.generator import CUT_PRIORITY
from bench.studio.scale import StudioScale

SHALLOW_BUFFER_MS = 3
HOME_REGION_COUNT = 4
FRAME_BYTES = 4000
# 72 MB has pieces of 64 KiB, which use lanes.
REAL_SCALE = StudioScale(20, 72)
SIMULATED_SCALE = StudioScale(1000, 4000)


@dataclass(frozen=True)
class Case:
    build: Callable[[StudioScale, Random], Studio]
    real_scale: StudioScale = REAL_SCALE
    simulated_scale: StudioScale = SIMULATED_SCALE


def create_crowd(sites: list[Site], fetcher_count: int, scale: StudioScale, rng: Random) -> Studio:
    studio = Studio(sites)
    sharer, *fetchers = rng.sample(range(studio.node_count), fetcher_count + 1)
    studio.shares.append(scale.create_share(sharer, fetchers))
    return studio


def build_sites(scale: StudioScale, rng: Random, node_count: int = 12, fetcher_count: int = 30) -> Studio:
    return create_crowd(scale.create_sites(3, node_count, 2), fetcher_count, scale, rng)


def build_large_site(scale: StudioScale, rng: Random) -> Studio:
    """A site of the main job: 21 switches of 16 with uplinks of 2 to 4 and queues of 20 ms. 40% take part."""
    [site] = scale.create_sites(1, 21 * 16, 0)
    for first in range(0, len(site.node_links), 16):
        site.switches.append(Switch(scale.create_link(rng.choice((2, 3, 4))), [*range(first, first + 16)], None, 20))
    return create_crowd([site], round(0.4 * len(site.node_links)), scale, rng)


def build_small_sites(scale: StudioScale, rng: Random) -> Studio:
    return create_crowd(scale.create_sites(6, 6, 4), 30, scale, rng)


def build_switches(
    scale: StudioScale,
    rng: Random,
    switch_count: int = 6,
    port_count: int = 16,
    uplink_factor: float = 3,
    buffer_ms: float = SHALLOW_BUFFER_MS,
) -> Studio:
    """One site, of which 85% take part. An `uplink_factor` of 0 gives a flat network."""
    [site] = scale.create_sites(1, switch_count * port_count, 0)
    for first in range(0, len(site.node_links), port_count) if uplink_factor else ():
        site.switches.append(
            Switch(scale.create_link(uplink_factor), [*range(first, first + port_count)], None, buffer_ms)
        )
    return create_crowd([site], round(0.85 * len(site.node_links)) - 1, scale, rng)


def build_small_site(scale: StudioScale, rng: Random, port_buffer_ms: float = 0) -> Studio:
    return create_crowd(
        [Site(UNLIMITED_LINK, [scale.create_link()] * 16, port_buffer_ms=port_buffer_ms)], 15, scale, rng
    )


def build_labelled_switches(scale: StudioScale, rng: Random) -> Studio:
    studio = build_switches(scale, rng)
    studio.site_labels = {node: index for index, switch in enumerate(studio.sites[0].switches) for node in switch.nodes}
    return studio


def build_nested_switches(scale: StudioScale, rng: Random) -> Studio:
    """Two switches with uplinks of 2 each have three of the six access switches below them."""
    studio = build_switches(scale, rng)
    switches = studio.sites[0].switches
    parents = [Switch(scale.create_link(2), buffer_ms=SHALLOW_BUFFER_MS) for _ in range(2)]
    switches[:] = parents + [dataclasses.replace(switch, parent=index % 2) for index, switch in enumerate(switches)]
    return studio


def build_opposite_files(scale: StudioScale, rng: Random) -> Studio:
    """Two crowds of 40 on the same switches, whose sharers are behind the first and the last switch."""
    studio = build_switches(scale, rng)
    fetchers = rng.sample(range(1, studio.node_count - 1), 80)
    studio.shares = [scale.create_share(0, fetchers[:40]), scale.create_share(studio.node_count - 1, fetchers[40:])]
    return studio


def build_desks(scale: StudioScale, rng: Random, is_nested: bool = False, has_sharer: bool = False) -> Studio:
    """72 machines, and four desk switches of six. They are below four access switches if `is_nested`."""
    studio = build_switches(scale, rng, 4, 24, 3 if is_nested else 0)
    switches = studio.sites[0].switches
    for index in range(4):
        nodes = [*range(24 * index, 24 * index + 6)]
        if is_nested:
            del switches[index].nodes[:6]
        switches.append(Switch(scale.create_link(), nodes, index if is_nested else None, SHALLOW_BUFFER_MS))
        studio.classes |= dict.fromkeys(nodes, "desk")
    nodes = [studio.shares[0].sharer, *studio.shares[0].arrivals_s]
    sharer = next(node for node in nodes if (node in studio.classes) == has_sharer)
    studio.shares = [scale.create_share(sharer, (node for node in nodes if node != sharer))]
    return studio


def build_vpn(scale: StudioScale, rng: Random) -> Studio:
    """Two machines at home have the label of the site with the switches."""
    studio = build_switches(scale, rng)
    studio.sites[0] = dataclasses.replace(studio.sites[0], wan=scale.create_link(2))
    studio.sites.append(Site(UNLIMITED_LINK, [Link(0.1, 0.5).scale_rates(scale.node_mbit_s)] * 2, 10))
    for node in studio.list_site_nodes(1):
        studio.site_labels[node], studio.classes[node], studio.shares[0].arrivals_s[node] = 0, "vpn", 0
    return studio


def build_vpn_group(scale: StudioScale, rng: Random) -> Studio:
    """Seven machines at home, 60 ms from a flat site of 24 whose label they have, as in the main job."""
    studio = create_crowd(scale.create_sites(1, 24, 10, delay_ms=20), 23, scale, rng)
    links = [Link(rng.uniform(0.04, 0.2), rng.uniform(0.35, 0.6)).scale_rates(scale.node_mbit_s) for _ in range(7)]
    studio.sites.append(Site(UNLIMITED_LINK, links, 10))
    for node in studio.list_site_nodes(1):
        studio.site_labels[node], studio.classes[node], studio.shares[0].arrivals_s[node] = 0, "vpn", 0
    return studio


def build_mixed_rates(
    scale: StudioScale,
    rng: Random,
    factor: float = 10,
    fast_fraction: float = 0.1,
    site_sizes: Sequence[int] = (30, 30, 30),
    fetching_classes: Sequence[str] = ("fast", "standard"),
    awaits_slow: bool = True,
) -> Studio:
    """The sharer, and `fast_fraction` of each site's fetchers but at least one, are `factor` times as fast."""
    studio = Studio([], unawaited_classes=[] if awaits_slow else ["standard"])
    for index, size in enumerate(site_sizes):
        fast_count = max(1, round(fast_fraction * size))
        factors = [factor] * (fast_count + (index == 0)) + [1] * (size - fast_count)
        rng.shuffle(factors)
        studio.classes |= {node: "fast" for node, value in enumerate(factors, studio.node_count) if value > 1}
        studio.sites.append(Site(scale.create_link(4 * factor), [*map(scale.create_link, factors)], 5))
    sharer = min(studio.classes)
    fetchers = [
        node for node in range(studio.node_count) if node != sharer and studio.get_class(node) in fetching_classes
    ]
    studio.shares.append(scale.create_share(sharer, fetchers))
    return studio


def build_late_fast(scale: StudioScale, rng: Random) -> Studio:
    """Every second fast fetcher arrives when the others could have finished."""
    studio = build_mixed_rates(scale, rng)
    for node in sorted(studio.classes)[1::2]:
        studio.classes[node], studio.shares[0].arrivals_s[node] = "late", 0.15 * scale.bound_s
    return studio


def build_distant_fast(scale: StudioScale, rng: Random) -> Studio:
    """The sites of the main job: six, 25 to 125 ms apart, whose links have the rate of one fast machine."""
    studio = build_mixed_rates(scale, rng, fast_fraction=0.25, site_sizes=(16, 16, 12, 12, 8, 8), awaits_slow=False)
    delays_ms = rng.sample((5, 8, 14, 20, 28, 34), 6)
    studio.sites[:] = [
        dataclasses.replace(site, wan=scale.create_link(10), delay_ms=delay_ms)
        for site, delay_ms in zip(studio.sites, delays_ms, strict=True)
    ]
    return studio


def build_segments(scale: StudioScale, rng: Random, is_misplaced: bool = False) -> Studio:
    """A distant site has two segments of 36, with a path of 5 between them. The sharer, and four of each, have 5.

    If `is_misplaced`, they remember their zones, but two standard ones and up to four fast ones have the wrong one.
    """
    links = [scale.create_link(5)] * 4 + [scale.create_link()] * 32
    studio = Studio([Site(UNLIMITED_LINK, links[:count]) for count in (1, 36, 36)], unawaited_classes=["standard"])
    studio.site_pairs = [SitePair((0, 1), 65), SitePair((0, 2), 65), SitePair((1, 2), 0, 5 * scale.node_mbit_s)]
    studio.site_labels, fetchers = dict.fromkeys(range(1, 73), 1), []
    for nodes in map(studio.list_site_nodes, (1, 2)):
        studio.classes |= dict.fromkeys(nodes[:4], "fast")
        fetchers += [*nodes[:4], *rng.sample(nodes[4:], 26)]
    if is_misplaced:
        misplaced_nodes = range(rng.randint(1, 4), 7)
        studio.remembered_zones = dict(enumerate(studio.list_node_sites())) | dict.fromkeys(misplaced_nodes, 2)
    studio.shares.append(scale.create_share(0, fetchers))
    return studio


def build_limited_members(scale: StudioScale, rng: Random, limit: str) -> Studio:
    """Two of ten fetchers in each site have 5% of the rate. `limit` is "lan", "wan" or "link"."""
    studio, mbit_s = Studio(scale.create_sites(3, 12, 2), unawaited_classes=["limited"]), 0.05 * scale.node_mbit_s
    studio.classes = {node: "limited" for node in range(36) if node % 12 < 2}
    for node in studio.classes:
        if limit == "link":
            studio.sites[node // 12].node_links[node % 12] = Link(mbit_s, mbit_s)
        else:
            studio.rate_limits[node] = RateLimits(mbit_s, 0) if limit == "lan" else RateLimits(0, mbit_s)
    studio.shares.append(scale.create_share(11, (node for node in range(36) if node % 12 < 10)))
    return studio


def build_wifi(scale: StudioScale, rng: Random) -> Studio:
    """22 wired fetchers, and 8 that share a medium of 4."""
    studio, members = Studio(scale.create_sites(1, 36, 0)), [*range(28, 36)]
    studio.sites[0].switches.append(Switch(scale.create_link(4), members, is_shared_medium=True))
    studio.classes, studio.shares = dict.fromkeys(members, "wifi"), [scale.create_share(0, [*range(1, 23), *members])]
    return studio


def build_narrow_link(scale: StudioScale, rng: Random, other_count: int = 4, is_fetched: bool = True) -> Studio:
    """The cut has the higher priority, and crosses a site link of 0.5 beside `other_count` files of its size."""
    studio = Studio(scale.create_sites(1, 12, 4) + scale.create_sites(1, 16, 0.5, delay_ms=10))
    studio.shares.append(scale.create_share(0, range(12, 22), priority=CUT_PRIORITY))
    for index in range(other_count):
        studio.shares.append(scale.create_share(1 + index, [22 + index] if is_fetched else [], name=OTHER_SHARES))
    return studio


def build_late_cut(scale: StudioScale, rng: Random) -> Studio:
    """The other files have filled the narrow link for one bound when the cut starts."""
    studio = build_narrow_link(scale, rng)
    studio.shares[0] = scale.create_share(0, range(12, 22), start_s=scale.bound_s, priority=CUT_PRIORITY)
    return studio


def build_urgent_fetches(scale: StudioScale, rng: Random) -> Studio:
    """The cut crosses the narrow link beside 12 fetches of a higher priority, each with 1.6% of its size."""
    studio = build_narrow_link(scale, rng, other_count=0)
    studio.shares[0].priority = 0
    for index in range(12):
        start_s = (0.1 + 0.2 * index) * scale.bound_s
        share = scale.create_share(1 + index % 4, [22 + index % 4], start_s=start_s, size_factor=0.016)
        studio.shares.append(dataclasses.replace(share, priority=CUT_PRIORITY, name=OTHER_SHARES))
    return studio


def build_urgent_fetches_on_wide_link(scale: StudioScale, rng: Random) -> Studio:
    """The site link has 10, so the cut has no reason to yield. Each urgent file has a tenth of its size."""
    studio = build_urgent_fetches(scale, rng)
    studio.sites[:] = [dataclasses.replace(site, wan=scale.create_link(10)) for site in studio.sites]
    studio.shares[1:] = [dataclasses.replace(share, size_bytes=scale.size_bytes // 10) for share in studio.shares[1:6]]
    return studio


def build_wrong_labels(scale: StudioScale, rng: Random, is_sharer_wrong: bool = False) -> Studio:
    """Six fetchers, or the sharer, have the label of the next site."""
    studio = build_sites(scale, rng, 14, 36)
    cut, node_sites = studio.shares[0], studio.list_node_sites()
    for node in [cut.sharer] if is_sharer_wrong else [*cut.arrivals_s][:6]:
        studio.site_labels[node], studio.classes[node] = (node_sites[node] + 1) % 3, "traveller"
    return studio


def build_homes(scale: StudioScale, rng: Random, count: int = 32, factors: tuple[float, float] = (1, 1)) -> Studio:
    """Eight fetchers in a studio, and `count` at home with a label each. `factors` has their uplink and downlink."""
    region = Site(UNLIMITED_LINK, [Link(*factors).scale_rates(scale.node_mbit_s)] * (count // HOME_REGION_COUNT))
    studio, homes = Studio(scale.create_sites(1, 12, 4) + [region] * HOME_REGION_COUNT), range(12, 12 + count)
    studio.site_labels, studio.classes = {node: node for node in homes}, dict.fromkeys(homes, "home")
    studio.shares.append(scale.create_share(11, [*range(8), *homes]))
    return studio


def build_many_labels(scale: StudioScale, rng: Random) -> Studio:
    studio = create_crowd(scale.create_sites(1, 168, 0), 167, scale, rng)
    studio.site_labels = {node: node % 24 for node in range(168)}
    return studio


def build_home_sharer(scale: StudioScale, rng: Random, is_firewalled: bool = True) -> Studio:
    studio = Studio(scale.create_sites(3, 30, 2) + scale.create_sites(1, 1, 0), firewalled_nodes=[90] * is_firewalled)
    studio.shares.append(scale.create_share(90, rng.sample(range(90), 30)))
    return studio


def build_firewalls(scale: StudioScale, rng: Random, interval: int = 2, node_count: int = 12) -> Studio:
    """One in `interval` machines, but not the sharer, accepts no inbound connection."""
    studio = build_sites(scale, rng, node_count, node_count * 5 // 2)
    studio.firewalled_nodes = [*range((studio.shares[0].sharer + 1) % interval, studio.node_count, interval)]
    return studio


def build_late(scale: StudioScale, rng: Random) -> Studio:
    studio = build_sites(scale, rng)
    for node in [*studio.shares[0].arrivals_s][20:]:
        studio.classes[node], studio.shares[0].arrivals_s[node] = "late", 0.5 * scale.bound_s
    return studio


def build_sleepers(scale: StudioScale, rng: Random) -> Studio:
    studio = build_sites(scale, rng)
    for node in [*studio.shares[0].arrivals_s][21:]:
        studio.classes[node] = "sleeper"
        for fraction in (rng.uniform(0.05, 0.35), rng.uniform(0.55, 0.85)):
            studio.sleeps.append(Sleep(node, fraction * scale.bound_s, 0.15 * scale.bound_s))
    return studio


def build_frozen_members(scale: StudioScale, rng: Random) -> Studio:
    """Five times, six of the fetchers are frozen for 0.13."""
    studio = build_sites(scale, rng)
    fetchers = [*studio.shares[0].arrivals_s][:18]
    studio.classes, studio.sleep_kinds = dict.fromkeys(fetchers, "frozen"), dict.fromkeys(fetchers, "freeze")
    for index in range(5):
        start_s = (0.13 + 0.2 * index) * scale.bound_s
        studio.sleeps += [Sleep(node, start_s, 0.13 * scale.bound_s) for node in fetchers[index % 3 :: 3]]
    return studio


def build_partition(scale: StudioScale, rng: Random) -> Studio:
    studio = build_sites(scale, rng)
    site_index = (studio.list_node_sites()[studio.shares[0].sharer] + 1) % 3
    studio.classes = dict.fromkeys(studio.list_site_nodes(site_index), "partitioned")
    studio.partitions.append(Partition(site_index, 0.3 * scale.bound_s, 0.4 * scale.bound_s))
    return studio


def build_old_file(scale: StudioScale, rng: Random) -> Studio:
    """The crowd arrives when the file is saved."""
    studio = build_sites(scale, rng)
    studio.shares[0].arrivals_s = dict.fromkeys(studio.shares[0].arrivals_s, 1.5 * scale.bound_s)
    return studio


def build_frames(scale: StudioScale, rng: Random) -> Studio:
    studio = create_crowd(scale.create_sites(1, 12, 0), 8, scale, rng)
    studio.shares[0].frame_count = scale.size_bytes // FRAME_BYTES
    return studio


def build_sharer_outage(scale: StudioScale, rng: Random, kind: str) -> Studio:
    studio = build_sites(scale, rng)
    studio.sleep_kinds[studio.shares[0].sharer] = kind
    studio.sleeps.append(Sleep(studio.shares[0].sharer, 0.6 * scale.bound_s, scale.bound_s))
    return studio


def build_restart_during_sealing(scale: StudioScale, rng: Random) -> Studio:
    """The sharer's disk has 1.2, so it is still sealing when its daemon restarts."""
    studio = build_sites(scale, rng, 8, 18)
    sharer = studio.shares[0].sharer
    studio.disks_mib_s[sharer], studio.sleep_kinds[sharer] = scale.compute_disk_mib_s(1.2), "restart"
    studio.sleeps.append(Sleep(sharer, 0.7 * scale.bound_s, 0.01))
    return studio


def build_slow_disks(scale: StudioScale, rng: Random) -> Studio:
    """A fifth of the fetchers have disks that write and read back at 0.6 of the link's rate."""
    studio = build_sites(scale, rng)
    for node in [*studio.shares[0].arrivals_s][:6]:
        studio.classes[node], studio.disks_mib_s[node] = "disk", scale.compute_disk_mib_s(0.6)
    return studio


def build_overlapping_crowds(scale: StudioScale, rng: Random) -> Studio:
    """Two files with ten fetchers each, and ten fetchers of both."""
    studio, nodes = Studio(scale.create_sites(3, 12, 4)), rng.sample(range(36), 32)
    studio.classes = dict.fromkeys(nodes[2:12], "both")
    studio.shares = [scale.create_share(nodes[index], nodes[2:12] + nodes[12 + index :: 2]) for index in range(2)]
    return studio


def build_busy_members(scale: StudioScale, rng: Random) -> Studio:
    """Three members of the crowd also fetch a file of a third of the size, and three share one."""
    studio, (sharer, *nodes) = Studio(scale.create_sites(3, 14, 4)), rng.sample(range(42), 42)
    fetchers, idle_nodes = nodes[:24], nodes[24:]
    studio.classes = dict.fromkeys(fetchers[:6], "busy")
    studio.shares.append(scale.create_share(sharer, fetchers, priority=CUT_PRIORITY))
    for index in range(6):
        first, second = (fetchers[index], idle_nodes[index])[:: 1 if index % 2 else -1]
        start_s = (0.15 + 0.06 * index) * scale.bound_s
        studio.shares.append(scale.create_share(first, [second], start_s=start_s, size_factor=1 / 3, name=OTHER_SHARES))
    return studio


def build_sharing_members(scale: StudioScale, rng: Random) -> Studio:
    """Four members of the crowd share a file of a third of the size, which two members and an idle machine fetch."""
    studio, (sharer, *nodes) = Studio(scale.create_sites(2, 24, 4)), rng.sample(range(48), 48)
    fetchers, idle_nodes = nodes[:28], nodes[28:]
    studio.shares.append(scale.create_share(sharer, fetchers, priority=CUT_PRIORITY))
    for index in range(4):
        receivers, start_s = [*fetchers[4 + index : 12 : 4], idle_nodes[index]], (0.1 + 0.1 * index) * scale.bound_s
        share = scale.create_share(fetchers[index], receivers, start_s=start_s, size_factor=1 / 3, name=OTHER_SHARES)
        studio.shares.append(share)
    return studio


def create_mixed_case(build: Callable[[StudioScale, Random], Studio]) -> Case:
    return Case(build, StudioScale(5, 72), StudioScale(100, 2500))


def create_narrow_case(build: Callable[[StudioScale, Random], Studio]) -> Case:
    return Case(build, StudioScale(60, 72), StudioScale(1000, 2000))


CASES: dict[str, Case] = {
    "flat": Case(partial(build_switches, uplink_factor=0)),
    "flat-small": Case(build_small_site, StudioScale(200, 500)),
    "flat-shallow": Case(partial(build_small_site, port_buffer_ms=2), StudioScale(200, 500)),
    "flat-sites": Case(build_sites),
    "flat-small-sites": Case(build_small_sites, StudioScale(60, 150)),
    "flat-idle": Case(partial(build_sites, node_count=40, fetcher_count=48)),
    "switches": Case(build_switches),
    "switches-deep": Case(partial(build_switches, buffer_ms=0)),
    "switches-labelled": Case(build_labelled_switches),
    "switches-3x40": Case(partial(build_switches, switch_count=3, port_count=40, uplink_factor=10)),
    "switches-8x48": Case(partial(build_switches, switch_count=8, port_count=48, uplink_factor=10), StudioScale(5, 32)),
    "switches-21x16": Case(build_large_site, StudioScale(5, 32)),
    "switches-mild": Case(partial(build_switches, switch_count=4, port_count=24, uplink_factor=11, buffer_ms=20)),
    "switches-nested": Case(build_nested_switches),
    "switches-opposite": Case(build_opposite_files),
    "switches-vpn": Case(build_vpn),
    "vpn-group": Case(build_vpn_group),
    "desks": Case(build_desks),
    "desks-nested": Case(partial(build_desks, is_nested=True)),
    "desks-sharer": Case(partial(build_desks, has_sharer=True)),
    "segments": create_mixed_case(build_segments),
    "segments-misplaced": create_mixed_case(partial(build_segments, is_misplaced=True)),
    "fast-10x": create_mixed_case(build_mixed_rates),
    "fast-10x-large": create_mixed_case(
        partial(build_mixed_rates, fast_fraction=0.05, site_sizes=(130, 60, 30), awaits_slow=False)
    ),
    "fast-10x-50s": Case(partial(build_mixed_rates, awaits_slow=False), StudioScale(5, 300), StudioScale(1000, 60_000)),
    "fast-2.5x": Case(partial(build_mixed_rates, factor=2.5), StudioScale(10, 72), StudioScale(400, 2500)),
    "fast-majority": create_mixed_case(partial(build_mixed_rates, fast_fraction=0.6, site_sizes=(15, 15, 15))),
    "fast-alone": create_mixed_case(partial(build_mixed_rates, fast_fraction=0)),
    "fast-distant": create_mixed_case(build_distant_fast),
    "fast-late": create_mixed_case(build_late_fast),
    "fast-only": create_mixed_case(partial(build_mixed_rates, fetching_classes=["fast"])),
    **{f"limit-{limit}": Case(partial(build_limited_members, limit=limit)) for limit in ("lan", "wan", "link")},
    "wifi": Case(build_wifi),
    "narrow": create_narrow_case(build_narrow_link),
    "narrow-replicas": create_narrow_case(partial(build_narrow_link, is_fetched=False)),
    "narrow-late": create_narrow_case(build_late_cut),
    "narrow-alone": create_narrow_case(partial(build_narrow_link, other_count=0)),
    "narrow-urgent": Case(build_urgent_fetches, StudioScale(60, 150), StudioScale(1000, 3000)),
    "wide-urgent": Case(build_urgent_fetches_on_wide_link, StudioScale(60, 150), StudioScale(1000, 3000)),
    "labels-wrong": Case(build_wrong_labels),
    "labels-wrong-sharer": Case(partial(build_wrong_labels, is_sharer_wrong=True)),
    "labels-many": Case(build_many_labels, StudioScale(3, 16), StudioScale(1000, 2000)),
    "homes": Case(build_homes),
    "homes-slow": Case(partial(build_homes, count=20, factors=(0.15, 0.6))),
    "sharer-unreachable": Case(build_home_sharer),
    "sharer-reachable": Case(partial(build_home_sharer, is_firewalled=False)),
    **{f"sharer-{kind}": Case(partial(build_sharer_outage, kind=kind)) for kind in ("sleep", "freeze", "restart")},
    "sharer-restart-sealing": Case(build_restart_during_sealing),
    "firewalls": Case(build_firewalls),
    "firewalls-few": Case(partial(build_firewalls, interval=6)),
    "firewalls-large": Case(partial(build_firewalls, node_count=36)),
    "late": Case(build_late),
    "sleepers": Case(build_sleepers),
    "frozen": Case(build_frozen_members),
    "partition": Case(build_partition),
    "old-file": Case(build_old_file),
    "frames": Case(build_frames, StudioScale(80, 400)),
    "slow-disks": Case(build_slow_disks),
    "overlapping": Case(build_overlapping_crowds),
    "busy-members": Case(build_busy_members, StudioScale(12.5, 72)),
    "sharing-members": Case(build_sharing_members, StudioScale(20, 100)),
}
