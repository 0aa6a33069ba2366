"""Measures the costs of one storage device of three in a large catalog. Prints one JSON line.

`removal_stall_s` is its slowest reply while an admin removes a member that has no files.
"""

import argparse
import statistics
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from bench.api import request_json
from bench.catalog.group import StorageGroup, create_catalog_parser
from bench.cluster import Cluster
from bench.concurrency import map_concurrently, wait_until
from bench.network import UNLIMITED_LINK, Host, Site
from bench.report import Result
from bench.testbed import Testbed, parse_count, run_benchmark
from bench.usage import read_io_counter, read_process_usage

STORAGE_INDEXES = (1, 6, 10)
STALL_WINDOW_S = 4
# The times of verified copies are stored every 10 s.
RECORD_DELAY_S = 12
IDLE_S = 60


def time_call_s(function: Callable[[], object]) -> float:
    start = time.monotonic()
    function()
    return time.monotonic() - start


def measure_removal_stall_s(cluster: Cluster, device: Host, leaver: Host, file_id: str) -> float:
    removal = {"member": request_json(cluster, leaver, "status")["member"], "is_forced": True}
    cluster.stop_daemon(leaver)
    latencies_s, deadline = [], time.monotonic() + STALL_WINDOW_S
    with ThreadPoolExecutor() as executor:
        reply = executor.submit(request_json, cluster, cluster.hosts[0], "remove", removal)
        while time.monotonic() < deadline:
            latencies_s.append(time_call_s(partial(request_json, cluster, device, f"seeders?file={file_id}")))
            time.sleep(0.005)
        reply.result()
    return max(latencies_s)


def measure_device(arguments: argparse.Namespace, testbed: Testbed) -> Result:
    storage = [testbed.network.hosts[index] for index in STORAGE_INDEXES]
    group = StorageGroup(testbed, arguments, storage)
    cluster, device, (*sharers, leaver) = group.cluster, storage[0], group.workstations
    testbed.start_group()
    cluster.run_json(leaver, "drain")
    shares = map_concurrently(
        lambda index: group.save_file(sharers[index % len(sharers)], f"clip{index}", 1000),
        range(arguments.file_count),
        20,
    )
    group.wait_until_settled()
    time.sleep(RECORD_DELAY_S)
    cluster.stop_daemon(device)
    cluster.start_daemon(device)
    restart_s = wait_until(partial(cluster.is_ready, device), arguments.timeout_s, "storage device ready", 0.02)
    pid = cluster.processes[device.index].pid
    result: Result = {
        "pin_count": group.sum_pinned_bytes([device]) // 1000,
        "restart_s": restart_s,
        "status_s": statistics.median(time_call_s(partial(cluster.run_json, device, "status")) for _ in range(9)),
        "peak_rss_mb": read_process_usage(pid).peak_rss_mb,
        "removal_stall_s": measure_removal_stall_s(cluster, device, leaver, shares[0].file_id),
    }
    read_count = read_io_counter(pid, "syscr")
    time.sleep(IDLE_S)
    return result | {"idle_read_count": read_io_counter(pid, "syscr") - read_count}


def main() -> int:
    parser = create_catalog_parser(__doc__)
    parser.add_argument("--file-count", type=parse_count, default=50_000)
    arguments = parser.parse_args()
    sites = [Site(UNLIMITED_LINK, [UNLIMITED_LINK] * size) for size in (5, 4, 5)]
    return run_benchmark(arguments, sites, partial(measure_device, arguments))


if __name__ == "__main__":
    sys.exit(main())
