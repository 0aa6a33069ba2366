"""Measures the propagation, convergence and control traffic of the log, in phases that share one group."""

import argparse
import itertools
import math
import os
import signal
import sys
import time
from collections.abc import Callable
from functools import partial
from random import Random
from typing import Any

from bench.api import query_hosts, read_index_digest, request_json
from bench.concurrency import Timeline, map_concurrently, wait_until
from bench.idle import measure_cost
from bench.network import Host
from bench.report import Result, compute_percentiles, format_json, summarize_values
from bench.scenarios import add_scale_options, build_uniform_sites, read_scale
from bench.testbed import Testbed, create_parser, parse_count, run_benchmark

FILE_BYTES = 1000
POLL_INTERVAL_S = 0.02
# A daemon that was suspended for more than 15 s reconciles and selects new neighbours, the costly case.
SLEEP_DURATION_S = 17
REJOINING_FRACTION = 0.3
# A storm exhausts a daemon's burst of undelayed announcements in this time, and then has its steady rate.
STORM_WARMUP_S = 20
BACKLOG_SHARES_PER_S = 20


def parse_arguments() -> argparse.Namespace:
    parser = create_parser(__doc__)
    add_scale_options(parser)
    parser.add_argument("--phases", nargs="+", choices=PHASES, default=list(PHASES))
    parser.add_argument("--duration-s", type=float, default=30, help="of each traffic measurement")
    parser.add_argument("--events-per-hour", type=parse_count, default=10_000, help="the rate of both storms")
    parser.add_argument("--partition-s", type=float, nargs="+", default=[10, 10, 30], help="one heal for each value")
    parser.add_argument("--probe-count", type=parse_count, default=5, help="timed entries in a phase")
    parser.add_argument("--backlog-count", type=parse_count, default=500, help="shares that rejoining nodes missed")
    parser.add_argument("--rejoin-window-s", type=float, default=60)
    parser.set_defaults(timeout_s=60)
    return parser.parse_args()


class Group:
    """Every phase starts and ends with all daemons running and their index digests equal."""

    def __init__(self, arguments: argparse.Namespace, testbed: Testbed) -> None:
        self._arguments, self._testbed, self._rng = arguments, testbed, Random(arguments.seed)
        self._cluster = testbed.start_group()
        self._hosts = self._cluster.hosts
        self._file_numbers = itertools.count()
        self._file_ids: list[str] = []
        self._unsaved_shares: list[tuple[Host, str]] = []
        self.longest_poll_s = 0.0
        for sharer in self._rng.choices(self._hosts, k=3):
            self._share_file(sharer, "initial")
        self._wait_until_saved()

    def measure_idle(self) -> Result:
        time.sleep(self._arguments.duration_s / 3)
        return measure_cost(self._testbed, self._arguments.duration_s)

    def measure_propagation(self) -> Result:
        """Times a share, which is pushed, and a change of holdings, which is announced and then pulled."""
        share_latencies, holdings_latencies = [], []
        for index in range(self._arguments.probe_count):
            sharer = self._rng.choice(self._hosts)
            share_latencies.append(self._time_share(sharer, f"probe{index}", self._hosts))
            self._wait_until_saved()
            holdings_latencies.append(self._time_unseed(sharer, self._file_ids[-1]))
        return summarize_trials("share", share_latencies) | summarize_trials("unseed", holdings_latencies)

    def measure_heal(self) -> Result:
        """Separates every site from all others, and shares one file in each."""
        sites = range(len(self._testbed.network.sites))
        listed_s, identical_s = [], []
        for index, partition_s in enumerate(self._arguments.partition_s):
            map_concurrently(lambda site: self._testbed.network.set_site_partitioned(site, True), sites)
            for site in sites:
                sharer = self._rng.choice([host for host in self._hosts if host.site_index == site])
                self._share_file(sharer, f"heal{index}")
            time.sleep(partition_s)
            start = time.monotonic()
            map_concurrently(lambda site: self._testbed.network.set_site_partitioned(site, False), sites)
            listed_s.append(max(self._time_listing(f"heal{index}", len(sites), self._hosts, start)))
            self.wait_until_identical()
            identical_s.append(time.monotonic() - start)
        self._wait_until_saved()
        return {"partition_s": self._arguments.partition_s, "all_listed_s": listed_s, "identical_s": identical_s}

    def measure_sleep_storm(self) -> Result:
        """The measurement starts with the first wake, so it covers equal rates of both transitions."""
        interval_s, end_s = 2 * 3600 / self._arguments.events_per_hour, SLEEP_DURATION_S + self._arguments.duration_s
        if len(self._hosts) * interval_s < 2 * SLEEP_DURATION_S:
            raise SystemExit("--events-per-hour would keep more than half of the nodes asleep; lower it")
        initial_digest = self.wait_until_identical()
        sleepers = itertools.cycle(self._rng.sample(self._hosts, len(self._hosts)))
        with Timeline() as timeline:
            for index in range(math.ceil(end_s / interval_s)):
                set_asleep, sleep_s = partial(self._testbed.set_asleep, next(sleepers)), index * interval_s
                timeline.schedule_action(sleep_s, partial(set_asleep, True))
                timeline.schedule_action(min(sleep_s + SLEEP_DURATION_S, end_s + 2), partial(set_asleep, False))
            timeline.sleep_for(SLEEP_DURATION_S)
            result = measure_cost(self._testbed, self._arguments.duration_s)
            self._finish_timeline(timeline, end_s)
        return result | {"is_index_unchanged": self.wait_until_identical() == initial_digest}

    def measure_seed_storm(self) -> Result:
        """Nodes seed Zipf-distributed files and unseed them 2 s later, which is too late to be coalesced."""
        interval_s, duration_s = 2 * 3600 / self._arguments.events_per_hour, self._arguments.duration_s
        weights = [1 / rank for rank in range(1, len(self._file_ids) + 1)]
        file_ids = self._rng.choices(self._file_ids, weights, k=math.ceil((duration_s + STORM_WARMUP_S) / interval_s))
        shuffled_hosts = itertools.cycle(self._rng.sample(self._hosts, len(self._hosts)))
        seeders = [next(shuffled_hosts) for _ in file_ids]
        pages = query_hosts(self._cluster, self._hosts, "files?is_held=true&limit=0")
        holders = [host for host, page in pages if page["match_count"]]
        others = set(self._hosts).difference(seeders, holders)

        def toggle_seeding(host: Host, file_id: str) -> None:
            request_json(self._cluster, host, "seed", {"file": file_id})
            time.sleep(2)
            request_json(self._cluster, host, "unseed", {"file": file_id})

        with Timeline() as timeline:
            for index, file_id in enumerate(file_ids):
                timeline.schedule_action(index * interval_s, partial(toggle_seeding, seeders[index], file_id))
            timeline.sleep_for(STORM_WARMUP_S)
            result = measure_cost(self._testbed, duration_s, seeder=seeders, holder=holders, other=others)
            self._finish_timeline(timeline, duration_s + STORM_WARMUP_S)
        return result | {"command_count": 2 * len(file_ids)}

    def measure_mass_rejoin(self) -> Result:
        """Nodes miss a backlog of shares and return at random times: even indices wake, and odd ones restart."""
        arguments, rng = self._arguments, self._rng
        absent_hosts = rng.sample(self._hosts, math.ceil(REJOINING_FRACTION * len(self._hosts)))
        online_hosts = [host for host in self._hosts if host not in absent_hosts]
        map_concurrently(self._suspend_or_stop, absent_hosts)
        with Timeline() as timeline:
            for index, sharer in enumerate(rng.choices(online_hosts, k=arguments.backlog_count)):
                timeline.schedule_action(index / BACKLOG_SHARES_PER_S, partial(self._share_file, sharer, "backlog"))
            self._finish_timeline(timeline, arguments.backlog_count / BACKLOG_SHARES_PER_S)
        self._time_listing("backlog", arguments.backlog_count, online_hosts, time.monotonic())

        window_s, rejoins, probes = arguments.rejoin_window_s, {}, []
        with Timeline() as timeline:
            for host in absent_hosts:
                time_rejoin = partial(self._time_rejoin, host, rng.choice(online_hosts))
                return_s = rng.uniform(0, window_s)
                rejoins[return_s] = timeline.schedule_action(return_s, time_rejoin)
            for index in range(arguments.probe_count):
                time_share = partial(self._time_share, rng.choice(online_hosts), f"rejoin{index}", online_hosts)
                probes.append(timeline.schedule_action(window_s * (index + 0.5) / arguments.probe_count, time_share))
            result = measure_cost(self._testbed, window_s)
            self._finish_timeline(timeline, window_s)
        result |= summarize_values("identical_{}_s", [rejoin.result() for rejoin in rejoins.values()])
        slowest = sorted(([rejoin.result(), return_s] for return_s, rejoin in rejoins.items()), reverse=True)
        result["slowest_identical_and_return_s"] = slowest[:10]
        return result | summarize_trials("share", [probe.result() for probe in probes])

    def wait_until_identical(self, interval_s: float = 0.05) -> str:
        """Returns the index digest that every node reported in one poll."""
        digests: set[str] = set()

        def poll_digests() -> bool:
            digests.clear()
            digests.update(status["index_digest"] for _, status in query_hosts(self._cluster, self._hosts, "status"))
            return len(digests) == 1

        wait_until(poll_digests, self._arguments.timeout_s, "equal index digests", interval_s)
        return digests.pop()

    def _wait_until_saved(self) -> None:
        while self._unsaved_shares:
            sharer, file_id = self._unsaved_shares.pop()
            wait_until(partial(self._cluster.is_saved, sharer, file_id), self._arguments.timeout_s, f"{file_id} saved")
        self.wait_until_identical()

    def _finish_timeline(self, timeline: Timeline, end_s: float) -> None:
        if count := timeline.wait_for_actions(end_s + self._arguments.timeout_s):
            raise TimeoutError(f"{count} actions did not finish within {self._arguments.timeout_s} s")

    def _share_file(self, sharer: Host, label: str) -> None:
        path = self._testbed.source_directory / f"{label}_{next(self._file_numbers)}.mov"
        path.write_bytes(os.urandom(FILE_BYTES))
        file_id = request_json(self._cluster, sharer, "share", {"path": str(path)})["file_id"]
        self._file_ids.append(file_id)
        self._unsaved_shares.append((sharer, file_id))

    def _time_share(self, sharer: Host, label: str, hosts: list[Host]) -> list[float]:
        start = time.monotonic()
        self._share_file(sharer, label)
        return self._time_listing(label, 1, hosts, start)

    def _time_listing(self, label: str, file_count: int, hosts: list[Host], start: float) -> list[float]:
        route = f"files?search={label}_&limit=0"
        return self._poll_hosts(hosts, route, lambda page: page["match_count"] == file_count, start)

    def _time_unseed(self, seeder: Host, file_id: str) -> list[float]:
        device_id, start = request_json(self._cluster, seeder, "status")["device_id"], time.monotonic()
        request_json(self._cluster, seeder, "unseed", {"file": file_id})

        def is_withdrawn(reply: Any) -> bool:
            return all(row["device_id"] != device_id for row in reply["seeders"])

        return self._poll_hosts(self._hosts, f"seeders?file={file_id}", is_withdrawn, start)

    def _poll_hosts(self, hosts: list[Host], route: str, is_done: Callable[[Any], bool], start: float) -> list[float]:
        """Returns, for each host, the seconds from `start` to its first reply that passes `is_done`."""
        latencies_s: dict[Host, float] = {}

        def poll_pending_hosts() -> bool:
            poll_start = time.monotonic()
            for host, reply in query_hosts(self._cluster, [host for host in hosts if host not in latencies_s], route):
                if is_done(reply):
                    latencies_s[host] = time.monotonic() - start
            self.longest_poll_s = max(self.longest_poll_s, time.monotonic() - poll_start)
            return len(latencies_s) == len(hosts)

        wait_until(poll_pending_hosts, self._arguments.timeout_s, f"expected replies to {route}", POLL_INTERVAL_S)
        return list(latencies_s.values())

    def _suspend_or_stop(self, host: Host) -> None:
        if host.index % 2:
            self._cluster.stop_daemon(host, signal.SIGTERM)
        else:
            self._testbed.set_asleep(host, True)

    def _time_rejoin(self, host: Host, online_host: Host) -> float:
        def is_identical() -> bool:
            return read_index_digest(self._cluster, host) == read_index_digest(self._cluster, online_host)

        start = time.monotonic()
        if host.index % 2:
            self._cluster.start_daemon(host)
        else:
            self._testbed.set_asleep(host, False)
        wait_until(is_identical, self._arguments.timeout_s, f"node {host.index} with the current index digest")
        return time.monotonic() - start


PHASES: dict[str, Callable[[Group], Result]] = {
    "idle": Group.measure_idle,
    "propagation": Group.measure_propagation,
    "sleep-storm": Group.measure_sleep_storm,
    "seed-storm": Group.measure_seed_storm,
    "heal": Group.measure_heal,
    "mass-rejoin": Group.measure_mass_rejoin,
}


def summarize_trials(label: str, trials: list[list[float]]) -> Result:
    """Returns quantiles over the nodes, each as a list with one value per trial."""
    quantiles = (compute_percentiles(latencies_s, (50, 99, 100)) for latencies_s in trials)
    columns = zip(("p50", "p99", "max"), *quantiles, strict=True)
    return {f"{label}_{name}_s": values for name, *values in columns}


def measure_phases(arguments: argparse.Namespace, testbed: Testbed) -> Result:
    group = Group(arguments, testbed)
    result: Result = {"node_count": len(testbed.network.hosts)}
    for name in dict.fromkeys(arguments.phases):
        start, group.longest_poll_s = time.monotonic(), 0
        result[name] = PHASES[name](group)
        group.wait_until_identical()
        result[name] |= {"longest_poll_s": group.longest_poll_s, "phase_s": time.monotonic() - start}
        # The failure of a later phase must not lose this result.
        print(format_json({name: result[name]}), file=sys.stderr)
    return result


def main() -> int:
    arguments = parse_arguments()
    return run_benchmark(arguments, build_uniform_sites(read_scale(arguments)), partial(measure_phases, arguments))


if __name__ == "__main__":
    sys.exit(main())
