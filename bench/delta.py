"""Measures the transfer of a file's next version beside rsync, and prints one JSON line."""

import argparse
import re
import shutil
import statistics
import subprocess
import sys
from pathlib import Path

from bench.bounds import compute_transfer_s
from bench.concurrency import map_concurrently
from bench.dataset import evict_files, generate_previous_version, generate_source, list_files, load_source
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
    result: Result = {}
    if arguments.next:
        base_path, source = arguments.base.resolve(), load_source(arguments.next.resolve())
        result["rsync_copies"] = count_rsync_bytes(base_path, source.path, testbed.source_directory) / source.size_bytes
    else:
        source = generate_source(testbed.source_directory / "cut_v2.mov", round(arguments.size_mb * 1e6))
        generate_previous_version(source.path, base_path := source.path.with_name("cut_v1.mov"))
    cluster = testbed.start_group()
    sharer, *fetchers = cluster.hosts
    with testbed.network.raise_rate_limits():
        base_id = cluster.run_json(sharer, "share", base_path)["file_id"]
        map_concurrently(lambda host: testbed.fetch_file(host, base_id, base_path), fetchers)
    evict_files([path for directory in cluster.directories for path in list_files(directory)] + [source.path])
    with record_trace(testbed.network, None) as samples, Workload(testbed) as workload:
        share = workload.schedule_share(sharer, source, 0)
        fetches = [workload.schedule_fetch(host, share, 0) for host in fetchers]
        outcome = workload.run_to_completion(arguments.timeout_s)
    first, last = (sample.traffic.hosts for sample in samples)
    received_bytes = max(last[host.index].down - first[host.index].down for host in fetchers)
    elapsed_s = max(fetch.completion_s for fetch in fetches)
    bound_s = compute_transfer_s(source.size_bytes, arguments.mbit_s)
    return {
        "size_mb": source.size_bytes / 1e6,
        "elapsed_s": elapsed_s,
        "ratio": elapsed_s / bound_s,
        "p50_ratio": statistics.median(fetch.completion_s for fetch in fetches) / bound_s,
        **result,
        "max_received_copies": received_bytes / source.size_bytes,
        "max_sent_copies": max(count_sent_bytes(host, *samples) for host in cluster.hosts) / source.size_bytes,
        **outcome,
        **workload.verify_outputs(),
    }


def main() -> int:
    parser = create_parser(__doc__)
    parser.add_argument("base", type=Path, nargs="?", help="the version that every fetcher has")
    parser.add_argument("next", type=Path, nargs="?")
    parser.add_argument("--size-mb", type=float, default=4000, help="of the generated versions, without base and next")
    parser.add_argument("--fetcher-count", type=parse_count, default=4, help="at least 2")
    parser.add_argument("--mbit-s", type=float, default=1000)
    arguments = parser.parse_args()
    if arguments.base and not arguments.next:
        parser.error("base needs next")
    site = Site(UNLIMITED_LINK, [Link(arguments.mbit_s, arguments.mbit_s)] * (1 + arguments.fetcher_count))
    return run_benchmark(arguments, [site], lambda testbed: measure_next_version(arguments, testbed))


if __name__ == "__main__":
    sys.exit(main())
