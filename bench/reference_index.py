"""Measures restart, queries, rejoin, memory and disk of daemons on the reference index."""

import argparse
import json
import os
import shlex
import shutil
import signal
import subprocess
import sys
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

from bench.api import read_index_digest, request_bytes, request_json
from bench.cluster import PORT, Cluster
from bench.concurrency import wait_until
from bench.network import UNLIMITED_LINK, Host, Link, Site
from bench.report import Result, compute_percentiles, format_json
from bench.testbed import Testbed, create_parser, parse_count, run_benchmark
from bench.usage import ProcessUsage, read_process_usage

POLL_INTERVAL_S = 0.01
# Blocks until the catch-up ends. Polling `status` instead would slow the catch-up.
CATCH_UP_ROUTE = "files?max_size_bytes=0"
# Files among which the one with the most seeders is queried.
SAMPLED_FILE_COUNT = 1000


def parse_arguments() -> argparse.Namespace:
    parser = create_parser(__doc__)
    parser.add_argument("--index-dir", type=Path, help="keeps the generated index, or reuses it if it exists")
    parser.add_argument("--history-factor", type=parse_count, default=1, help="multiplies entries and removals")
    parser.add_argument("--generator-options", default="", help="further options of `reelswarm-sim reference`")
    parser.add_argument("--history-length", type=parse_count, default=5_000_000)
    parser.add_argument("--replacement-count", type=int, default=100)
    parser.add_argument("--link-mbit-s", type=float, default=100)
    parser.add_argument("--core-count", type=parse_count, default=2, help="shared by the daemons and this script")
    parser.add_argument("--trial-count", type=parse_count, default=3)
    parser.set_defaults(timeout_s=60)
    return parser.parse_args()


def generate_index(arguments: argparse.Namespace, cluster: Cluster, directory: Path) -> Result:
    report_path = directory / "report.json"
    if not report_path.exists():
        server, client, _ = cluster.hosts
        options = {
            "seed": arguments.seed,
            "server-listen": f"{server.address}:{PORT}",
            "client-listen": f"{client.address}:{PORT}",
            "history-length": arguments.history_length * arguments.history_factor,
            "replacement-count": arguments.replacement_count * arguments.history_factor,
        }
        command = [str(cluster.binary.with_name("reelswarm-sim")), "reference", str(directory), "--defer-signing"]
        command += [f"--{name}={value}" for name, value in options.items()]
        report_path.write_bytes(subprocess.check_output(command + shlex.split(arguments.generator_options)))
    return dict(json.loads(report_path.read_text()))


def time_call_ms(function: Callable[[], object]) -> float:
    start = time.monotonic()
    function()
    return (time.monotonic() - start) * 1e3


class Trial:
    """Runs on fresh copies of the data directories. The server must load the generator's index digest."""

    def __init__(self, testbed: Testbed, index_directory: Path, expected_digest: str, timeout_s: float) -> None:
        self._cluster, self._network = testbed.get_cluster(), testbed.network
        self._server, self._client, self._peer = self._cluster.hosts
        self._index_directory, self._expected_digest, self._timeout_s = index_directory, expected_digest, timeout_s

    def measure_all(self) -> Result:
        shutil.rmtree(self._cluster.get_data_directory(self._peer), ignore_errors=True)
        result = self._measure_restart()
        result["invited_join_s"] = self._invite_peer()
        result |= self._measure_catch_up("rejoin", "week-old") | self._measure_catch_up("join", "empty")
        result["server_peak_rss_mb"] = self._read_usage(self._server).peak_rss_mb
        result |= self._measure_queries()
        result["queries_peak_rss_mb"] = self._read_usage(self._server).peak_rss_mb
        self._cluster.stop_daemon(self._peer)
        self._cluster.stop_daemon(self._server)
        result["restart_after_kill_s"] = self._start_daemon(self._server)
        self._wait_for_digest(self._server)
        self._cluster.stop_daemon(self._server)
        return result

    def _measure_restart(self) -> Result:
        self._restore_directory(self._server, "current")
        result = {"restart_s": self._start_daemon(self._server)}
        self._wait_for_digest(self._server)
        usage = self._read_usage(self._server)
        return result | {"restart_cpu_s": usage.cpu_s, "restart_peak_rss_mb": usage.peak_rss_mb}

    def _invite_peer(self) -> float:
        """Times a new device from `invite` to an equal index. It then keeps the server from being isolated."""
        # A started device is not ready until it has reconciled, and would otherwise delay the new one.
        self._restore_directory(self._client, "empty")
        self._start_daemon(self._client)
        self._cluster.wait_until_ready(self._server)
        self._cluster.stop_daemon(self._client)
        cluster, start = self._cluster, time.monotonic()
        token = cluster.run_json(self._server, "invite", "--device")["token"]
        site = request_json(cluster, self._server, "status")["site"]
        peer = cluster.run_json(self._peer, "join", token, "--site", site, "--listen", f"{self._peer.address}:{PORT}")
        self._start_daemon(self._peer)
        request_bytes(cluster, self._peer, CATCH_UP_ROUTE)

        def has_peer_site() -> bool:
            members = request_json(cluster, self._server, "members")["members"]
            devices = (device for member in members for device in member["devices"])
            return any(device["device_id"] == peer["device_id"] and device["site"] == site for device in devices)

        wait_until(has_peer_site, self._timeout_s, "the new device's site listed")
        self._expected_digest = request_json(cluster, self._server, "status")["index_digest"]
        self._wait_for_digest(self._peer)
        return time.monotonic() - start

    def _measure_catch_up(self, label: str, directory_name: str) -> Result:
        cluster, client = self._cluster, self._client
        self._restore_directory(client, directory_name)
        before, start = self._network.read_traffic().hosts[client.index], time.monotonic()
        self._start_daemon(client)
        request_bytes(cluster, client, CATCH_UP_ROUTE)
        self._wait_for_digest(client)
        elapsed_s = time.monotonic() - start
        after, cpu_s = self._network.read_traffic().hosts[client.index], self._read_usage(client).cpu_s
        time.sleep(2)  # Includes the delayed database write in the peak RSS.
        peak_rss_mb = self._read_usage(client).peak_rss_mb
        # Read before the shutdown, which truncates the database.
        file_stats = cluster.stat_data_files(client)
        cluster.stop_daemon(client, signal.SIGTERM)
        result = {
            "s": elapsed_s,
            "cpu_s": cpu_s,
            "down_mb": (after.down - before.down) / 1e6,
            "up_mb": (after.up - before.up) / 1e6,
            "peak_rss_mb": peak_rss_mb,
            "disk_mb": sum(stat.st_size for stat in file_stats) / 1e6,
            "allocated_mb": sum(stat.st_blocks for stat in file_stats) * 512 / 1e6,
            "restart_s": self._start_daemon(client),
        }
        self._wait_for_digest(client)
        cluster.stop_daemon(client)
        return {f"{label}_{name}": value for name, value in result.items()}

    def _measure_queries(self) -> Result:
        cluster, server = self._cluster, self._server
        self._start_daemon(self._client)
        for host in (server, self._client):
            cluster.wait_until_ready(host)
        listing = request_bytes(cluster, server, "files")
        if listing != request_bytes(cluster, self._client, "files"):
            raise RuntimeError("the two daemons have equal index digests but list different files")
        file = max(
            json.loads(listing)["files"][:SAMPLED_FILE_COUNT],
            key=lambda file: len(request_json(cluster, server, f"seeders?file={file['file_id']}")["seeders"]),
        )
        queries = {
            "status": ("status", "status"),
            "seeders": (f"seeders {file['file_id']}", f"seeders?file={file['file_id']}"),
            "seeders_by_name": (f"seeders {file['name']}", f"seeders?file={file['name']}"),
            "search": ("list project-007", "files?search=project-007"),
            "by_sharer": ("list --sharer editor-1", "files?sharer=editor-1"),
            "held": ("list --held", "files?is_held=true"),
            "page": ("list --offset 100 --limit 100", "files?offset=100&limit=100"),
            "full_list": ("list", "files"),
        }
        result = {}
        for name, (words, route) in queries.items():
            command = cluster.build_command(server, *words.split())
            result[f"{name}_cli_ms"] = time_call_ms(partial(subprocess.check_output, command))
            result[f"{name}_api_ms"] = time_call_ms(partial(request_bytes, cluster, server, route))
        cluster.stop_daemon(self._client)
        return result

    def _restore_directory(self, host: Host, name: str) -> None:
        shutil.rmtree(self._cluster.get_data_directory(host), ignore_errors=True)
        directory = shutil.copytree(self._index_directory / name, self._cluster.get_data_directory(host))
        # The daemon's first fsync would otherwise write the whole copy.
        subprocess.check_call(["sync", *directory.iterdir()])

    def _start_daemon(self, host: Host) -> float:
        """Returns the seconds until the first reply to `status`."""
        start = time.monotonic()
        self._cluster.start_daemon(host)
        read_digest = partial(read_index_digest, self._cluster, host)
        wait_until(read_digest, self._timeout_s, f"node {host.index} serving its API", POLL_INTERVAL_S)
        return time.monotonic() - start

    def _wait_for_digest(self, host: Host) -> None:
        def is_current() -> bool:
            return read_index_digest(self._cluster, host) == self._expected_digest

        wait_until(is_current, self._timeout_s, f"node {host.index} with index digest {self._expected_digest}", 0.2)

    def _read_usage(self, host: Host) -> ProcessUsage:
        return read_process_usage(self._cluster.processes[host.index].pid)


def measure_index(arguments: argparse.Namespace, testbed: Testbed) -> Result:
    directory = arguments.index_dir or testbed.source_directory / "index"
    start = time.monotonic()
    report = generate_index(arguments, testbed.get_cluster(), directory)
    testbed.group_setup_s = time.monotonic() - start
    print(format_json(report), file=sys.stderr)
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[: arguments.core_count])
    create_trial = partial(Trial, testbed, directory, report.pop("index_digest"), arguments.timeout_s)
    results = [create_trial().measure_all() for _ in range(arguments.trial_count)]
    return report | {name: compute_percentiles((row[name] for row in results), (0, 50, 100)) for name in results[0]}


def main() -> int:
    arguments = parse_arguments()
    site = Site(UNLIMITED_LINK, [Link(arguments.link_mbit_s, arguments.link_mbit_s)] * 3)
    return run_benchmark(arguments, [site], partial(measure_index, arguments))


if __name__ == "__main__":
    sys.exit(main())
