"""The links between two nodes of a studio. Performs no I/O."""

import itertools
from typing import NamedTuple

from bench.studio.description import Studio


class Hop(NamedTuple):
    """One direction of a link. A rate of 0 is unlimited."""

    # "node", "switch", "medium" or "site", and the link's index among the nodes, all switches or the sites.
    kind: str
    link_index: int
    # "up" is towards the core. A shared medium has only "both".
    direction: str
    mbit_s: float


class Routes:
    def __init__(self, studio: Studio) -> None:
        # For each node, the hops from it up to the core, and those from the core down to it in the same order.
        self._up_hops: list[list[Hop]] = []
        self._down_hops: list[list[Hop]] = []
        first_indices = itertools.accumulate((len(site.switches) for site in studio.sites), initial=0)
        for (site_index, site), first_index in zip(enumerate(studio.sites), first_indices, strict=False):
            for offset, link in enumerate(site.node_links):
                links = [("node", len(self._up_hops), link)]
                for index in site.list_switches_above(offset):
                    switch = site.switches[index]
                    links.append(
                        ("medium" if switch.is_shared_medium else "switch", first_index + index, switch.uplink)
                    )
                links.append(("site", site_index, site.wan))
                up_hops, down_hops = [], []
                for kind, index, rates in links:
                    medium = Hop(kind, index, "both", rates.down_mbit_s) if kind == "medium" else None
                    up_hops.append(medium or Hop(kind, index, "up", rates.up_mbit_s))
                    down_hops.append(medium or Hop(kind, index, "down", rates.down_mbit_s))
                self._up_hops.append(up_hops)
                self._down_hops.append(down_hops)

    def collect_hops(self) -> set[Hop]:
        return {hop for hops in self._up_hops + self._down_hops for hop in hops}

    def list_up_hops(self, node: int) -> list[Hop]:
        return self._up_hops[node]

    def list_hops(self, sender: int, receiver: int) -> list[Hop]:
        """A shared medium occurs twice between two of its members."""
        up_hops, down_hops = [*self._up_hops[sender]], [*self._down_hops[receiver]]
        while up_hops[-1][:2] == down_hops[-1][:2] and up_hops[-1].kind in ("site", "switch"):
            del up_hops[-1], down_hops[-1]
        return up_hops + down_hops[::-1]
