"""The units in which studios are described, so that each one runs at any rate and file size. Performs no I/O."""

from collections.abc import Iterable
from dataclasses import dataclass

from bench.bounds import compute_transfer_s
from bench.network import Link, Site
from bench.studio.description import PlannedShare


@dataclass(frozen=True)
class StudioScale:
    """The link rate of a standard machine, and the size of the cut."""

    node_mbit_s: float
    size_mb: float

    @property
    def size_bytes(self) -> int:
        return round(self.size_mb * 1e6)

    @property
    def bound_s(self) -> float:
        return compute_transfer_s(self.size_bytes, self.node_mbit_s)

    def create_link(self, factor: float = 1) -> Link:
        return Link(factor * self.node_mbit_s, factor * self.node_mbit_s)

    def compute_disk_mib_s(self, factor: float) -> float:
        """Returns the rate of a disk that writes and reads back the cut in `bound_s / factor`."""
        return factor * self.size_bytes / self.bound_s / 2**20

    def create_sites(self, site_count: int, node_count: int, wan_factor: float, delay_ms: float = 0) -> list[Site]:
        wan = self.create_link(wan_factor)
        return [Site(wan, [self.create_link()] * node_count, delay_ms) for _ in range(site_count)]

    def create_share(
        self,
        sharer: int,
        fetchers: Iterable[int],
        *,
        start_s: float = 0,
        size_factor: float = 1,
        priority: int = 0,
        name: str = "cut",
    ) -> PlannedShare:
        size_bytes = round(size_factor * self.size_bytes)
        return PlannedShare(sharer, size_bytes, start_s, dict.fromkeys(fetchers, start_s), priority, name)
