"""Measures which links carry the repair, drain, removal or filling of a storage device. Prints one JSON line.

Each site has one storage device. `link_count` is the bytes that had to move, over what one node link carries from the
first transfer to the end. The end of a repair is when no file is at risk, and that of `add` when the new device has 90%
of its share.
"""

import argparse
import shutil
import sys
import time
from collections.abc import Callable
from functools import partial

from bench.api import request_json
from bench.catalog.group import ANNOUNCEMENT_DELAY_S, StorageGroup, create_catalog_parser, sum_sent_bytes
from bench.concurrency import map_concurrently, wait_until
from bench.network import UNLIMITED_LINK, Host, Link, Site
from bench.report import Result
from bench.testbed import Testbed, parse_count, run_benchmark

WORKSTATION_COUNT = 12
FILE_BYTES = 20_000_000
# More than the gossip that a change causes.
MIN_TRANSFER_BYTES = 3_000_000
SAMPLE_INTERVAL_S = 0.5


def start_change(
    change: str, group: StorageGroup, storage: list[Host], new_host: Host
) -> tuple[int, Callable[[], bool]]:
    """Updates `storage`. Returns the bytes that have to move, and a function that tells whether they have."""
    cluster, admin = group.cluster, group.workstations[0]
    if change == "add":
        share_bytes = group.sum_pinned_bytes(storage) // (len(storage) + 1)
        cluster.join_group(new_host)
        cluster.wait_until_ready(new_host)
        storage.append(new_host)
        return share_bytes, lambda: group.sum_pinned_bytes([new_host]) >= 0.9 * share_bytes
    victim = storage.pop()
    victim_bytes = group.sum_pinned_bytes([victim])
    if change == "drain":
        request_json(cluster, victim, "drain", {"is_draining": True})
        return victim_bytes, lambda: not group.sum_pinned_bytes([victim])
    if change == "remove":
        cluster.run_json(admin, "remove", f"member{victim.index}", "--yes")
    else:
        cluster.stop_daemon(victim)
        shutil.rmtree(cluster.get_data_directory(victim))
    wait_until(lambda: request_json(cluster, admin, "at-risk")["files"], 60, "files at risk", 0.2)
    return victim_bytes, lambda: not request_json(cluster, admin, "at-risk")["files"]


def measure_change(arguments: argparse.Namespace, testbed: Testbed) -> Result:
    network = testbed.network
    *hosts, new_host = network.hosts
    storage = hosts[1 :: len(hosts) // arguments.storage_count]
    group = StorageGroup(testbed, arguments, [*storage, new_host])
    cluster, workstations = group.cluster, group.workstations
    with network.raise_rate_limits():
        testbed.time_setup(lambda: cluster.start_group(hosts))
        map_concurrently(
            lambda index: group.save_file(workstations[index % len(workstations)], f"file{index}", FILE_BYTES),
            range(arguments.file_count),
            4,
        )
        group.wait_until_settled()
    time.sleep(ANNOUNCEMENT_DELAY_S)
    for host in [] if arguments.keep_cache else workstations:
        request_json(cluster, host, "gc", {})

    before, start = network.read_traffic(), time.monotonic()
    expected_bytes, is_finished = start_change(arguments.change, group, storage, new_host)
    first_transfer_time = None
    while not (has_ended := is_finished()) and time.monotonic() < start + arguments.timeout_s:
        if first_transfer_time is None and sum_sent_bytes(before, network.read_traffic())[0] > MIN_TRANSFER_BYTES:
            first_transfer_time = time.monotonic()
        time.sleep(SAMPLE_INTERVAL_S)
    end = time.monotonic()
    node_bytes, wan_bytes = sum_sent_bytes(before, network.read_traffic())
    link_bytes = arguments.node_mbit_s * 1e6 / 8 * max(SAMPLE_INTERVAL_S, end - (first_transfer_time or start))
    result: Result = {
        "change": arguments.change,
        "incomplete_count": int(not has_ended),
        "expected_mb": expected_bytes / 1e6,
        "elapsed_s": end - start,
        "link_count": expected_bytes / link_bytes if has_ended else 0,
        "node_copies": node_bytes / expected_bytes,
        "wan_copies": wan_bytes / expected_bytes,
    }
    if arguments.settle:
        with network.raise_rate_limits():
            group.wait_until_settled()
            time.sleep(2 * ANNOUNCEMENT_DELAY_S)
        result["settled_node_copies"] = sum_sent_bytes(before, network.read_traffic())[0] / expected_bytes
    return result | {"pinned_mb": [group.sum_pinned_bytes([host]) // 10**6 for host in storage]}


def main() -> int:
    parser = create_catalog_parser(__doc__)
    parser.add_argument("change", choices=["destroy", "drain", "remove", "add"])
    parser.add_argument("--storage-count", type=int, default=3, choices=[3, 4, 6])
    parser.add_argument("--file-count", type=parse_count, default=96)
    parser.add_argument("--wan-mbit-s", type=float, default=0, help="default: unlimited")
    parser.add_argument("--keep-cache", action="store_true", help="the sharers keep their cached copies")
    parser.add_argument("--settle", action="store_true", help="continue until only storage devices have pins")
    arguments = parser.parse_args()
    node_link = Link(arguments.node_mbit_s, arguments.node_mbit_s)
    wan_link = Link(arguments.wan_mbit_s, arguments.wan_mbit_s) if arguments.wan_mbit_s else UNLIMITED_LINK
    sizes = [1 + WORKSTATION_COUNT // arguments.storage_count] * arguments.storage_count
    sizes[-1] += 1
    sites = [Site(wan_link, [node_link] * size) for size in sizes]
    return run_benchmark(arguments, sites, partial(measure_change, arguments))


if __name__ == "__main__":
    sys.exit(main())
