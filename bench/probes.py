"""Shares and fetches a small, unrelated file during a crowd, and times the arrival of its entry at every node."""

import math
from dataclasses import dataclass
from functools import partial
from random import Random

from bench.api import request_json
from bench.bounds import compute_fetcher_bounds
from bench.dataset import Source, generate_source
from bench.network import Host
from bench.report import Result, compute_percentiles
from bench.scenarios import Scale
from bench.studio.description import Sleep
from bench.testbed import Testbed
from bench.workload import Share, Workload

# As a 2 GB proxy relates to a 60 GB cut.
PROBE_SIZE_DIVISOR = 30
POLL_INTERVAL_S = 0.05


@dataclass
class Probe:
    sharer: Host
    fetcher: Host
    source: Source
    start_s: float
    # From `start_s` to the first poll that listed the file, which is an upper bound on the latency.
    entry_latencies_s: dict[Host, float]


class Probes:
    """One probe at each of `times_s`, between two of `candidates`. Hosts that sleep or are killed are not observed."""

    def __init__(
        self,
        testbed: Testbed,
        scale: Scale,
        candidates: list[Host],
        sleeps: list[Sleep],
        times_s: list[float],
        rng: Random,
    ) -> None:
        if len(candidates) < 2:
            raise SystemExit(
                f"probes need 2 nodes that neither sleep nor can be killed, but there are {len(candidates)}"
            )
        self._cluster, self._sites = testbed.get_cluster(), testbed.network.sites
        self._probes: list[Probe] = []
        self._shares: list[Share] = []
        self._longest_poll_s = 0.0
        sleeping_indices = {sleep.host_index for sleep in sleeps}
        observers = [host for host in self._cluster.hosts if host.index not in sleeping_indices]
        for index, start_s in enumerate(times_s):
            sharer, fetcher = rng.sample(candidates, 2)
            path = testbed.source_directory / f"probe{index}.mov"
            source = generate_source(path, max(1, scale.size_bytes // PROBE_SIZE_DIVISOR))
            self._probes.append(Probe(sharer, fetcher, source, start_s, dict.fromkeys(observers, math.inf)))

    def schedule_probes(self, workload: Workload) -> None:
        for probe in self._probes:
            self._shares.append(share := workload.schedule_share(probe.sharer, probe.source, probe.start_s))
            workload.schedule_fetch(probe.fetcher, share, probe.start_s)
            workload.schedule_action(probe.start_s, partial(workload.wait_until_saved, share))
            workload.schedule_action(probe.start_s, partial(self._poll_entry, workload, probe))

    def summarize_probes(self, workload: Workload) -> Result:
        """Each list has one value per probe."""
        durations_s = [workload.get_duration_s(share.fetches[0]) for share in self._shares]
        bounds_s = [
            compute_fetcher_bounds(self._sites, probe.sharer, [probe.fetcher], probe.source.size_bytes)[probe.fetcher]
            for probe in self._probes
        ]
        return {
            "entry_p99_s": [compute_percentiles(probe.entry_latencies_s.values(), [99])[0] for probe in self._probes],
            "entry_resolution_s": self._longest_poll_s + POLL_INTERVAL_S,
            "probe_fetch_s": durations_s,
            "probe_bound_s": bounds_s,
            "probe_saved_s": [share.saved_after_s for share in self._shares],
        }

    def _poll_entry(self, workload: Workload, probe: Probe) -> None:
        while pending_hosts := [host for host, latency_s in probe.entry_latencies_s.items() if math.isinf(latency_s)]:
            poll_start_s = workload.get_elapsed_s()
            for host in pending_hosts:
                try:
                    if request_json(self._cluster, host, f"files?search={probe.source.path.name}")["files"]:
                        probe.entry_latencies_s[host] = workload.get_elapsed_s() - probe.start_s
                except OSError:
                    if host not in workload.killed_hosts:
                        raise
                    del probe.entry_latencies_s[host]
            self._longest_poll_s = max(self._longest_poll_s, workload.get_elapsed_s() - poll_start_s)
            workload.sleep_for(POLL_INTERVAL_S)
