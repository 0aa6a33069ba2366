"""Measures one transfer that competes with others for a link, a queue or a limit. Prints one JSON line."""

import argparse
import sys
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import NamedTuple

from bench.api import request_json
from bench.bounds import compute_transfer_s
from bench.concurrency import Timeline, map_concurrently, wait_until
from bench.dataset import Source, count_mismatches, generate_source
from bench.network import UNLIMITED_LINK, Host, Link, Site
from bench.report import Result
from bench.testbed import Testbed, create_parser, run_benchmark

LINK = Link(12, 12)
FAST_LINK = Link(200, 200)
SLOW_LINK = Link(0.5, 12)
HOST_COUNT = 8
CROWD_FILE_BYTES = 24_000_000
# The competing transfers have this long to fill the links.
LEAD_S = 4


class SharedFile(NamedTuple):
    source: Source
    file_id: str


class Trial:
    def __init__(self, testbed: Testbed, timeout_s: float) -> None:
        self.testbed, self.cluster, self.timeout_s = testbed, testbed.start_group(), timeout_s
        self.hosts = self.cluster.hosts
        self._link = UNLIMITED_LINK
        self._outputs: list[tuple[Source, Path]] = []

    def refuse_replicas(self) -> None:
        """Leaves each file with its sharer only."""
        for host in self.hosts:
            self.cluster.run_json(host, "drain")

    def share_file(self, sharer: Host, name: str, size_bytes: int) -> SharedFile:
        source = generate_source(self.testbed.source_directory / name, size_bytes)
        return SharedFile(source, request_json(self.cluster, sharer, "share", {"path": str(source.path)})["file_id"])

    def share_files(self, sharer: Host, prefix: str, sizes_bytes: list[int]) -> list[SharedFile]:
        """Returns once every host lists the files."""

        def is_listed(host: Host) -> bool:
            page = request_json(self.cluster, host, f"files?search={prefix}&limit=0")
            return bool(page["match_count"] == len(sizes_bytes))

        files = [self.share_file(sharer, f"{prefix}{index}.mov", size) for index, size in enumerate(sizes_bytes)]
        wait_until(lambda: all(map(is_listed, self.hosts)), self.timeout_s, f"files {prefix} listed")
        return files

    def limit_links(self, link: Link = LINK, slow_host: Host | None = None) -> None:
        self._link = link
        for host in self.hosts:
            self.testbed.network.limit_host_link(host, SLOW_LINK if host == slow_host else link)

    def fetch_file(self, host: Host, file: SharedFile) -> None:
        path = self.testbed.get_output_path(host, file.source.path)
        request_json(self.cluster, host, "fetch", {"file": file.file_id, "path": str(path)})
        self._outputs.append((file.source, path))

    def queue_fetch(self, host: Host, file: SharedFile, priority: int) -> Path:
        path = self.testbed.get_output_path(host, file.source.path)
        self.cluster.run_json(host, "fetch", file.file_id, "--output", path, "--no-wait", "--priority", priority)
        return path

    def run_job(self, host: Host, file: SharedFile, priority: int) -> None:
        path = self.queue_fetch(host, file, priority)
        wait_until(path.exists, self.timeout_s, f"{path.name} fetched", 0.02)
        self._outputs.append((file.source, path))

    def time_action(self, action: Callable[[], object], size_bytes: int) -> Result:
        start = time.monotonic()
        action()
        elapsed_s = time.monotonic() - start
        result = {"elapsed_s": elapsed_s, "bound_s": compute_transfer_s(size_bytes, self._link.up_mbit_s)}
        mismatch_count = sum(count_mismatches(source, [path]) for source, path in list(self._outputs))
        return result | {"verified_count": len(self._outputs) - mismatch_count, "mismatch_count": mismatch_count}


def measure_busy_seeder(trial: Trial) -> Result:
    """A seeder serves 60 ordinary fetches, and another device queues 100 kB at priority 100."""
    seeder, fetcher, *others = trial.hosts
    trial.refuse_replicas()
    urgent_file, *files = trial.share_files(seeder, "file", [100_000] + [8_000_000] * 60)
    trial.limit_links(FAST_LINK)
    with Timeline() as timeline:
        for index, file in enumerate(files):
            timeline.schedule_action(0, partial(trial.fetch_file, others[index % len(others)], file))
        time.sleep(LEAD_S)
        return trial.time_action(partial(trial.run_job, fetcher, urgent_file, 100), urgent_file.source.size_bytes)


def measure_piece_sizes(trial: Trial) -> Result:
    """A job of 1,000 MiB has priority -5, and its device fetches 8 MiB from the same seeder."""
    seeder, fetcher, *_ = trial.hosts
    trial.refuse_replicas()
    large_file, small_file = trial.share_files(seeder, "file", [1000 << 20, 8 << 20])
    trial.limit_links()
    trial.queue_fetch(fetcher, large_file, -5)
    time.sleep(LEAD_S)
    return trial.time_action(partial(trial.fetch_file, fetcher, small_file), small_file.source.size_bytes)


def measure_slow_seeder(trial: Trial) -> Result:
    """A job of priority 10 has a slow seeder, and one of priority 0 a fast one."""
    slow_seeder, fast_seeder, fetcher, *_ = trial.hosts
    trial.refuse_replicas()
    [slow_file] = trial.share_files(slow_seeder, "slow", [4_000_000])
    [fast_file] = trial.share_files(fast_seeder, "fast", [8 << 20])
    trial.limit_links(slow_host=slow_seeder)
    trial.queue_fetch(fetcher, slow_file, 10)
    time.sleep(LEAD_S)
    return trial.time_action(partial(trial.run_job, fetcher, fast_file, 0), fast_file.source.size_bytes)


def measure_many_fetches(trial: Trial) -> Result:
    """One device runs 1,000 fetches of 20 kB at once, without a limit on its link."""
    seeder, fetcher, *_ = trial.hosts
    trial.refuse_replicas()
    files = trial.share_files(seeder, "file", [20_000] * 1000)
    return trial.time_action(partial(map_concurrently, partial(trial.fetch_file, fetcher), files, len(files)), 0)


def measure_pending_share(trial: Trial) -> Result:
    """Crowds of all devices follow each other, and one of their members shares 6 MiB. Times `saved`."""
    sharer, *fetchers = trial.hosts
    trial.limit_links()
    crowd_times_s: list[float] = []
    is_saved = False

    def run_crowds() -> None:
        while not is_saved:
            start, file = time.monotonic(), trial.share_file(sharer, f"cut{len(crowd_times_s)}.mov", CROWD_FILE_BYTES)
            map_concurrently(partial(trial.fetch_file, file=file), fetchers, len(fetchers))
            crowd_times_s.append(time.monotonic() - start)

    def save_file() -> None:
        file_id = trial.share_file(fetchers[0], "other.mov", 6 << 20).file_id
        wait_until(partial(trial.cluster.is_saved, fetchers[0], file_id), trial.timeout_s, "share saved", 0.2)

    with Timeline() as timeline:
        crowds = timeline.schedule_action(0, run_crowds)
        time.sleep(LEAD_S)
        result, is_saved = trial.time_action(save_file, 6 << 20), True
        crowds.result()
    crowd_bound_s = compute_transfer_s(CROWD_FILE_BYTES, LINK.up_mbit_s)
    return result | {"crowd_ratios": [time_s / crowd_bound_s for time_s in crowd_times_s]}


SCENARIOS = {
    "busy-seeder": measure_busy_seeder,
    "piece-sizes": measure_piece_sizes,
    "slow-seeder": measure_slow_seeder,
    "many-fetches": measure_many_fetches,
    "pending-share": measure_pending_share,
}


def parse_arguments() -> argparse.Namespace:
    parser = create_parser(__doc__)
    parser.add_argument("--scenario", choices=SCENARIOS, required=True)
    return parser.parse_args()


def main() -> int:
    arguments = parse_arguments()

    def measure(testbed: Testbed) -> Result:
        return {"scenario": arguments.scenario} | SCENARIOS[arguments.scenario](Trial(testbed, arguments.timeout_s))

    # The links are limited only after the set-up.
    return run_benchmark(arguments, [Site(UNLIMITED_LINK, [UNLIMITED_LINK] * HOST_COUNT)], measure)


if __name__ == "__main__":
    sys.exit(main())
