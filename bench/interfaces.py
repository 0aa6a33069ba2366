"""Times each feature through the command line, the API and the web page, in a small group or on the reference index."""

import argparse
import json
import os
import shutil
import sys
import time
from collections import defaultdict
from functools import partial
from pathlib import Path
from typing import Any

from bench.api import request_bytes, request_json
from bench.cluster import PORT, Cluster
from bench.concurrency import wait_until
from bench.dataset import count_mismatches, generate_source
from bench.network import UNLIMITED_LINK, Host, Site
from bench.reference_index import generate_index
from bench.report import Result, compute_percentiles
from bench.testbed import Testbed, create_parser, parse_count, run_benchmark
from bench.web_page import open_web_page

# Small enough that the figures show the cost of the interface and the index, and not of the transfer.
FILE_BYTES = 1_000_000
POLL_INTERVAL_S = 0.002


def parse_arguments() -> argparse.Namespace:
    parser = create_parser(__doc__)
    parser.add_argument("--index-dir", type=Path, help="uses the reference index here, and generates it if necessary")
    parser.add_argument("--core-count", type=parse_count, default=8, help="shared by the daemons and the clients")
    parser.add_argument("--trial-count", type=parse_count, default=5)
    parser.set_defaults(timeout_s=60, history_factor=1, history_length=5_000_000)
    parser.set_defaults(replacement_count=100, generator_options="")
    return parser.parse_args()


def start_reference_group(arguments: argparse.Namespace, cluster: Cluster) -> Host:
    """Returns the admin."""
    generate_index(arguments, cluster, arguments.index_dir)
    for host, name in zip(cluster.hosts, ["current", "week-old", "admin"], strict=True):
        directory = shutil.copytree(arguments.index_dir / name, cluster.get_data_directory(host))
        (directory / "config.toml").write_text(f'site = "daemons"\nlisten = "{host.address}:{PORT}"\n')
    os.sync()
    for host in cluster.hosts:
        cluster.start_daemon(host)
    for host in cluster.hosts:
        cluster.wait_until_ready(host)

    def has_converged() -> bool:
        return len({request_json(cluster, host, "status")["index_digest"] for host in cluster.hosts}) == 1

    wait_until(has_converged, arguments.timeout_s, "equal index digests")
    return cluster.hosts[-1]


class Trial:
    """Uses each feature once on `admin`, through `interface`. `name` is unique to the trial."""

    def __init__(self, testbed: Testbed, admin: Host, interface: str, name: str, timeout_s: float) -> None:
        self._cluster, self._admin, self._interface, self._name = testbed.get_cluster(), admin, interface, name
        self._timeout_s = timeout_s
        self._peer = next(host for host in self._cluster.hosts if host != admin)
        self._source = generate_source(testbed.source_directory / name, FILE_BYTES)
        self._directory = self._cluster.directories[admin.index] / name
        self._directory.mkdir()
        self.durations_ms: dict[str, float] = {}

    def measure_features(self) -> None:
        remote_name = f"remote-{self._name}.mov"
        self._cluster.run_json(self._peer, "share", self._source.path, "--name", remote_name)
        if self._interface == "page":
            with open_web_page(self._cluster, self._admin, self.durations_ms) as page:
                page.measure_queries(request_json(self._cluster, self._admin, "files?order=newest")["files"])
                page.measure_share(self._source.path)
                page.measure_fetch(remote_name, self._directory)
                page.measure_administration(self._name, self._directory)
            self._verify_output(remote_name)
            return
        self._measure_queries(remote_name)
        self._measure_share()
        self._measure_fetch(remote_name)
        self._measure_subscription()
        self._measure_watch()
        self._time_request("invite", ["invite", self._name], "invite", {"invitee": {"member": {"name": self._name}}})

    def _send_request(self, words: list[str], route: str, body: object = None) -> bytes:
        if self._interface == "api":
            return request_bytes(self._cluster, self._admin, route, body)
        result = self._cluster.run_command(self._admin, *words)
        if result.returncode:
            raise RuntimeError(f"{words} exited {result.returncode}: {result.stdout}")
        return result.stdout.encode()

    def _time_request(self, feature: str, words: list[str], route: str, body: object = None) -> Any:
        start = time.monotonic()
        reply = self._send_request(words, route, body)
        self._record_duration(feature, start)
        return json.loads(reply)

    def _record_duration(self, feature: str, start: float) -> None:
        self.durations_ms[feature] = (time.monotonic() - start) * 1e3

    def _verify_output(self, name: str) -> None:
        if count_mismatches(self._source, [self._directory / name]):
            raise RuntimeError(f"output {name} differs from its source")

    def _measure_queries(self, name: str) -> None:
        if self._time_request("search", ["list", name], f"files?search={name}")["match_count"] != 1:
            raise RuntimeError(f"the search for {name} does not find exactly one file")
        self._time_request("paging", ["list", "--limit", "400"], "files?limit=400")
        self._time_request("delivery", ["delivery", name], f"delivery?file={name}")
        self._time_request("doctor", ["doctor"], "diagnosis")
        for command in ("status", "members", "jobs", "at-risk", "metrics", "audit"):
            self._time_request(command, [command], command)

    def _measure_share(self) -> None:
        path, start = str(self._source.path), time.monotonic()
        status = json.loads(self._send_request(["share", path], "share", {"path": path}))
        if self._interface == "api":
            status = request_json(self._cluster, self._admin, f"share?file={status['file_id']}&should_wait=true")
        self._record_duration("share", start)
        if status["state"] != "saved":
            raise RuntimeError(f"the share is not saved: {status}")
        for command in ("reshare", "retract"):
            self._time_request(command, [command, status["file_id"]], command, {"file": status["file_id"]})

    def _measure_fetch(self, name: str) -> None:
        path = str(self._directory / name)
        self._time_request("fetch", ["fetch", name, "--output", path], "fetch", {"file": name, "path": path})
        self._verify_output(name)

    def _measure_subscription(self) -> None:
        directory, tag = str(self._directory), self._name
        words = ["subscribe", directory, "--tag", tag]
        rule = self._time_request("subscribe", words, "subscriptions", {"directory": directory, "tag": tag})
        start = time.monotonic()
        request_json(self._cluster, self._peer, "share", {"path": str(self._source.path), "tags": [tag]})
        wait_until((self._directory / self._name).exists, self._timeout_s, "the subscribed file", POLL_INTERVAL_S)
        self._record_duration("arrival", start)
        self._verify_output(self._name)
        self._cluster.run_json(self._admin, "unsubscribe", rule["rule_id"])

    def _measure_watch(self) -> None:
        directory = str(self._directory)
        rule = self._time_request("watch", ["watch", directory], "watches", {"directory": directory})
        self._cluster.run_json(self._admin, "unwatch", rule["rule_id"])


def measure_interfaces(arguments: argparse.Namespace, testbed: Testbed) -> Result:
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[: arguments.core_count])
    if arguments.index_dir:
        admin = start_reference_group(arguments, testbed.get_cluster())
    else:
        admin = testbed.start_group().hosts[0]
    samples: dict[str, dict[str, list[float]]] = {name: defaultdict(list) for name in ("cli", "api", "page")}
    for trial_index in range(arguments.trial_count):
        for interface, features in samples.items():
            trial = Trial(testbed, admin, interface, f"{interface}-{trial_index}", arguments.timeout_s)
            trial.measure_features()
            for feature, duration_ms in trial.durations_ms.items():
                features[feature].append(round(duration_ms))
    return {
        f"{interface}_ms": {feature: compute_percentiles(values, (0, 50, 100)) for feature, values in features.items()}
        for interface, features in samples.items()
    }


def main() -> int:
    arguments = parse_arguments()
    site = Site(UNLIMITED_LINK, [UNLIMITED_LINK] * 3)
    return run_benchmark(arguments, [site], partial(measure_interfaces, arguments))


if __name__ == "__main__":
    sys.exit(main())
