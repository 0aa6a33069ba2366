"""Measures one sharer and one or a few fetchers on a fast or distant link, and prints one JSON line."""

import argparse
import math
import mmap
import signal
import statistics
import sys
from contextlib import suppress
from pathlib import Path

from bench.bounds import compute_transfer_s
from bench.cluster import Cluster
from bench.dataset import Source, count_mismatches, evict_from_page_cache, generate_source, load_source
from bench.link_trace import count_sent_bytes, record_trace
from bench.network import UNLIMITED_LINK, Host, Link, Site
from bench.report import Result
from bench.testbed import Testbed, create_parser, parse_count, run_benchmark
from bench.usage import read_cpu_s
from bench.workload import Workload

LINK_PRESETS: dict[str, dict[str, float]] = {
    "unlimited": {"mbit_s": 0, "size_mb": 2000, "round_trip_ms": 0, "loss_percent": 0},
    "1g": {"mbit_s": 1000, "size_mb": 2000, "round_trip_ms": 0, "loss_percent": 0},
    "10g": {"mbit_s": 10_000, "size_mb": 20_000, "round_trip_ms": 0, "loss_percent": 0},
    "wan": {"mbit_s": 100, "size_mb": 250, "round_trip_ms": 100, "loss_percent": 0.1},
}
# A share is saved once its entry is at two other members.
MIN_SAVED_NODE_COUNT = 3


def parse_arguments() -> argparse.Namespace:
    parser = create_parser(__doc__)
    parser.add_argument("--link", choices=LINK_PRESETS, default="unlimited")
    for name in LINK_PRESETS["unlimited"]:
        parser.add_argument("--" + name.replace("_", "-"), type=float, help="overrides --link")
    content = parser.add_mutually_exclusive_group()
    content.add_argument("--frame-count", type=parse_count, default=0, help="share a directory of this many files")
    content.add_argument("--file", type=Path, help="share this file or directory instead of generated data")
    goal = parser.add_mutually_exclusive_group()
    goal.add_argument("--fetcher-count", type=parse_count, default=1)
    goal.add_argument("--saved", action="store_true", help="time `share` until it is saved, with no fetcher")
    goal.add_argument("--drain", action="store_true", help="time `drain` on the sharer of a saved file")
    parser.add_argument("--prefault", action="store_true", help="touch the memory that the run needs beforehand")
    parser.add_argument("--no-replica", action="store_true", help="give the fetchers no quota for a pinned copy")
    parser.set_defaults(**LINK_PRESETS[parser.parse_args().link])
    return parser.parse_args()


def build_sites(arguments: argparse.Namespace) -> list[Site]:
    """Node 0 is the sharer. With delay or loss it has its own site, whose link is the only limited one."""
    node_count = MIN_SAVED_NODE_COUNT if arguments.saved or arguments.drain else 1 + arguments.fetcher_count
    link = Link(arguments.mbit_s, arguments.mbit_s)
    if not (arguments.round_trip_ms or arguments.loss_percent):
        return [Site(UNLIMITED_LINK, [link] * node_count)]
    return [
        Site(link, [UNLIMITED_LINK], arguments.round_trip_ms / 2, arguments.loss_percent),
        Site(UNLIMITED_LINK, [UNLIMITED_LINK] * (node_count - 1)),
    ]


def count_allocated_bytes(directory: Path) -> int:
    block_count = 0
    for path in directory.rglob("*"):
        # A running daemon renames its temporary files.
        with suppress(FileNotFoundError):
            block_count += path.lstat().st_blocks
    return block_count * 512


def prefault_memory(size_bytes: int) -> None:
    """Touches and frees memory. A virtual machine's first use of a page can cost more than the whole transfer of it."""
    with mmap.mmap(-1, size_bytes, mmap.MAP_PRIVATE) as memory:
        memory.madvise(mmap.MADV_HUGEPAGE)
        for offset in range(0, size_bytes, mmap.PAGESIZE):
            memory[offset] = 1


def remove_quota(cluster: Cluster, host: Host) -> None:
    """Restarts the daemon with a quota that holds no file."""
    cluster.stop_daemon(host, signal.SIGTERM)
    path = cluster.get_data_directory(host) / "config.toml"
    lines = [line for line in path.read_text().splitlines(keepends=True) if not line.startswith("quota")]
    path.write_text("".join(['quota = "1 MB"\n', *lines]))
    cluster.start_daemon(host)
    cluster.wait_until_ready(host, len(cluster.hosts))


def measure_fetches(testbed: Testbed, source: Source, timeout_s: float) -> Result:
    sharer, *fetchers = testbed.network.hosts
    pids = [testbed.swarm.processes[host.index].pid for host in testbed.network.hosts]
    initial_cpu_s = [read_cpu_s(pid) for pid in pids]
    with record_trace(testbed.network, None) as samples, Workload(testbed) as workload:
        share = workload.schedule_share(sharer, source, 0)
        fetches = [workload.schedule_fetch(host, share, 0) for host in fetchers]
        outcome = workload.run_to_completion(timeout_s)
    size_gb = max(1, source.size_bytes) / 1e9
    sharer_cost, *fetcher_costs = ((read_cpu_s(pid) - s) / size_gb for pid, s in zip(pids, initial_cpu_s, strict=True))
    stored_bytes = sum(count_allocated_bytes(testbed.swarm.directories[host.index]) for host in fetchers)
    return {
        "elapsed_s": max(fetch.completion_s for fetch in fetches),
        "sharer_copies": count_sent_bytes(sharer, *samples) / max(1, source.size_bytes),
        "fetcher_stored_mb": stored_bytes / 1e6,
        "sharer_cpu_s_per_gb": sharer_cost,
        "fetcher_cpu_s_per_gb": statistics.median(fetcher_costs),
        **outcome,
        **workload.verify_outputs(),
    }


def measure_replication(testbed: Testbed, source: Source, timeout_s: float, should_drain: bool) -> Result:
    """Times `share` or a subsequent `drain`, and verifies it by fetching the file with the sharer killed."""
    cluster = testbed.get_cluster()
    sharer, fetcher, _ = cluster.hosts
    command = ["share", source.path]
    if should_drain:
        cluster.run_json(sharer, *command)
        command = ["drain"]
    with Workload(testbed) as workload:
        workload.schedule_action(0, lambda: cluster.run_json(sharer, *command))
        workload.wait_for_actions(timeout_s)
        elapsed_s = workload.get_elapsed_s()
        outcome = workload.run_to_completion(timeout_s)
    if outcome["incomplete_count"]:
        return {"elapsed_s": math.inf, **outcome, "verified_count": 0, "mismatch_count": 0}
    cluster.stop_daemon(sharer)
    output_path = testbed.get_output_path(fetcher, source.path)
    cluster.run_json(fetcher, "fetch", source.path.name, "--output", output_path, "--timeout", int(timeout_s))
    mismatch_count = count_mismatches(source, [output_path])
    return {"elapsed_s": elapsed_s, **outcome, "verified_count": 1 - mismatch_count, "mismatch_count": mismatch_count}


def measure_transfer(arguments: argparse.Namespace, testbed: Testbed) -> Result:
    if arguments.file:
        source = load_source(arguments.file.resolve())
    else:
        path = testbed.source_directory / ("frames" if arguments.frame_count else "cut.mov")
        source = generate_source(path, round(arguments.size_mb * 1e6), arguments.frame_count)
    sharer, *fetchers = testbed.network.hosts
    testbed.time_setup(lambda: testbed.swarm.prepare(sharer, fetchers, source.path))
    if arguments.no_replica and isinstance(testbed.swarm, Cluster):
        for host in fetchers:
            remove_quota(testbed.swarm, host)
    evict_from_page_cache(source)
    if arguments.prefault:
        prefault_memory(2 * source.size_bytes * len(testbed.network.hosts))
    if arguments.saved or arguments.drain:
        outcome = measure_replication(testbed, source, arguments.timeout_s, arguments.drain)
    else:
        outcome = measure_fetches(testbed, source, arguments.timeout_s)

    elapsed_s = outcome["elapsed_s"]
    result: Result = {
        "link": arguments.link,
        "goal": "drained" if arguments.drain else "saved" if arguments.saved else "fetched",
        "size_mb": source.size_bytes / 1e6,
        "mb_per_s": source.size_bytes / 1e6 / elapsed_s,
    }
    if bound_s := compute_transfer_s(source.size_bytes, arguments.mbit_s):
        result |= {"bound_s": bound_s, "ratio": elapsed_s / bound_s, "link_utilization": bound_s / elapsed_s}
    return result | outcome


def main() -> int:
    arguments = parse_arguments()
    return run_benchmark(arguments, build_sites(arguments), lambda testbed: measure_transfer(arguments, testbed))


if __name__ == "__main__":
    sys.exit(main())
