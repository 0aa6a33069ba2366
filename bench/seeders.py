"""Measures fetches from frozen, dark or slow seeders, and prints the result as one JSON line."""

import argparse
import json
import signal
import statistics
import sys
import time
from functools import partial
from random import Random
from typing import NamedTuple

from bench.bounds import compute_transfer_s
from bench.concurrency import Timeline, map_concurrently, wait_until
from bench.dataset import Source, count_mismatches, generate_source
from bench.network import UNLIMITED_LINK, Host, Link, Site
from bench.report import Result, summarize_values
from bench.testbed import Testbed, create_parser, parse_count, run_benchmark
from bench.usage import UsageMeter

DEFAULT_SEEDER_COUNTS = {"frozen": 30, "dark": 30, "slow": 4}
SLOW_UPLINK_MBIT_S = 0.08  # 10 kB/s
# The first piece is observed on the fetcher's downlink. This exceeds one piece of a file of up to 128 MB plus the
# handshakes with the live seeders.
FIRST_PIECE_BYTES = 96 << 10


class SeededFile(NamedTuple):
    source: Source
    file_id: str
    seeder_count: int


class Trial(NamedTuple):
    first_piece_s: float
    elapsed_s: float


def parse_arguments() -> argparse.Namespace:
    parser = create_parser(__doc__)
    parser.add_argument("--scenario", choices=DEFAULT_SEEDER_COUNTS, default="frozen")
    parser.add_argument("--seeder-count", type=parse_count, help=f"defaults by scenario: {DEFAULT_SEEDER_COUNTS}")
    parser.add_argument("--trial-count", type=parse_count, default=5)
    parser.add_argument("--size-mb", type=float, default=16)
    parser.add_argument("--mbit-s", type=float, default=10, help="uplink of each seeder")
    parser.add_argument("--recovery-s", type=float, default=0, help="time for which all seeders are up between trials")
    arguments = parser.parse_args()
    arguments.seeder_count = arguments.seeder_count or DEFAULT_SEEDER_COUNTS[arguments.scenario]
    if arguments.seeder_count < 2 or arguments.mbit_s <= 0 or not 0.1 <= arguments.size_mb <= 128:
        parser.error("expected --seeder-count of at least 2, a positive --mbit-s and --size-mb from 0.1 to 128")
    return arguments


class SeederBenchmark:
    """The last host fetches a new file in each trial. Its downlink is unlimited, so every seeder's uplink counts."""

    def __init__(self, arguments: argparse.Namespace, testbed: Testbed) -> None:
        self.arguments, self.testbed = arguments, testbed
        self.rng = Random(arguments.seed)
        self.size_bytes = round(arguments.size_mb * 1e6)
        self.cluster = testbed.start_group()
        *self.seeders, self.fetcher = self.cluster.hosts

    def measure_trials(self) -> Result:
        arguments, is_slow = self.arguments, self.arguments.scenario == "slow"
        # A running fetcher could be chosen to hold the second copy, and would then download nothing.
        self.cluster.stop_daemon(self.fetcher, signal.SIGTERM)
        files = self._seed_files("cut", self.seeders)
        reference_files = self._seed_reference_files() if is_slow else []
        self._start_fetcher([*files, *reference_files])
        for host in self.seeders:
            mbit_s = SLOW_UPLINK_MBIT_S if is_slow and host == self.seeders[-1] else arguments.mbit_s
            self.testbed.network.limit_host_link(host, Link(mbit_s, 0))

        meter = UsageMeter(self.cluster)
        result: Result = {"scenario": arguments.scenario}
        if is_slow:
            live_count = len(self.seeders) - 1
            alternating = [self._time_fetch(file) for pair in zip(reference_files, files, strict=True) for file in pair]
            trials = alternating[1::2]
            reference_s = statistics.median(trial.elapsed_s for trial in alternating[::2])
            result["reference_s"] = reference_s
            result |= summarize_values("{}_slowdown", [trial.elapsed_s / reference_s for trial in trials])
        else:
            live_count = 1 if arguments.scenario == "frozen" else max(1, len(self.seeders) // 10)
            trials = [self._time_fetch_during_outage(file, live_count) for file in files]

        sources = [file.source for file in [*files, *reference_files]]
        usage = meter.summarize_usage(len(sources) * self.size_bytes)
        mismatch_count = sum(
            count_mismatches(source, [self.testbed.get_output_path(self.fetcher, source.path)]) for source in sources
        )
        bound_s = compute_transfer_s(self.size_bytes, live_count * arguments.mbit_s)
        return result | {
            **summarize_values("first_piece_{}_s", [trial.first_piece_s for trial in trials]),
            "bound_s": bound_s,
            **summarize_values("{}_ratio", [trial.elapsed_s / bound_s for trial in trials]),
            **usage,
            "verified_count": len(sources) - mismatch_count,
            "mismatch_count": mismatch_count,
        }

    def _seed_files(self, prefix: str, seeders: list[Host]) -> list[SeededFile]:
        def seed_files(host: Host) -> None:
            for file in files:
                self._wait_for_seeders(host, file.file_id, 1)
                self.cluster.run_json(host, "seed", file.file_id)

        files = []
        for index in range(self.arguments.trial_count):
            source = generate_source(self.testbed.source_directory / f"{prefix}{index}.mov", self.size_bytes)
            files.append(SeededFile(source, self.cluster.share_file(seeders[0], source.path), len(seeders)))
        map_concurrently(seed_files, seeders, len(seeders))
        for file in files:
            self._wait_for_seeders(seeders[0], file.file_id, file.seeder_count)
        return files

    def _seed_reference_files(self) -> list[SeededFile]:
        """Seeds files of which the slow seeder has no copy."""
        *fast_seeders, slow_seeder = self.seeders
        self.cluster.stop_daemon(slow_seeder, signal.SIGTERM)
        files = self._seed_files("reference", fast_seeders)
        self.cluster.start_daemon(slow_seeder)
        self.cluster.wait_until_ready(slow_seeder)
        return files

    def _start_fetcher(self, files: list[SeededFile]) -> None:
        self.cluster.start_daemon(self.fetcher)
        self.cluster.wait_until_ready(self.fetcher)
        for file in files:
            self._wait_for_seeders(self.fetcher, file.file_id, file.seeder_count)

    def _wait_for_seeders(self, host: Host, file_id: str, seeder_count: int) -> None:
        def has_seeders() -> bool:
            reply = self.cluster.run_command(host, "seeders", file_id)
            return reply.returncode == 0 and len(json.loads(reply.stdout)["seeders"]) >= seeder_count

        description = f"node {host.index} lists {seeder_count} seeders of {file_id}"
        wait_until(has_seeders, self.arguments.timeout_s, description, interval_s=0.2)

    def _time_fetch_during_outage(self, file: SeededFile, live_count: int) -> Trial:
        """The outage starts immediately before the fetch, so that presence has not yet expired."""
        set_unavailable = self.testbed.set_frozen if self.arguments.scenario == "frozen" else self.testbed.set_asleep
        unavailable = self.rng.sample(self.seeders, len(self.seeders) - live_count)
        map_concurrently(lambda host: set_unavailable(host, True), unavailable)
        trial = self._time_fetch(file)
        map_concurrently(lambda host: set_unavailable(host, False), unavailable)
        map_concurrently(self.cluster.wait_until_ready, self.cluster.hosts)
        time.sleep(self.arguments.recovery_s)
        return trial

    def _time_fetch(self, file: SeededFile) -> Trial:
        def read_received_bytes() -> int:
            return self.testbed.network.read_traffic().hosts[self.fetcher.index].down

        timeout_s, initial_bytes = self.arguments.timeout_s, read_received_bytes()
        with Timeline() as timeline:
            run_fetch = partial(self.testbed.fetch_file, self.fetcher, file.file_id, file.source.path)
            fetch = timeline.schedule_action(0, run_fetch)
            threshold_bytes = initial_bytes + FIRST_PIECE_BYTES
            wait_until(
                lambda: fetch.done() or read_received_bytes() >= threshold_bytes, timeout_s, "first piece", 0.005
            )
            first_piece_s = timeline.get_elapsed_s()
            if timeline.wait_for_actions(timeout_s):
                raise TimeoutError(f"fetch of {file.file_id} is incomplete after {timeout_s} s")
            trial = Trial(first_piece_s, timeline.get_elapsed_s())
        if (received_bytes := read_received_bytes() - initial_bytes) < self.size_bytes:
            raise RuntimeError(f"invalid trial: the fetcher downloaded {received_bytes} of {self.size_bytes} bytes")
        return trial


def main() -> int:
    arguments = parse_arguments()
    # The links are limited only after the seeders have their copies.
    sites = [Site(UNLIMITED_LINK, [UNLIMITED_LINK] * (arguments.seeder_count + 1))]
    return run_benchmark(arguments, sites, lambda testbed: SeederBenchmark(arguments, testbed).measure_trials())


if __name__ == "__main__":
    sys.exit(main())
