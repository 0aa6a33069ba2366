"""The topology, configuration and schedule of a studio. Performs no I/O.

Nodes are numbered through all sites in order. Times are seconds from the start of the run.
"""

from dataclasses import dataclass, field
from typing import NamedTuple

from bench.network import TCP_GOODPUT_RATIO, Site, SitePair

DEFAULT_CLASS = "standard"
# The name of the shares that only load the network.
OTHER_SHARES = "other"


class Sleep(NamedTuple):
    host_index: int
    start_s: float
    duration_s: float


class Partition(NamedTuple):
    """One site is cut off from all others."""

    site_index: int
    start_s: float
    duration_s: float


@dataclass
class PlannedShare:
    sharer: int
    size_bytes: int
    start_s: float
    # The time of the fetch, by host index.
    arrivals_s: dict[int, float] = field(default_factory=dict)
    # Of each of its fetches.
    priority: int = 0
    # Shares with one name are reported together.
    name: str = "cut"
    # A directory of this many files instead of one file. Not simulated.
    frame_count: int = 0


@dataclass(frozen=True)
class RateLimits:
    """A daemon's `lan_rate_limit` and `wan_rate_limit`. 0 is unlimited."""

    lan_mbit_s: float = 0
    wan_mbit_s: float = 0

    def format_config_lines(self) -> list[str]:
        rates = {"lan": self.lan_mbit_s, "wan": self.wan_mbit_s}
        return [f'{name}_rate_limit = "{mbit_s:.4f} Mbit/s"' for name, mbit_s in rates.items() if mbit_s]


@dataclass
class Studio:
    sites: list[Site]
    shares: list[PlannedShare] = field(default_factory=list)
    # Only the simulator and separate machines apply these.
    site_pairs: list[SitePair] = field(default_factory=list)
    # By node: its zone from an earlier transfer. Only the simulator applies these.
    remembered_zones: dict[int, int] = field(default_factory=dict)
    # By node: its configured site. The label of any other node is the index of its site.
    site_labels: dict[int, int] = field(default_factory=dict)
    rate_limits: dict[int, RateLimits] = field(default_factory=dict)
    # By node: the rate at which its disk writes, and also reads at the same time. Other disks are unlimited.
    disks_mib_s: dict[int, float] = field(default_factory=dict)
    # They accept no inbound connection.
    firewalled_nodes: list[int] = field(default_factory=list)
    sleeps: list[Sleep] = field(default_factory=list)
    # By node: "freeze" if its kernel still answers during its sleeps, or "restart" if they begin with SIGKILL.
    # The simulator treats both as sleep.
    sleep_kinds: dict[int, str] = field(default_factory=dict)
    partitions: list[Partition] = field(default_factory=list)
    # The node and the time of each SIGKILL.
    kills: list[tuple[int, float]] = field(default_factory=list)
    # By node: the name under which its fetches are reported, if that is not `DEFAULT_CLASS`.
    classes: dict[int, str] = field(default_factory=dict)
    # The fetches of these classes run, but are neither awaited nor reported.
    unawaited_classes: list[str] = field(default_factory=list)
    # The payload's fraction of each link's rate.
    goodput_ratio: float = TCP_GOODPUT_RATIO

    @property
    def node_count(self) -> int:
        return sum(len(site.node_links) for site in self.sites)

    def list_site_nodes(self, site_index: int) -> range:
        first_node = sum(len(site.node_links) for site in self.sites[:site_index])
        return range(first_node, first_node + len(self.sites[site_index].node_links))

    def list_node_sites(self) -> list[int]:
        return [index for index, site in enumerate(self.sites) for _ in site.node_links]

    def get_class(self, node: int) -> str:
        return self.classes.get(node, DEFAULT_CLASS)

    def list_outages(self, node: int) -> list[tuple[float, float]]:
        """Returns the start and the end of each sleep of `node`, and of each partition of its site."""
        intervals = [(start_s, duration_s) for index, start_s, duration_s in self.sleeps if index == node]
        intervals += [
            (start_s, duration_s)
            for index, start_s, duration_s in self.partitions
            if node in self.list_site_nodes(index)
        ]
        return [(start_s, start_s + duration_s) for start_s, duration_s in intervals]

    def is_awaited(self, node: int) -> bool:
        return self.get_class(node) not in self.unawaited_classes and all(node != kill[0] for kill in self.kills)
