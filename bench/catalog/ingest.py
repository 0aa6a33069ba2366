"""Measures the time to `saved` when idle and at the peak, and how often a byte crosses a link. Prints one JSON line.

The defaults are a studio with all rates divided by 100: six sites, 140 Mbit/s of shares and site links of 10 Mbit/s.
"""

import argparse
import sys
import time
from functools import partial

from bench.catalog.group import Share, StorageGroup, create_catalog_parser, sum_sent_bytes
from bench.concurrency import map_concurrently
from bench.network import Link, Site
from bench.report import Result, summarize_values
from bench.testbed import Testbed, run_benchmark

SITE_COUNT = 6
WORKSTATIONS_PER_SITE = 2
FILE_BYTES = 10_000_000


def measure_ingest(arguments: argparse.Namespace, testbed: Testbed) -> Result:
    site_size = WORKSTATIONS_PER_SITE + 1
    storage = testbed.network.hosts[WORKSTATIONS_PER_SITE : site_size * arguments.storage_site_count : site_size]
    group = StorageGroup(testbed, arguments, storage)
    with testbed.network.raise_rate_limits():
        testbed.start_group()
    bound_s, interval_s = (FILE_BYTES * 8e-6 / rate for rate in (arguments.node_mbit_s, arguments.peak_mbit_s))
    before = testbed.network.read_traffic()
    idle_share = group.save_file(group.workstations[0], "idle", FILE_BYTES)
    share_count, start = int(arguments.peak_s / interval_s), time.monotonic()

    def save_at_offset(index: int) -> Share:
        time.sleep(max(0, start + index * interval_s - time.monotonic()))
        return group.save_file(group.workstations[index * 5 % len(group.workstations)], f"peak{index}", FILE_BYTES)

    shares = map_concurrently(save_at_offset, range(share_count), share_count)
    elapsed_s = time.monotonic() - start
    settled_s = elapsed_s + group.wait_until_settled()
    node_bytes, wan_bytes = sum_sent_bytes(before, testbed.network.read_traffic())
    total_bytes = (share_count + 1) * FILE_BYTES
    return {
        "idle_saved_ratio": idle_share.saved_s / bound_s,
        **summarize_values("peak_saved_{}_ratio", [share.saved_s / bound_s for share in shares]),
        "peak_saved_mbit_s": share_count * FILE_BYTES * 8e-6 / elapsed_s,
        "settled_s": settled_s,
        "node_copies": node_bytes / total_bytes,
        "wan_copies": wan_bytes / total_bytes,
    }


def main() -> int:
    parser = create_catalog_parser(__doc__)
    parser.add_argument("--storage-site-count", type=int, default=SITE_COUNT, choices=range(2, SITE_COUNT + 1))
    parser.add_argument("--wan-mbit-s", type=float, default=10)
    parser.add_argument("--peak-mbit-s", type=float, default=140)
    parser.add_argument("--peak-s", type=float, default=45)
    arguments = parser.parse_args()
    node_link, wan_link = (Link(rate, rate) for rate in (arguments.node_mbit_s, arguments.wan_mbit_s))
    sizes = [WORKSTATIONS_PER_SITE + (index < arguments.storage_site_count) for index in range(SITE_COUNT)]
    sites = [Site(wan_link, [node_link] * size) for size in sizes]
    return run_benchmark(arguments, sites, partial(measure_ingest, arguments))


if __name__ == "__main__":
    sys.exit(main())
