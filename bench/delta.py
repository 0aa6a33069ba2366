"""Measures the transfer of a file's next version beside rsync, and prints one JSON line."""

import argparse
import re
import shutil
import subprocess
import sys
from pathlib import Path

from bench.bounds import compute_transfer_s
from bench.concurrency import map_concurrently
from bench.dataset import load_source
from bench.link_trace import count_sent_bytes, record_trace
from bench.network import UNLIMITED_LINK, Link, Site
from bench.report import Result
from bench.testbed import Testbed, create_parser, parse_count, run_benchmark
from bench.workload import Workload


def count_rsync_bytes(base_path: Path, next_path: Path, directory: Path) -> int:
    """Returns the bytes that rsync sends in both directions."""
    output_path = Path(shutil.copy(base_path, directory))
    command = ["rsync", "--ignore-times", "--no-whole-file", "--stats", "--no-h", str(next_path), str(output_path)]
    counts = re.findall(r"Total bytes \w+: (\d+)", subprocess.check_output(command, text=True))
    output_path.unlink()
    return sum(map(int, counts))


def measure_next_version(arguments: argparse.Namespace, testbed: Testbed) -> Result:
    rsync_bytes = count_rsync_bytes(arguments.base, arguments.next, testbed.source_directory)
    cluster, source = testbed.start_group(), load_source(arguments.next.resolve())
    sharer, *fetchers = cluster.hosts
    base_id = cluster.run_json(sharer, "share", arguments.base.resolve())["file_id"]
    map_concurrently(lambda host: testbed.fetch_file(host, base_id, arguments.base), fetchers)
    with record_trace(testbed.network, None) as samples, Workload(testbed) as workload:
        share = workload.schedule_share(sharer, source, 0)
        fetches = [workload.schedule_fetch(host, share, 0) for host in fetchers]
        outcome = workload.run_to_completion(arguments.timeout_s)
    first, last = (sample.traffic.hosts for sample in samples)
    received_bytes = max(last[host.index].down - first[host.index].down for host in fetchers)
    elapsed_s = max(fetch.completion_s for fetch in fetches)
    return {
        "size_mb": source.size_bytes / 1e6,
        "elapsed_s": elapsed_s,
        "ratio": elapsed_s / compute_transfer_s(source.size_bytes, arguments.mbit_s),
        "rsync_copies": rsync_bytes / source.size_bytes,
        "max_received_copies": received_bytes / source.size_bytes,
        "max_sent_copies": max(count_sent_bytes(host, *samples) for host in cluster.hosts) / source.size_bytes,
        **outcome,
        **workload.verify_outputs(),
    }


def main() -> int:
    parser = create_parser(__doc__)
    parser.add_argument("base", type=Path, help="the version that every fetcher has")
    parser.add_argument("next", type=Path)
    parser.add_argument("--fetcher-count", type=parse_count, default=4, help="at least 2")
    parser.add_argument("--mbit-s", type=float, default=1000)
    arguments = parser.parse_args()
    site = Site(UNLIMITED_LINK, [Link(arguments.mbit_s, arguments.mbit_s)] * (1 + arguments.fetcher_count))
    return run_benchmark(arguments, [site], lambda testbed: measure_next_version(arguments, testbed))


if __name__ == "__main__":
    sys.exit(main())
