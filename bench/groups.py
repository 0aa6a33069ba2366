"""Seeded generators of a heterogeneous group and of its `seed` and `unseed` commands. Performs no I/O."""

import math
from dataclasses import dataclass
from random import Random
from typing import NamedTuple

from bench.network import Link, Site

# The fraction of the nodes in each class, and its link in multiples of the node rate. All other nodes are `standard`.
NODE_CLASSES = {
    "laptop": (1 / 3, Link(0.25, 1)),
    "very_slow": (0.02, Link(0.1, 0.3)),
    "very_fast": (0.03, Link(10, 10)),
    "standard": (1, Link(1, 1)),
}
# The size of the first site over that of the last.
SITE_SIZE_SPREAD = 20
# The last site's link, in multiples of the node rate, and its delay to the core.
DISTANT_SITE_FACTOR = 0.6
DISTANT_SITE_DELAY_MS = 75
# With the distant site, round trips between sites are 15 to 230 ms.
SITE_DELAY_RANGE_MS = (3.75, 40)


@dataclass(frozen=True)
class Group:
    """Hosts are numbered site by site. The last site is small and distant, and its link is slower than a node's."""

    sites: list[Site]
    node_classes: list[str]

    def list_hosts(self, *class_names: str) -> list[int]:
        return [index for index, name in enumerate(self.node_classes) if name in class_names]

    def list_distant_hosts(self) -> list[int]:
        return list(range(len(self.node_classes)))[-len(self.sites[-1].node_links) :]

    def select_sharer(self, rng: Random) -> int:
        """Returns a standard node outside the distant site."""
        return rng.choice(sorted({*self.list_hosts("standard")} - {*self.list_distant_hosts()}))


class SeedCommand(NamedTuple):
    start_s: float
    host_index: int
    # "seed" or "unseed".
    verb: str
    file_index: int


def split_geometrically(total: int, part_count: int, spread: float) -> list[int]:
    """Returns positive sizes that add up to `total`. The first is about `spread` times the last."""
    weights = [spread ** (-index / max(1, part_count - 1)) for index in range(part_count)]
    sizes = [1 + int((total - part_count) * weight / sum(weights)) for weight in weights]
    sizes[0] += total - sum(sizes)
    return sizes


def generate_group(node_count: int, site_count: int, node_mbit_s: float, wan_mbit_s: float, rng: Random) -> Group:
    """The links of all sites but the last have 0.5 to 2 times `wan_mbit_s`."""
    classes = [name for name, (share, _) in NODE_CLASSES.items() for _ in range(math.ceil(share * node_count))]
    # The first host creates the group and serves every join, so it is a standard node.
    classes = ["standard", *rng.sample(classes[: node_count - 1], node_count - 1)]
    links = (NODE_CLASSES[name][1].scale_rates(node_mbit_s) for name in classes)
    sites = []
    for index, size in enumerate(split_geometrically(node_count, site_count, SITE_SIZE_SPREAD)):
        mbit_s, delay_ms = wan_mbit_s * 2 ** rng.uniform(-1, 1), round(rng.uniform(*SITE_DELAY_RANGE_MS), 2)
        if index == site_count - 1:
            mbit_s, delay_ms = DISTANT_SITE_FACTOR * node_mbit_s, DISTANT_SITE_DELAY_MS
        sites.append(Site(Link(mbit_s, mbit_s), [next(links) for _ in range(size)], delay_ms))
    return Group(sites, classes)


def plan_seed_commands(
    host_indices: list[int], file_count: int, command_count: int, duration_s: float, rng: Random
) -> list[SeedCommand]:
    """Returns commands in order of time. Files are Zipf-distributed, and a host unseeds only what it has seeded."""
    weights = [1 / rank for rank in range(1, file_count + 1)]
    seeded: list[tuple[int, int]] = []
    commands = []
    for start_s in sorted(rng.uniform(0, duration_s) for _ in range(command_count)):
        pair = rng.choice(host_indices), rng.choices(range(file_count), weights)[0]
        if seeded and rng.random() < 0.4:
            pair = seeded[0]
        commands.append(SeedCommand(start_s, pair[0], "unseed" if pair in seeded else "seed", pair[1]))
        if pair in seeded:
            seeded.remove(pair)
        else:
            seeded.append(pair)
    return commands
