"""Times `devices`, `delivery`, a crowd with and without `delivery --wait`, a project's shares and idle traffic."""

import argparse
import math
import sys
import time
from collections import Counter
from pathlib import Path
from random import Random
from typing import Any

from bench.api import request_json
from bench.concurrency import map_concurrently, wait_until
from bench.dataset import count_mismatches, generate_source
from bench.heal import has_equal_digests
from bench.idle import measure_cost
from bench.network import Host
from bench.report import Result, summarize_values
from bench.scenarios import Scale, add_scale_options, build_uniform_sites, read_scale
from bench.testbed import Testbed, create_parser, run_benchmark

REPETITION_COUNT = 3
OUTPUT_POLL_INTERVAL_S = 0.1
PROJECT_DEVICE_COUNT = 10
SAVED_FILE_BYTES = 1_000_000


def parse_arguments() -> argparse.Namespace:
    parser = create_parser(__doc__)
    add_scale_options(parser)
    parser.add_argument("--idle-s", type=float, default=20, help="of each measurement of idle traffic")
    parser.add_argument("--sleeping-fraction", type=float, default=0.3, help="of the nodes, in the last queries")
    return parser.parse_args()


class Trial:
    def __init__(self, arguments: argparse.Namespace, scale: Scale, testbed: Testbed) -> None:
        self._arguments, self._scale, self._testbed = arguments, scale, testbed
        self._rng = Random(arguments.seed)
        with testbed.network.raise_rate_limits():
            self._cluster = testbed.start_group()
        self._admin = self._cluster.hosts[0]
        self._sharer, *self._fetchers = self._rng.sample(self._cluster.hosts[1:], scale.fetcher_count + 1)
        self._errors: list[str] = []

    def measure_fleet(self) -> Result:
        hosts = self._cluster.hosts
        result: Result = {"scale": self._arguments.scale, "idle_before": self._measure_idle()}
        result["limited_devices_s"] = self._time_query(self._admin, Counter(healthy=len(hosts)), "devices")
        map_concurrently(self._add_subscriptions, self._fetchers)
        result["tagged_crowd"], _ = self._run_crowd("tagged.mov", "--tag", "crowd")
        recipients = ",".join(f"member{host.index}" for host in self._fetchers)
        result["sent_crowd"], file_id = self._run_crowd("sent.mov", "--to", recipients)
        result["idle_after"] = self._measure_idle()
        with self._testbed.network.raise_rate_limits():
            result |= self._time_project_shares()
            result |= self._time_queries(file_id)
        return result | ({"error": "; ".join(self._errors)} if self._errors else {})

    def _time_project_shares(self) -> Result:
        """Alternates between shares in a small project and shares for everyone, and times each until `saved`."""
        members = [f"member{host.index}" for host in [self._sharer, *self._fetchers][:PROJECT_DEVICE_COUNT]]
        self._cluster.run_json(self._admin, "project", "create", "small")
        self._cluster.run_json(self._admin, "project", "add", "small", *members)
        wait_until(lambda: has_equal_digests(self._cluster), self._arguments.timeout_s, "equal index digests", 1)
        audiences = {"project": ["--project", "small"], "everyone": ["--everyone"]}
        result: Result = {f"{name}_saved_s": [] for name in audiences}
        for index in range(2 * REPETITION_COUNT):
            for name, options in audiences.items():
                source = generate_source(self._testbed.source_directory / f"{name}{index}.mov", SAVED_FILE_BYTES)
                start = time.monotonic()
                self._cluster.run_json(self._sharer, "share", source.path, *options)
                result[f"{name}_saved_s"].append(time.monotonic() - start)
        return result

    def _time_queries(self, file_id: str) -> Result:
        hosts, verified = self._cluster.hosts, Counter(verified=len(self._fetchers))
        result: Result = {"devices_s": self._time_query(self._admin, Counter(healthy=len(hosts)), "devices")}
        result["delivery_s"] = self._time_query(self._sharer, verified, "delivery", file_id)
        # The admin has received no report, so its first query asks every device.
        result["admin_delivery_s"] = self._time_query(self._admin, verified, "delivery", file_id)
        candidates = [host for host in hosts if host not in (self._admin, self._sharer)]
        sleepers = self._rng.sample(candidates, round(self._arguments.sleeping_fraction * len(hosts)))
        map_concurrently(lambda host: self._testbed.set_asleep(host, True), sleepers)
        states = Counter(healthy=len(hosts) - len(sleepers), unreachable=len(sleepers))
        result["sleeping_devices_s"] = self._time_query(self._admin, states, "devices")
        result["sleeping_delivery_s"] = self._time_query(self._sharer, verified, "delivery", file_id)
        return result

    def _measure_idle(self) -> Result:
        time.sleep(self._arguments.idle_s)
        cost = measure_cost(self._testbed, self._arguments.idle_s)
        return {name: cost[name] for name in ("cpu_percent", "up_p50_kb_s", "up_p99_kb_s")}

    def _time_query(self, host: Host, expected_states: Counter[str], *arguments: str) -> list[float]:
        durations_s = []
        for _ in range(REPETITION_COUNT):
            start = time.monotonic()
            reply = self._cluster.run_json(host, *arguments)
            durations_s.append(time.monotonic() - start)
            states = Counter(device["state"] for device in reply["devices"])
            if states != expected_states:
                self._errors.append(
                    f"{arguments[0]} on node {host.index} has {dict(states)}, not {dict(expected_states)}"
                )
        return durations_s

    def _add_subscriptions(self, host: Host) -> None:
        rules: list[dict[str, Any]] = [{"tag": "crowd"}, {"addressed": True}]
        for rule in rules:
            request_json(self._cluster, host, "subscriptions", {"directory": str(self._get_directory(host))} | rule)

    def _get_directory(self, host: Host) -> Path:
        return self._cluster.directories[host.index]

    def _run_crowd(self, name: str, *options: str) -> tuple[Result, str]:
        """Returns the ratios to the bound and the file ID. With `--to`, the sharer also runs `delivery --wait`."""
        source = generate_source(self._testbed.source_directory / name, self._scale.size_bytes)
        paths = [self._get_directory(host) / name for host in self._fetchers]
        start = time.monotonic()
        file_id = self._cluster.run_json(self._sharer, "share", source.path, "--no-wait", *options)["file_id"]

        def wait_for_outputs() -> Result:
            durations_s = dict.fromkeys(paths, math.inf)
            while math.inf in durations_s.values() and time.monotonic() < start + self._arguments.timeout_s:
                time.sleep(OUTPUT_POLL_INTERVAL_S)
                for path in [path for path in paths if durations_s[path] == math.inf and path.exists()]:
                    durations_s[path] = time.monotonic() - start
            ratios = [duration_s / self._scale.bound_s for duration_s in durations_s.values()]
            return summarize_values("{}_ratio", ratios) | {"last_s": max(durations_s.values())}

        def wait_for_delivery() -> Result:
            self._cluster.run_json(self._sharer, "delivery", file_id, "--wait", "--timeout", self._arguments.timeout_s)
            if not all(path.exists() for path in paths):
                self._errors.append("delivery --wait ended before the last output existed")
            return {"wait_s": time.monotonic() - start}

        waits = [wait_for_outputs, *([wait_for_delivery] if "--to" in options else [])]
        result = {key: value for part in map_concurrently(lambda wait: wait(), waits) for key, value in part.items()}
        if mismatch_count := count_mismatches(source, paths):
            self._errors.append(f"{mismatch_count} outputs of {name} differ from their source")
        # The fetchers announce their holdings with a delay, which must not overlap the next crowd.
        time.sleep(self._arguments.idle_s)
        return result, file_id


def main() -> int:
    arguments = parse_arguments()
    scale = read_scale(arguments)
    sites = build_uniform_sites(scale)
    return run_benchmark(arguments, sites, lambda testbed: Trial(arguments, scale, testbed).measure_fleet())


if __name__ == "__main__":
    sys.exit(main())
