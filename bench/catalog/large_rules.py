"""Measures a watch over many items, or a subscription to many files on a stalled link. Prints one JSON line."""

import argparse
import os
import signal
import sys
import time
from functools import partial
from pathlib import Path

from bench.api import request_json
from bench.catalog.group import StorageGroup, create_catalog_parser
from bench.concurrency import map_concurrently, wait_until
from bench.network import UNLIMITED_LINK, Site
from bench.report import Result
from bench.testbed import Testbed, parse_count, run_benchmark
from bench.usage import read_io_counter, read_process_usage

NEW_ITEM_COUNT = 20
MANUAL_FETCH_COUNT = 10
# Lets a new rule finish its first pass.
SETTLING_DELAY_S = 10


def write_items(directory: Path, prefix: str, item_count: int) -> None:
    for index in range(item_count):
        (directory / f"{prefix}{index:06}x.bin").write_bytes(os.urandom(100))


def measure_watch(arguments: argparse.Namespace, testbed: Testbed) -> Result:
    cluster = StorageGroup(testbed, arguments, []).cluster
    testbed.start_group()
    host, directory = cluster.hosts[1], testbed.source_directory
    pid = cluster.processes[host.index].pid

    def wait_for_files(file_count: int) -> float:
        def has_files() -> bool:
            return bool(request_json(cluster, host, "status")["file_count"] >= file_count)

        return wait_until(has_files, arguments.timeout_s, f"{file_count} shares", 0.02)

    write_items(directory, "old", arguments.count)
    cluster.run_json(host, "watch", directory, "--quiet-period", "1s")
    time.sleep(SETTLING_DELAY_S)
    write_items(directory, "first", 1)
    delay_s, written_bytes = wait_for_files(1), read_io_counter(pid, "wchar")
    write_items(directory, "new", NEW_ITEM_COUNT)
    wait_for_files(1 + NEW_ITEM_COUNT)
    return {
        "export_delay_s": delay_s,
        "written_mb_per_share": (read_io_counter(pid, "wchar") - written_bytes) / 1e6 / NEW_ITEM_COUNT,
        "peak_rss_mb": read_process_usage(pid).peak_rss_mb,
    }


def measure_subscription(arguments: argparse.Namespace, testbed: Testbed) -> Result:
    group = StorageGroup(testbed, arguments, [])
    cluster, (host, *sharers) = group.cluster, group.workstations
    testbed.start_group()
    cluster.run_json(host, "drain")
    map_concurrently(
        lambda index: group.save_file(sharers[index % len(sharers)], f"clip{index}", 20_000), range(arguments.count), 18
    )
    with (cluster.get_data_directory(host) / "config.toml").open("a") as file:
        print('lan_rate_limit = "1 kB/s"', file=file)
    cluster.signal_daemon(host, signal.SIGHUP)
    urgent, archive = (testbed.source_directory / name for name in ("urgent", "archive"))
    for directory, options in (urgent, ["urgent*", "--priority", "10"]), (archive, ["clip*", "--include-existing"]):
        directory.mkdir()
        cluster.run_json(host, "subscribe", directory, "--pattern", *options)
    time.sleep(3 * SETTLING_DELAY_S)
    file_id = group.save_file(sharers[0], "urgent.mov", 1000).file_id

    def has_urgent_job() -> bool:
        return any(job["priority"] == 10 for job in request_json(cluster, host, "jobs")["jobs"])

    result: Result = {"urgent_job_s": wait_until(has_urgent_job, arguments.timeout_s, "the urgent job")}
    result["job_count"] = len(request_json(cluster, host, "jobs")["jobs"])
    paths = (testbed.source_directory / f"manual{index}" for index in range(MANUAL_FETCH_COUNT))
    replies = [cluster.run_command(host, "fetch", file_id, "--output", path, "--no-wait") for path in paths]
    return result | {"refused_fetch_count": sum(reply.returncode != 0 for reply in replies)}


def main() -> int:
    measurements = {"watch": measure_watch, "subscription": measure_subscription}
    parser = create_catalog_parser(__doc__)
    parser.add_argument("rule", choices=measurements)
    parser.add_argument("--count", type=parse_count, default=50_000, help="of items or files")
    arguments = parser.parse_args()
    sites = [Site(UNLIMITED_LINK, [UNLIMITED_LINK] * 5)]
    return run_benchmark(arguments, sites, partial(measurements[arguments.rule], arguments))


if __name__ == "__main__":
    sys.exit(main())
