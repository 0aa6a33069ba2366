"""Measures the time to `saved` where most devices would be poor replicas. Prints one JSON line.

Two sites have eight workstations each. In each site, three are idle and fast, and share files one after another. The
others are members of a crowd, have a rate limit, or have a slow link of which the daemon knows nothing.
"""

import argparse
import os
import sys
from functools import partial

from bench.catalog.group import StorageGroup, create_catalog_parser
from bench.network import UNLIMITED_LINK, Link, Site
from bench.report import Result, summarize_values
from bench.testbed import Testbed, parse_count, run_benchmark

SITE_SIZE = 8
# In the first site, the last of these shares the file of the crowd.
FAST_COUNT = 3
SLOW_RATE_DIVISOR = 10


def measure_saves(arguments: argparse.Namespace, testbed: Testbed) -> Result:
    group = StorageGroup(testbed, arguments, [])
    cluster, size_bytes = group.cluster, arguments.size_mb * 10**6
    slow_hosts = [host for host in cluster.hosts if host.index % SITE_SIZE >= FAST_COUNT]
    slow_mbit_s = arguments.node_mbit_s / SLOW_RATE_DIVISOR
    for host in slow_hosts:
        if arguments.cause == "rate-limit":
            cluster.config_lines[host.index] += [f'{key}_rate_limit = "{slow_mbit_s} Mbit/s"' for key in ("lan", "wan")]
        elif arguments.cause == "slow-link":
            testbed.network.limit_host_link(host, Link(slow_mbit_s, slow_mbit_s))
    testbed.start_group()
    if arguments.cause == "crowd":
        path = testbed.source_directory / "cut"
        path.write_bytes(os.urandom(2 * arguments.share_count * size_bytes))
        file_id = cluster.share_file(cluster.hosts[FAST_COUNT - 1], path)
        for host in slow_hosts:
            cluster.queue_fetch(host, file_id, testbed.get_output_path(host, path))
    sharers = [cluster.hosts[index % 2 * SITE_SIZE + index // 2 % 2] for index in range(arguments.share_count)]
    shares = [group.save_file(host, f"file{index}", size_bytes) for index, host in enumerate(sharers)]
    bound_s = size_bytes * 8e-6 / arguments.node_mbit_s
    ratios = [round(share.saved_s / bound_s, 2) for share in shares]
    return {"cause": arguments.cause, "saved_ratios": ratios, **summarize_values("saved_{}_ratio", ratios)}


def main() -> int:
    parser = create_catalog_parser(__doc__)
    parser.add_argument("cause", choices=["crowd", "rate-limit", "slow-link", "none"])
    parser.add_argument("--size-mb", type=parse_count, default=64)
    parser.add_argument("--share-count", type=parse_count, default=4)
    arguments = parser.parse_args()
    sites = [Site(UNLIMITED_LINK, [Link(arguments.node_mbit_s, arguments.node_mbit_s)] * SITE_SIZE)] * 2
    return run_benchmark(arguments, sites, partial(measure_saves, arguments))


if __name__ == "__main__":
    sys.exit(main())
