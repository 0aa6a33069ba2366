"""Seeded studios that combine the difficulties of a real network. Performs no I/O.

Seeds below 100 are for tuning, and those from 1,000 are held out. Rates are multiples of a standard machine's link.
Each feature has its own random numbers, so a studio without one feature keeps most of the others.
"""

import dataclasses
import math
from collections.abc import Callable, Collection
from dataclasses import dataclass
from random import Random

from bench.groups import split_geometrically
from bench.network import UNLIMITED_LINK, Link, Site, Switch
from bench.studio.description import DEFAULT_CLASS, OTHER_SHARES, RateLimits, Sleep, Studio
from bench.studio.scale import StudioScale

CUT_PRIORITY = 10
# The cut is shared at this fraction of its bound, so that other shares are already running.
CUT_START = 0.2
# From each site to the core, so round trips between sites are 15 to 160 ms.
SITE_DELAY_RANGE_MS = (3.75, 40)
# The queues of switch uplinks and ports. At scaled-down rates, a port still holds some tens of packets.
BUFFERS_MS = (2, 3, 5, 20)
MIN_PORT_BUFFER_BYTES = 64 << 10
# 300 shares an hour on 2,000 machines, in the 502 s that 60 GB take at 1 Gbit/s.
OTHER_SHARES_PER_MACHINE = 1 / 48


@dataclass
class Draft:
    """A studio under construction."""

    studio: Studio
    scale: StudioScale
    # In random order. The first nodes fetch the cut.
    nodes: list[int]
    fetcher_count: int

    def sample_nodes(self, nodes: Collection[int], count: float, rng: Random) -> list[int]:
        """Returns up to `count` of `nodes` that have no class yet."""
        shuffled = rng.sample([*nodes], len(nodes))
        return [node for node in shuffled if node not in self.studio.classes][: math.ceil(count)]

    def assign_class(self, name: str, nodes: Collection[int], count: float, rng: Random) -> list[int]:
        members = self.sample_nodes(nodes, count, rng)
        self.studio.classes |= dict.fromkeys(members, name)
        return members

    def attach_nodes(self, site_index: int, nodes: list[int], switch: Switch) -> None:
        """Adds `switch` to the site, and moves `nodes` to it."""
        site, first_node = self.studio.sites[site_index], self.studio.list_site_nodes(site_index)[0]
        switch.nodes.extend(node - first_node for node in nodes)
        for other in site.switches:
            other.nodes[:] = [offset for offset in other.nodes if offset not in switch.nodes]
        site.switches.append(switch)

    def add_groups(
        self, name: str, fraction: float, rng: Random, create_switch: Callable[[int | None], Switch]
    ) -> None:
        """Moves `fraction` of the machines to new switches of 3 to 6. `create_switch` receives the parent."""
        node_sites = self.studio.list_node_sites()
        for neighbour in self.sample_nodes(self.nodes, fraction * len(self.nodes) / 4.5, rng):
            site_index = node_sites[neighbour]
            site, nodes = self.studio.sites[site_index], self.studio.list_site_nodes(site_index)
            access_indices = [index for index, switch in enumerate(site.switches) if len(switch.nodes) > 6]
            switch = create_switch(rng.choice(access_indices) if access_indices else None)
            self.attach_nodes(site_index, self.assign_class(name, nodes, rng.randint(3, 6), rng), switch)

    def list_fetchers(self) -> list[int]:
        return [*self.studio.shares[0].arrivals_s]


def add_access_switches(draft: Draft, rng: Random) -> None:
    """Half of the sites with three or more access switches have a second level, of two or three in each group."""
    for site_index, site in enumerate(draft.studio.sites):
        port_count, factors = rng.choice([(16, (2, 3, 4)), (24, (2, 4, 10)), (48, (4, 10, 20))])
        switch_count, buffer_ms = math.ceil(len(site.node_links) / port_count), rng.choice(BUFFERS_MS)
        port_buffer_ms = max(buffer_ms, MIN_PORT_BUFFER_BYTES / (125 * draft.scale.node_mbit_s))
        draft.studio.sites[site_index] = dataclasses.replace(site, port_buffer_ms=port_buffer_ms)
        parent_count = math.ceil(switch_count / 3) if switch_count >= 3 and rng.random() < 0.5 else 0
        for _ in range(parent_count):
            site.switches.append(Switch(draft.scale.create_link(rng.choice((4, 10, 10))), buffer_ms=buffer_ms))
        for index in range(switch_count):
            offsets = [*range(index, len(site.node_links), switch_count)]
            parent = index % parent_count if parent_count else None
            site.switches.append(Switch(draft.scale.create_link(rng.choice(factors)), offsets, parent, buffer_ms))


def add_fast_machines(draft: Draft, rng: Random) -> None:
    """5 to 15% of the machines. Those of a site share a switch of their own, with an uplink of four of their links."""
    factor = rng.choice((2.5, 10, 10))
    members = draft.assign_class("fast", draft.nodes, rng.uniform(0.05, 0.15) * len(draft.nodes), rng)
    for site_index, site in enumerate(draft.studio.sites):
        site_nodes = draft.studio.list_site_nodes(site_index)
        nodes = [node for node in members if node in site_nodes]
        for node in nodes:
            site.node_links[node - site_nodes[0]] = draft.scale.create_link(factor)
        draft.attach_nodes(
            site_index, nodes, Switch(draft.scale.create_link(4 * factor), buffer_ms=rng.choice(BUFFERS_MS))
        )


def add_desk_switches(draft: Draft, rng: Random) -> None:
    def create_switch(parent: int | None) -> Switch:
        return Switch(draft.scale.create_link(), parent=parent, buffer_ms=rng.choice(BUFFERS_MS))

    draft.add_groups("desk", rng.uniform(0.03, 0.12), rng, create_switch)


def add_wifi_cells(draft: Draft, rng: Random) -> None:
    def create_cell(parent: int | None) -> Switch:
        return Switch(draft.scale.create_link(rng.uniform(1, 2)), parent=parent, is_shared_medium=True)

    draft.add_groups("wifi", rng.uniform(0.02, 0.08), rng, create_cell)


def add_rate_limits(draft: Draft, rng: Random) -> None:
    """These machines are not awaited. What they could reach depends on how much the site imports for them."""
    for node in draft.assign_class("limited", draft.nodes, max(2, rng.uniform(0.01, 0.04) * len(draft.nodes)), rng):
        mbit_s = rng.uniform(0.05, 0.3) * draft.scale.node_mbit_s
        draft.studio.rate_limits[node] = rng.choice(
            [RateLimits(mbit_s, 0), RateLimits(0, mbit_s), RateLimits(mbit_s, mbit_s)]
        )
    draft.studio.unawaited_classes.append("limited")


def add_slow_disks(draft: Draft, rng: Random) -> None:
    for node in draft.assign_class("disk", draft.nodes, rng.uniform(0.03, 0.1) * len(draft.nodes), rng):
        draft.studio.disks_mib_s[node] = draft.scale.compute_disk_mib_s(rng.uniform(0.5, 1.2))


def add_cut(draft: Draft, rng: Random) -> None:
    """The sharer is fast in 60% of the studios that have fast machines, and behind a desk switch in 10%."""
    [preferred_class] = rng.choices(("fast", "desk", DEFAULT_CLASS), (6, 1, 3))
    candidates = [node for node in draft.nodes if draft.studio.get_class(node) == preferred_class]
    sharer = rng.choice(candidates or draft.sample_nodes(draft.nodes, 1, rng))
    fetchers = [node for node in draft.nodes if node != sharer][: draft.fetcher_count]
    start_s, priority = CUT_START * draft.scale.bound_s, rng.choice((0, CUT_PRIORITY))
    draft.studio.shares.append(draft.scale.create_share(sharer, fetchers, start_s=start_s, priority=priority))


def add_narrow_site_link(draft: Draft, rng: Random) -> None:
    """The smallest site without the sharer has 0.4 to 0.8 of a machine's rate."""
    studio = draft.studio
    index = max({*range(len(studio.sites))} - {studio.list_node_sites()[studio.shares[0].sharer]})
    site, wan = studio.sites[index], draft.scale.create_link(rng.uniform(0.4, 0.8))
    studio.sites[index] = dataclasses.replace(site, wan=wan)
    draft.assign_class("narrow", studio.list_site_nodes(index), len(site.node_links), rng)


def add_vpn_machines(draft: Draft, rng: Random) -> None:
    """They fetch from home, under the label of one of the studio's sites."""
    studio, cut, rate = draft.studio, draft.studio.shares[0], draft.scale.node_mbit_s
    count, label_count = math.ceil(rng.uniform(0.005, 0.02) * len(draft.nodes)), len(studio.sites)
    links = [Link(rng.uniform(0.04, 0.2) * rate, rng.uniform(0.35, 0.6) * rate) for _ in range(count)]
    studio.sites.append(Site(UNLIMITED_LINK, links, 10))
    for node in studio.list_site_nodes(label_count):
        studio.site_labels[node], studio.classes[node] = rng.randrange(label_count), "vpn"
        cut.arrivals_s[node] = cut.start_s


def add_other_shares(draft: Draft, rng: Random) -> None:
    """Sizes are log-uniform from 1/30 to 4/3 of the cut. Each share has up to five fetchers."""
    nodes = [node for node in draft.nodes if draft.studio.get_class(node) in (DEFAULT_CLASS, "fast", "desk", "narrow")]
    nodes.remove(draft.studio.shares[0].sharer)
    for _ in range(max(2, round(OTHER_SHARES_PER_MACHINE * len(draft.nodes)))):
        sharer, *fetchers = rng.sample(nodes, rng.randint(1, 6))
        start_s, size_factor = rng.uniform(0, 1) * draft.scale.bound_s, 40 ** rng.random() / 30
        share = draft.scale.create_share(sharer, fetchers, start_s=start_s, size_factor=size_factor, name=OTHER_SHARES)
        draft.studio.shares.append(share)


def list_unburdened_nodes(draft: Draft, nodes: list[int]) -> list[int]:
    """Omits every sharer, and the fetchers of other shares."""
    cut, *others = draft.studio.shares
    excluded = {cut.sharer, *(node for share in others for node in (share.sharer, *share.arrivals_s))}
    return [node for node in nodes if node not in excluded]


def add_kills(draft: Draft, rng: Random) -> None:
    nodes = list_unburdened_nodes(draft, draft.nodes)
    for node in rng.sample(nodes, math.ceil(rng.uniform(0.01, 0.05) * len(nodes))):
        draft.studio.kills.append((node, (CUT_START + rng.uniform(0.02, 0.9)) * draft.scale.bound_s))


def add_sleepers(draft: Draft, rng: Random) -> None:
    nodes = [node for node in list_unburdened_nodes(draft, draft.list_fetchers()) if draft.studio.is_awaited(node)]
    for node in draft.assign_class("sleeper", nodes, rng.uniform(0.02, 0.08) * len(nodes), rng):
        start_s = (CUT_START + rng.uniform(0.1, 0.8)) * draft.scale.bound_s
        draft.studio.sleeps.append(Sleep(node, start_s, rng.uniform(0.1, 0.4) * draft.scale.bound_s))


def add_late_fetchers(draft: Draft, rng: Random) -> None:
    nodes = list_unburdened_nodes(draft, draft.list_fetchers())
    for node in draft.assign_class("late", nodes, rng.uniform(0.02, 0.08) * len(nodes), rng):
        draft.studio.shares[0].arrivals_s[node] += rng.uniform(0.1, 0.9) * draft.scale.bound_s


# In order, each with the probability that a studio has it.
FEATURES: dict[str, tuple[float, Callable[[Draft, Random], None]]] = {
    "switches": (0.9, add_access_switches),
    "fast": (0.8, add_fast_machines),
    "desks": (0.7, add_desk_switches),
    "wifi": (0.6, add_wifi_cells),
    "limits": (0.6, add_rate_limits),
    "disks": (0.6, add_slow_disks),
    "cut": (1, add_cut),
    "narrow": (0.3, add_narrow_site_link),
    "vpn": (0.5, add_vpn_machines),
    "others": (0.8, add_other_shares),
    "kills": (0.6, add_kills),
    "sleepers": (0.6, add_sleepers),
    "late": (0.5, add_late_fetchers),
}
OPTIONAL_FEATURES = [name for name in FEATURES if name != "cut"]
# By the number of machines, the sites of the studios that resemble the main job. They have site links of 10 and all
# features. Only "narrow" keeps its probability.
FULL_SITE_COUNTS = {200: 2, 2000: 6}


def generate_studio(
    machine_count: int, fetcher_count: int, scale: StudioScale, seed: int, omitted_features: Collection[str] = ()
) -> Studio:
    rng = Random(f"{seed} sites")
    is_full = machine_count in FULL_SITE_COUNTS
    site_count = FULL_SITE_COUNTS.get(machine_count) or (
        rng.randint(2, 3) if machine_count < 150 else rng.randint(3, 5)
    )
    sites, wan_factors = [], (10,) if is_full else (2, 4, 10, 10)
    for size in split_geometrically(machine_count, site_count, rng.uniform(1, 6)):
        wan, delay_ms = scale.create_link(rng.choice(wan_factors)), round(rng.uniform(*SITE_DELAY_RANGE_MS), 2)
        sites.append(Site(wan, [scale.create_link()] * size, delay_ms))
    draft = Draft(Studio(sites), scale, rng.sample(range(machine_count), machine_count), fetcher_count)
    for name, (probability, add_feature) in FEATURES.items():
        rng = Random(f"{seed} {name}")
        is_selected = rng.random() < probability or (is_full and name != "narrow")
        if is_selected and name not in omitted_features:
            add_feature(draft, rng)
    return draft.studio
