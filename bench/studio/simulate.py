"""Runs named cases and generated studios in the crowd simulator, and prints one line for each seed."""

import argparse
import dataclasses
import fnmatch
import json
import math
import os
import subprocess
import sys
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from random import Random

from bench.bounds import compute_bounds
from bench.report import Result, format_json, has_failure
from bench.studio.description import Studio
from bench.studio.routes import Hop, Routes
from bench.studio.score import ShareOutcome, format_score, format_summary, list_fetches, score_outcomes
from bench.studio.selection import STUDIO_NAMES, add_studio_options, build_studio
from bench.studio.viewers import add_viewer_options, format_viewings, score_viewings, select_viewers

TIMEOUT_RATIO = 15
# A machine with 10 Gbit/s seals at twice its link's rate.
SEAL_MS_PER_MB = 0.4
# Fractions of the cut's size. They give 2.4 and 12 GB for 60 GB.
DIRTY_FRACTION = 0.04
PAGE_CACHE_FRACTION = 0.2
# Huge pages save a quarter of the time of a large studio, whose events visit gigabytes in random order.
# Deep thread caches serve its packets.
MALLOC_OPTIONS = {"GLIBC_TUNABLES": "glibc.malloc.hugetlb=1:glibc.malloc.tcache_count=4096"}


def add_simulator_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("simulator", help="path of reelswarm-crowd-sim")
    parser.add_argument("--seeds", type=int, nargs="+", default=[1])
    parser.add_argument("--environment", type=json.loads, default={}, help="JSON with fields of `Environment`")
    parser.add_argument("--threads", action="store_true", help="simulate each site on its own thread")


def match_names(parser: argparse.ArgumentParser, patterns: list[str], names: list[str]) -> list[str]:
    for pattern in patterns:
        if not fnmatch.filter(names, pattern):
            parser.error(f"no scenario matches {pattern!r}")
    return [name for pattern in patterns for name in fnmatch.filter(names, pattern)]


def create_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=__doc__)
    add_simulator_options(parser)
    parser.add_argument("studios", nargs="+", help=f"names or glob patterns of: {', '.join(STUDIO_NAMES)}")
    add_studio_options(parser)
    add_viewer_options(parser)
    parser.add_argument("--real-scale", action="store_true", help="use the rates and sizes of `bench.studio.run`")
    parser.add_argument("--jobs", type=int, default=4, help="simulator processes at a time")
    parser.add_argument("--json", action="store_true", help="print JSON lines")
    parser.add_argument("--summary", action="store_true", help="end with one line for each class, over all runs")
    parser.add_argument("--details", type=Path, metavar="DIR", help="write each plan, report and list of fetches")
    return parser


def build_plan(studio: Studio, seed: int, timeout_s: float) -> Result:
    """Returns the simulator's input, without its environment."""
    fields = dataclasses.asdict(studio)
    names = ("sites", "site_pairs", "site_labels", "rate_limits", "firewalled_nodes", "shares", "sleeps", "kills")
    return {name: fields[name] for name in (*names, "partitions", "remembered_zones")} | {
        "seed": seed,
        "timeout_s": timeout_s,
        "unawaited_nodes": [
            node for node in range(studio.node_count) if studio.get_class(node) in studio.unawaited_classes
        ],
        "disks": {
            node: dict.fromkeys(("read_mbit_s", "write_mbit_s"), mib_s * 8 * 2**20 / 1e6)
            for node, mib_s in studio.disks_mib_s.items()
        },
    }


def run_plan(
    arguments: argparse.Namespace, plan: Result, environment: dict[str, float], report_path: Path | None = None
) -> Result:
    """While the simulator runs, `report_path` has its report so far."""
    plan |= {"uses_threads": arguments.threads, "environment": environment | arguments.environment}
    command = [arguments.simulator, *([report_path] if report_path else [])]
    return dict(
        json.loads(subprocess.check_output(command, input=json.dumps(plan), text=True, env=os.environ | MALLOC_OPTIONS))
    )


def read_outcome(routes: Routes, report: Result) -> ShareOutcome:
    copies: dict[Hop, float] = defaultdict(float)
    for sender, receiver, count in report["piece_counts"]:
        for hop in routes.list_hops(sender, receiver):
            copies[hop] += count / report["piece_count"]
    completions_s = {int(node): fetch["completion_s"] or math.inf for node, fetch in report["fetches"].items()}
    return ShareOutcome(completions_s, report["saved_s"] or math.inf, copies)


def simulate_studio(arguments: argparse.Namespace, name: str, seed: int) -> Result:
    studio, start_s = build_studio(arguments, name, seed, is_simulated=not arguments.real_scale), time.monotonic()
    viewings = select_viewers(studio, arguments, Random(f"{seed} viewers"))
    timeout_s = max(
        share.arrivals_s[node] + TIMEOUT_RATIO * bound_s
        for share, bounds_s in zip(studio.shares, compute_bounds(studio), strict=True)
        for node, bound_s in bounds_s.items()
        if studio.is_awaited(node)
    )
    size_mb, plan = studio.shares[0].size_bytes / 1e6, build_plan(studio, seed, timeout_s)
    plan["shares"][0]["viewings"] = viewings
    memory = {"max_dirty_mb": DIRTY_FRACTION * size_mb, "page_cache_mb": PAGE_CACHE_FRACTION * size_mb}
    report_path = None
    if arguments.details:
        arguments.details.mkdir(parents=True, exist_ok=True)
        report_path = arguments.details / f"{name}-{seed}-report.json"
    report = run_plan(arguments, plan, {"seal_ms_per_mb": SEAL_MS_PER_MB} | memory, report_path)
    routes = Routes(studio)
    outcomes = [read_outcome(routes, share) for share in report["shares"]]
    if arguments.details:
        for kind, value in {"plan": plan, "report": report, "fetches": list_fetches(studio, outcomes)}.items():
            (arguments.details / f"{name}-{seed}-{kind}.json").write_text(json.dumps(value))
    result = {"studio": name, "seed": seed, "run_s": time.monotonic() - start_s} | score_outcomes(studio, outcomes)
    return result | ({"viewers": score_viewings([*report["shares"][0]["viewings"].values()])} if viewings else {})


def main() -> int:
    parser = create_parser()
    arguments = parser.parse_args()
    runs = [(name, seed) for name in match_names(parser, arguments.studios, STUDIO_NAMES) for seed in arguments.seeds]
    results = []
    with ThreadPoolExecutor(arguments.jobs) as pool:
        for result in pool.map(lambda run: simulate_studio(arguments, *run), runs):
            line = f"{result['studio']} {result['seed']} [{result['run_s']:.0f}s] {format_score(result)}"
            line += f" | {format_viewings(result['viewers'])}" if "viewers" in result else ""
            print(format_json(result) if arguments.json else line, flush=True)
            results.append(result)
    if arguments.summary:
        print(format_summary(results))
    return int(any(map(has_failure, results)))


if __name__ == "__main__":
    sys.exit(main())
