"""Measures a watch over many items, a new clip in a tree, or a subscription on a stalled link. Prints one JSON line."""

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
from bench.usage import read_cpu_s, read_io_counter, read_process_usage

NEW_ITEM_COUNT = 20
MANUAL_FETCH_COUNT = 10
CLIPS_PER_DIRECTORY = 100
CLIP_BYTES = 100_000
NEW_CLIP_BYTES = 10_000_000
IDLE_DURATION_S = 10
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


def measure_tree(arguments: argparse.Namespace, testbed: Testbed) -> Result:
    cluster = StorageGroup(testbed, arguments, []).cluster
    testbed.start_group()
    sharer, subscriber = cluster.hosts[1:3]
    cluster.run_json(subscriber, "drain")
    pid, show = cluster.processes[sharer.index].pid, testbed.source_directory / "show"
    (output_directory := cluster.directories[subscriber.index] / "outputs").mkdir()
    for index in range(arguments.count):
        (directory := show / f"day{index // CLIPS_PER_DIRECTORY}").mkdir(parents=True, exist_ok=True)
        (directory / f"clip{index}.bin").write_bytes(os.urandom(CLIP_BYTES))

    def list_outputs(pattern: str) -> list[Path]:
        return list(output_directory.glob(f"show*/day*/{pattern}"))

    def sum_output_bytes() -> int:
        return sum(path.stat().st_size for path in list_outputs("*.bin"))

    options = ([], []) if arguments.one_share else (["--preserve-paths"], ["--recursive"])
    cluster.run_json(subscriber, "subscribe", output_directory, *options[0])
    cluster.run_json(sharer, "watch", show.parent, "--quiet-period", "1s", "--include-existing", *options[1])
    first_s = wait_until(lambda: len(list_outputs("*.bin")) == arguments.count, arguments.timeout_s, "the tree", 1)
    time.sleep(SETTLING_DELAY_S)
    start_cpu_s = read_cpu_s(pid)
    time.sleep(IDLE_DURATION_S)
    idle_cpu_s, traffic = read_cpu_s(pid) - start_cpu_s, testbed.network.read_traffic()
    read_bytes, output_bytes = read_io_counter(pid, "rchar"), sum_output_bytes()
    (show / "day0" / "new.bin").write_bytes(os.urandom(NEW_CLIP_BYTES))
    delay_s = wait_until(lambda: bool(list_outputs("new.bin")), arguments.timeout_s, "the new clip", 0.05)
    time.sleep(SETTLING_DELAY_S)
    received_bytes = testbed.network.read_traffic().hosts[subscriber.index].down - traffic.hosts[subscriber.index].down
    if any(path.read_bytes() != (show / path.parent.name / path.name).read_bytes() for path in list_outputs("*.bin")):
        raise RuntimeError("an output differs from its source")
    return {
        "first_delivery_s": first_s,
        "idle_core_share": idle_cpu_s / IDLE_DURATION_S,
        "clip_delay_s": delay_s,
        "sharer_read_mb": (read_io_counter(pid, "rchar") - read_bytes) / 1e6,
        "subscriber_received_mb": received_bytes / 1e6,
        "subscriber_output_mb": (sum_output_bytes() - output_bytes) / 1e6,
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
    measurements = {"watch": measure_watch, "tree": measure_tree, "subscription": measure_subscription}
    parser = create_catalog_parser(__doc__)
    parser.add_argument("rule", choices=measurements)
    parser.add_argument("--count", type=parse_count, default=50_000, help="of items or files")
    parser.add_argument("--one-share", action="store_true", help="shares the tree as one directory")
    arguments = parser.parse_args()
    sites = [Site(UNLIMITED_LINK, [UNLIMITED_LINK] * 5)]
    return run_benchmark(arguments, sites, partial(measurements[arguments.rule], arguments))


if __name__ == "__main__":
    sys.exit(main())
