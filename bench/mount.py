"""Measures reads through `mount` on one link, or with --index-dir the listing of the reference index."""

import argparse
import json
import os
import shutil
import statistics
import subprocess
import sys
import time
from collections.abc import Iterator
from contextlib import contextmanager
from functools import partial
from pathlib import Path
from random import Random
from typing import NamedTuple

from bench.bounds import compute_transfer_s
from bench.cluster import Cluster
from bench.concurrency import wait_until
from bench.dataset import CHUNK_BYTES, Source, count_mismatches, generate_source, list_files
from bench.network import UNLIMITED_LINK, Host, Link, Site
from bench.reference_index import generate_index
from bench.report import Result, summarize_values
from bench.testbed import Testbed, create_parser, parse_count, run_benchmark
from bench.usage import read_cpu_s, read_process_usage

SMALL_FILE_BYTES = 20_000_000
# The first lists the directory of each sharer, which has one entry for each file. The others also enter those entries.
FIND_OPTIONS = {
    "list_s": ["-mindepth", "3", "-maxdepth", "3"],
    "walk_s": ["-type", "f"],
    "second_walk_s": ["-type", "f"],
}


class Mount(NamedTuple):
    path: Path
    pid: int
    start_s: float
    file_count: int


@contextmanager
def start_mount(cluster: Cluster, host: Host, *options: object) -> Iterator[Mount]:
    path, start = cluster.directories[host.index] / "mount", time.monotonic()
    command = [cluster.binary, "--data-dir", cluster.get_data_directory(host), "--json", "mount", path, *options]
    with subprocess.Popen(list(map(str, command)), stdout=subprocess.PIPE) as process:
        try:
            assert process.stdout
            if "error" in (reply := json.loads(process.stdout.readline())):
                raise RuntimeError(f"mount failed: {reply}")
            yield Mount(path, process.pid, time.monotonic() - start, reply["file_count"])
        finally:
            process.terminate()


def time_read_s(root: Path) -> float:
    """Reads each file in the order of their names, and leaves none in the page cache."""
    start, buffer, paths = time.monotonic(), bytearray(CHUNK_BYTES), sorted(list_files(root))
    for path in paths:
        with open(path, "rb", buffering=0) as file:
            while file.readinto(buffer):
                pass
    elapsed_s = time.monotonic() - start
    for path in paths:
        with open(path, "rb", buffering=0) as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    return elapsed_s


def time_byte_s(path: Path, offset: int) -> float:
    """Includes the open."""
    start = time.monotonic()
    with open(path, "rb", buffering=0) as file:
        os.pread(file.fileno(), 1, offset)
    return time.monotonic() - start


def measure_reads(arguments: argparse.Namespace, testbed: Testbed) -> Result:
    cluster, size_bytes = testbed.get_cluster(), round(arguments.size_mb * 1e6)
    sharer, reader = cluster.hosts
    # The reader then holds no replica, and downloads whatever it reads.
    cluster.config_lines[reader.index] = ['quota = "1 kB"']
    testbed.start_group()
    rng, bound_s = Random(arguments.seed), compute_transfer_s(size_bytes, arguments.mbit_s)

    def share_source(name: str, size_bytes: int, frame_count: int = 0) -> tuple[Source, Path]:
        source = generate_source(testbed.source_directory / name, size_bytes, frame_count)
        file_id = cluster.share_file(sharer, source.path)
        path = mount.path / f"everyone/member0/{name} [{file_id[:12]}]/{name}"
        wait_until(path.exists, arguments.timeout_s, f"{name} in the mount")
        return source, path

    def count_received_bytes() -> int:
        return testbed.network.read_traffic().hosts[reader.index].down

    with start_mount(cluster, reader) as mount:
        result: Result = {"mismatch_count": 0}
        paths = [share_source(f"clip{index}.mov", SMALL_FILE_BYTES)[1] for index in range(arguments.trial_count)]
        first_byte_s, seek_s = [time_byte_s(path, 0) for path in paths], []
        for label, frame_count in [("file", 0), ("frames", arguments.frame_count)]:
            source, path = share_source(label, size_bytes, frame_count)
            if not frame_count:
                first_byte_s.append(time_byte_s(path, 0))
                seek_s = [time_byte_s(path, rng.randrange(size_bytes)) for _ in range(arguments.trial_count)]
            pids = [mount.pid, cluster.processes[reader.index].pid]
            initial_cpu_s = list(map(read_cpu_s, pids))
            result[f"{label}_link_fraction"] = bound_s / time_read_s(path)
            costs = [(read_cpu_s(pid) - s) / size_bytes * 1e9 for pid, s in zip(pids, initial_cpu_s, strict=True)]
            result[f"{label}_mount_and_daemon_cpu_s_per_gb"] = costs
            initial_bytes = count_received_bytes()
            result[f"{label}_second_read_mb_s"] = size_bytes / 1e6 / time_read_s(path)
            result[f"{label}_second_read_received_bytes"] = count_received_bytes() - initial_bytes
            result["mismatch_count"] += count_mismatches(source, [path])
        result["mount_peak_rss_mb"] = read_process_usage(mount.pid).peak_rss_mb
    return result | summarize_values("first_byte_{}_s", first_byte_s) | summarize_values("seek_{}_s", seek_s)


def measure_listing(arguments: argparse.Namespace, testbed: Testbed) -> Result:
    """Each trial has a new mount, so the kernel has cached nothing."""
    cluster = testbed.get_cluster()
    host = cluster.hosts[0]
    generate_index(arguments, cluster, arguments.index_dir)
    shutil.copytree(arguments.index_dir / "current", cluster.get_data_directory(host))
    cluster.start_daemon(host)
    wait_until(lambda: not cluster.run_command(host, "status").returncode, arguments.timeout_s, "the daemon's API")
    trials: dict[str, list[float]] = {label: [] for label in ["start_s", *FIND_OPTIONS]}
    mismatch_count = 0
    for _ in range(arguments.trial_count):
        with start_mount(cluster, host, "--offline") as mount:
            trials["start_s"].append(mount.start_s)
            for label, options in FIND_OPTIONS.items():
                start = time.monotonic()
                sizes = subprocess.check_output(["find", mount.path, *options, "-printf", "%s\n"])
                trials[label].append(time.monotonic() - start)
                mismatch_count += len(sizes.split()) != mount.file_count
            peak_rss_mb = read_process_usage(mount.pid).peak_rss_mb
    result: Result = {label: [min(times), statistics.median(times), max(times)] for label, times in trials.items()}
    return result | {"file_count": mount.file_count, "mount_peak_rss_mb": peak_rss_mb, "mismatch_count": mismatch_count}


def main() -> int:
    parser = create_parser(__doc__)
    parser.add_argument("--mbit-s", type=float, default=1000)
    parser.add_argument("--round-trip-ms", type=float, default=0)
    parser.add_argument("--size-mb", type=float, default=1000, help="of the file, and of the frame sequence")
    parser.add_argument("--frame-count", type=parse_count, default=120)
    parser.add_argument("--trial-count", type=parse_count, default=5)
    parser.add_argument("--index-dir", type=Path, help="keeps the generated index, or reuses it if it exists")
    parser.add_argument("--generator-options", default="", help="further options of `reelswarm-sim reference`")
    parser.set_defaults(history_length=5_000_000, history_factor=1, replacement_count=100)
    arguments = parser.parse_args()
    if arguments.index_dir:
        return run_benchmark(
            arguments, [Site(UNLIMITED_LINK, [UNLIMITED_LINK] * 3)], partial(measure_listing, arguments)
        )
    link = Link(arguments.mbit_s, arguments.mbit_s)
    sites = [Site(UNLIMITED_LINK, [link] * 2)]
    if arguments.round_trip_ms:
        sites = [Site(link, [UNLIMITED_LINK], arguments.round_trip_ms / 2), Site(UNLIMITED_LINK, [UNLIMITED_LINK])]
    return run_benchmark(arguments, sites, partial(measure_reads, arguments))


if __name__ == "__main__":
    sys.exit(main())
