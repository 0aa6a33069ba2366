"""Bandwidth bounds in seconds. A bound is 0 when no link on the path has a rate limit."""

import itertools
import math
from collections import defaultdict
from collections.abc import Collection, Mapping

from bench.network import TCP_GOODPUT_RATIO, Host, Site, SitePair

# A site's index, and "ingress", "lan" or "egress".
Vertex = tuple[int, str]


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


def compute_fetcher_bounds(
    sites: list[Site],
    sharer: Host,
    fetchers: list[Host],
    size_bytes: int,
    site_pairs: Collection[SitePair] = (),
    disks_mib_s: Mapping[int, float] | None = None,
    goodput_ratio: float = TCP_GOODPUT_RATIO,
) -> dict[Host, float]:
    """A fetcher's rate is the lowest of its downlink, its disk, the sharer's uplink, the maximum flow between their
    sites, and its max-min fair share of the uplinks of all nodes, idle ones included.

    `disks_mib_s` is keyed by host index. `goodput_ratio` is the payload's share of each link's rate.
    """
    flows = compute_site_flows(sites, site_pairs, sharer.site_index, {host.site_index for host in fetchers})
    rates = {}
    for host in fetchers:
        disk_mbit_s = (disks_mib_s or {}).get(host.index, 0) * 8 * 2**20 / 1e6 / goodput_ratio
        limits = (host.link.down_mbit_s, disk_mbit_s, sharer.link.up_mbit_s, flows[host.site_index])
        rates[host] = min(limit or math.inf for limit in limits)
    total_up_mbit_s = sum(link.up_mbit_s or math.inf for site in sites for link in site.node_links)
    fair_share = compute_fair_share(total_up_mbit_s, rates.values())
    return {host: compute_transfer_s(size_bytes, min(rate, fair_share), goodput_ratio) for host, rate in rates.items()}
