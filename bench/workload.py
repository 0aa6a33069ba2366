"""Timed shares, fetches and sleeps, with the records from which the results are computed."""

import math
from collections import defaultdict
from concurrent.futures import Future
from dataclasses import dataclass, field

from bench.concurrency import Timeline
from bench.dataset import Source, count_mismatches
from bench.network import Host
from bench.report import Result
from bench.studio.description import Sleep
from bench.studio.score import compute_awake_s
from bench.testbed import Testbed
from bench.usage import UsageMeter

# Each poll starts a process, which competes with the daemons for CPU.
SAVED_POLL_INTERVAL_S = 0.2


@dataclass
class Fetch:
    host: Host
    arrival_s: float
    completion_s: float = math.inf


@dataclass
class Share:
    sharer: Host
    source: Source
    start_s: float
    file_id: Future[str]
    fetches: list[Fetch] = field(default_factory=list)
    # From `start_s`. Only `wait_until_saved` sets it.
    saved_after_s: float = math.inf


class Workload(Timeline):
    """The clock and the usage meter start at creation."""

    def __init__(self, testbed: Testbed) -> None:
        self.testbed = testbed
        self.shares: list[Share] = []
        self.killed_hosts: set[Host] = set()
        self._sleep_intervals: dict[Host, list[tuple[float, float]]] = defaultdict(list)
        self._meter = UsageMeter(testbed.swarm)
        super().__init__()

    def schedule_share(self, sharer: Host, source: Source, start_s: float) -> Share:
        file_id = self.schedule_action(start_s, lambda: self.testbed.swarm.share_file(sharer, source.path))
        self.shares.append(share := Share(sharer, source, start_s, file_id))
        return share

    def schedule_fetch(
        self, host: Host, share: Share, arrival_s: float, prerequisite: Future[None] | None = None, priority: int = 0
    ) -> Fetch:
        """The fetcher arrives at `arrival_s`, or when `prerequisite` completes if that is later."""

        def run_fetch() -> None:
            if prerequisite:
                prerequisite.result()
                fetch.arrival_s = self.get_elapsed_s()
            try:
                if priority:
                    self.queue_fetch(host, share, priority)
                self.testbed.fetch_file(host, share.file_id.result(), share.source.path)
                fetch.completion_s = self.get_elapsed_s()
            except RuntimeError:
                if host not in self.killed_hosts:
                    raise

        share.fetches.append(fetch := Fetch(host, arrival_s))
        self.schedule_action(arrival_s, run_fetch)
        return fetch

    def queue_fetch(self, host: Host, share: Share, priority: int) -> None:
        output_path = self.testbed.get_output_path(host, share.source.path)
        self.testbed.get_cluster().queue_fetch(host, share.file_id.result(), output_path, priority)

    def schedule_sleep(self, sleep: Sleep) -> None:
        def run_sleep() -> None:
            host = self.testbed.network.hosts[sleep.host_index]
            start_s = self.get_elapsed_s()
            self.testbed.set_asleep(host, True)
            self.sleep_for(sleep.duration_s)
            self.testbed.set_asleep(host, False)
            self._sleep_intervals[host].append((start_s, self.get_elapsed_s()))

        self.schedule_action(sleep.start_s, run_sleep)

    def wait_until_saved(self, share: Share) -> None:
        while not self.testbed.get_cluster().is_saved(share.sharer, share.file_id.result()):
            self.sleep_for(SAVED_POLL_INTERVAL_S)
        share.saved_after_s = self.get_elapsed_s() - share.start_s

    def kill_host(self, host: Host) -> None:
        self.killed_hosts.add(host)
        self._meter.sample_host(host)
        self.testbed.swarm.stop_daemon(host)

    def get_duration_s(self, fetch: Fetch) -> float:
        return compute_awake_s(fetch.arrival_s, fetch.completion_s, self._sleep_intervals[fetch.host])

    def run_to_completion(self, timeout_s: float) -> Result:
        """Waits for the scheduled actions. Returns the number still unfinished and the resource usage."""
        incomplete_count = self.wait_for_actions(timeout_s)
        delivered_bytes = sum(
            share.source.size_bytes
            for share in self.shares
            for fetch in share.fetches
            if math.isfinite(fetch.completion_s)
        )
        return {**self._meter.summarize_usage(delivered_bytes), "incomplete_count": incomplete_count}

    def verify_outputs(self) -> Result:
        """Checks the output of each completed fetch, and any other output of a system that publishes atomically."""
        checked_count = mismatch_count = 0
        for share in self.shares:
            paths = []
            for fetch in share.fetches:
                path = self.testbed.get_output_path(fetch.host, share.source.path)
                if math.isfinite(fetch.completion_s) or (self.testbed.swarm.publishes_atomically and path.exists()):
                    paths.append(path)
            checked_count += len(paths)
            mismatch_count += count_mismatches(share.source, paths)
        return {"verified_count": checked_count - mismatch_count, "mismatch_count": mismatch_count}
