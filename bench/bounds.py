"""The least time that a fetch could need, from the topology and the schedule alone. Performs no I/O.

- Each file crosses each link on the way from its sharer once, at TCP's goodput, from the arrival of the first fetcher
  behind that link. Only a shared medium carries a copy for each member.
- A link serves the highest priority first, and requested files of one priority in equal parts. Another file takes no
  more than the slowest link on its own way lets it. Replicas, relays and gossip take no time.
- A disk is a link that carries one write and one read. Links overlap, so the one that finishes last is the bound.
- A sharer's uplink stops while it sleeps.

A bound is 0 when no link on the way has a rate limit.
"""

import itertools
import math
from collections import defaultdict
from collections.abc import Collection, Mapping
from typing import NamedTuple, TypeVar

from bench.network import TCP_GOODPUT_RATIO, Host, Site, SitePair
from bench.studio.description import PlannedShare, Studio
from bench.studio.routes import Hop, Routes

# A site's index, and "ingress", "lan" or "egress".
Vertex = tuple[int, str]
Key = TypeVar("Key")
EPSILON_S = 1e-9


class Load(NamedTuple):
    """One copy of a file on one link, which it would occupy for `duration_s` if it were alone."""

    start_s: float
    duration_s: float
    priority: float
    # The part of the link that its fastest fetcher could use, given all links on the way.
    max_fraction: float = 1


def compute_transfer_s(size_bytes: int, mbit_s: float, goodput_ratio: float = TCP_GOODPUT_RATIO) -> float:
    """Returns the time that TCP needs for `size_bytes` on a link of `mbit_s`."""
    return size_bytes * 8 / (mbit_s * 1e6 * goodput_ratio) if mbit_s else 0


def compute_max_flow(capacities: Mapping[tuple[Vertex, Vertex], float], source: Vertex, sink: Vertex) -> float:
    """Edmonds-Karp. A capacity can be infinite, and the flow from a vertex to itself is."""
    residual = defaultdict(float, capacities)
    vertices = sorted({vertex for edge in capacities for vertex in edge})
    total = 0.0
    while math.isfinite(total):
        paths: dict[Vertex, list[tuple[Vertex, Vertex]]] = {source: []}
        queue = [source]
        for tail in queue:
            for head in vertices:
                if head not in paths and residual[tail, head] > 0:
                    paths[head] = [*paths[tail], (tail, head)]
                    queue.append(head)
        if sink not in paths:
            break
        flow = min((residual[edge] for edge in paths[sink]), default=math.inf)
        total += flow
        for tail, head in paths[sink]:
            residual[tail, head] -= flow
            residual[head, tail] += flow
    return total


def compute_site_flows(
    sites: list[Site], site_pairs: Collection[SitePair], source_index: int, site_indices: set[int]
) -> dict[int, float]:
    """Returns the maximum flow in Mbit/s from `source_index` to each of `site_indices`. Only those sites relay."""
    pair_rates = {frozenset(pair.sites): pair.mbit_s for pair in site_pairs}
    indices = site_indices | {source_index}
    capacities = {
        ((tail, "egress"), (head, "ingress")): pair_rates.get(frozenset((tail, head))) or math.inf
        for tail, head in itertools.permutations(indices, 2)
    }
    for index in indices:
        capacities[(index, "ingress"), (index, "lan")] = sites[index].wan.down_mbit_s or math.inf
        capacities[(index, "lan"), (index, "egress")] = sites[index].wan.up_mbit_s or math.inf
    return {index: compute_max_flow(capacities, (source_index, "lan"), (index, "lan")) for index in site_indices}


def compute_fair_share(capacity: float, demands: Collection[float]) -> float:
    """Returns the max-min fair limit on one of `demands`, which is infinite if `capacity` satisfies them all."""
    for index, demand in enumerate(sorted(demands)):
        share = capacity / (len(demands) - index)
        if share < demand or math.isinf(share):
            return share
        capacity -= demand
    return math.inf


def allocate_link(loads: Mapping[Key, Load]) -> dict[Key, float]:
    """Returns the fraction of the link for each load: the highest priority first, and max-min fair within one."""
    fractions: dict[Key, float] = {}
    free_fraction = 1.0
    for priority in sorted({load.priority for load in loads.values()}, reverse=True):
        demands = {key: load.max_fraction for key, load in loads.items() if load.priority == priority}
        limit = compute_fair_share(free_fraction, demands.values())
        fractions |= {key: min(demand, limit) for key, demand in demands.items()}
        free_fraction = max(0, 1 - sum(fractions.values()))
    return fractions


def compute_finish_s(loads: Mapping[Key, Load], key: Key) -> float:
    """Returns when one link has carried `loads[key]`. Only the other loads are limited to `max_fraction`."""
    loads = {**loads, key: loads[key]._replace(max_fraction=1)}
    pending = sorted(loads, key=lambda other: -loads[other].start_s)
    remaining_s: dict[Key, float] = {}
    now_s = loads[pending[-1]].start_s
    while key in remaining_s or key in pending:
        while pending and loads[pending[-1]].start_s <= now_s + EPSILON_S:
            started = pending.pop()
            remaining_s[started] = loads[started].duration_s
        fractions = allocate_link({other: loads[other] for other in remaining_s})
        steps_s = [remaining_s[other] / fraction for other, fraction in fractions.items() if fraction > 0]
        step_s = min(steps_s + [loads[other].start_s - now_s for other in pending[-1:]])
        now_s += step_s
        remaining_s = {other: time_s - step_s * fractions[other] for other, time_s in remaining_s.items()}
        remaining_s = {other: time_s for other, time_s in remaining_s.items() if time_s > EPSILON_S}
    return now_s


def list_device_hops(studio: Studio, node: int, direction: str) -> list[Hop]:
    """Returns the disk and the configured limits of `node`, as links whose goodput is their rate."""
    hops = [Hop("disk", node, "both", studio.disks_mib_s.get(node, 0) * 8 * 2**20 / 1e6)]
    if (limits := studio.rate_limits.get(node)) and limits.lan_mbit_s and limits.wan_mbit_s:
        hops.append(Hop("limit", node, direction, limits.lan_mbit_s + limits.wan_mbit_s))
    return [hop._replace(mbit_s=hop.mbit_s / studio.goodput_ratio) for hop in hops]


def list_limited_hops(studio: Studio, routes: Routes, share: PlannedShare) -> dict[int, list[Hop]]:
    """Returns, for each fetcher, the links with a rate limit that `share` crosses on its way there."""
    node_sites, source_hops = studio.list_node_sites(), list_device_hops(studio, share.sharer, "up")
    source_site, flows = node_sites[share.sharer], {}
    if any(pair.mbit_s for pair in studio.site_pairs):
        site_indices = {node_sites[node] for node in share.arrivals_s}
        flows = compute_site_flows(studio.sites, studio.site_pairs, source_site, site_indices)
    paths = {}
    for node in share.arrivals_s:
        hops = [*source_hops, *routes.list_hops(share.sharer, node), *list_device_hops(studio, node, "down")]
        hops.append(Hop("flow", node_sites[node], f"from {source_site}", flows.get(node_sites[node], 0)))
        paths[node] = [hop for hop in hops if 0 < hop.mbit_s < math.inf]
    return paths


def compute_bounds(studio: Studio) -> list[dict[int, float]]:
    """Returns, for each share, the bound of each fetcher from its arrival. It excludes the fetcher's sleep."""
    routes, sharers = Routes(studio), {share.sharer for share in studio.shares}
    # The key of a load is the index of its share, and on a shared medium also the member that sends or receives.
    loads: dict[Hop, dict[tuple[int, int], Load]] = defaultdict(dict)
    fetch_loads: dict[tuple[int, int], list[tuple[Hop, tuple[int, int]]]] = defaultdict(list)
    for share_index, share in enumerate(studio.shares):
        paths, sharer_hops = list_limited_hops(studio, routes, share), routes.list_up_hops(share.sharer)
        for node, arrival_s in sorted(share.arrivals_s.items(), key=lambda item: item[1]):
            path_mbit_s = min((hop.mbit_s for hop in paths[node]), default=0)
            for position, hop in enumerate(paths[node]):
                is_sent = hop in sharer_hops and hop not in paths[node][:position]
                key = share_index, node if hop.kind == "medium" and not is_sent else share.sharer
                duration_s = compute_transfer_s(share.size_bytes, hop.mbit_s, studio.goodput_ratio)
                load = loads[hop].get(key, Load(max(arrival_s, share.start_s), duration_s, share.priority, 0))
                loads[hop][key] = load._replace(max_fraction=max(load.max_fraction, path_mbit_s / hop.mbit_s))
                fetch_loads[share_index, node].append((hop, key))
    for index, sleep in enumerate(sleep for sleep in studio.sleeps if sleep.host_index in sharers):
        loads[routes.list_up_hops(sleep.host_index)[0]][-1, index] = Load(sleep.start_s, sleep.duration_s, math.inf)
    finish_times_s = {
        hop: {key: compute_finish_s(link_loads, key) for key in link_loads} for hop, link_loads in loads.items()
    }
    bounds_s = [dict.fromkeys(share.arrivals_s, 0.0) for share in studio.shares]
    for (share_index, node), keys in fetch_loads.items():
        share = studio.shares[share_index]
        bounds_s[share_index][node] = max(finish_times_s[hop][key] for hop, key in keys) - max(
            share.arrivals_s[node], share.start_s
        )
    return bounds_s


def compute_saved_bound_s(studio: Studio, routes: Routes, share: PlannedShare) -> float:
    """Returns the time of one upload on idle links to the best replica, in any site."""
    candidates = [node for node in range(len(studio.list_node_sites())) if node != share.sharer]
    paths = list_limited_hops(studio, routes, PlannedShare(share.sharer, 0, 0, dict.fromkeys(candidates, 0))).values()
    mbit_s = max(min((hop.mbit_s for hop in hops), default=math.inf) for hops in paths)
    return compute_transfer_s(share.size_bytes, mbit_s, studio.goodput_ratio)


def compute_fetcher_bounds(
    sites: list[Site],
    sharer: Host,
    fetchers: list[Host],
    size_bytes: int,
    site_pairs: Collection[SitePair] = (),
    disks_mib_s: Mapping[int, float] | None = None,
    goodput_ratio: float = TCP_GOODPUT_RATIO,
) -> dict[Host, float]:
    """Returns the bounds of one share on idle links. `disks_mib_s` is keyed by host index.

    Unlike `compute_bounds`, it also limits each fetcher to its max-min fair share of the uplinks of all nodes, for
    crowds in which most machines have slow uplinks.
    """
    share = PlannedShare(sharer.index, size_bytes, 0, {host.index: 0 for host in fetchers})
    studio = Studio(sites, [share], [*site_pairs], disks_mib_s=dict(disks_mib_s or {}), goodput_ratio=goodput_ratio)
    [bounds_s] = compute_bounds(studio)
    total_up_mbit_s = sum(link.up_mbit_s or math.inf for site in sites for link in site.node_links)
    rates = [
        compute_transfer_s(size_bytes, 1, goodput_ratio) / bound_s if bound_s else math.inf
        for bound_s in bounds_s.values()
    ]
    supply_s = compute_transfer_s(size_bytes, compute_fair_share(total_up_mbit_s, rates), goodput_ratio)
    return {host: max(bounds_s[host.index], supply_s) for host in fetchers}
