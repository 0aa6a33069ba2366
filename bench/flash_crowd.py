"""Measures one flash crowd on a rate-limited network and prints the result as one JSON line."""

import argparse
import dataclasses
import json
import re
import statistics
import sys
from concurrent.futures import Future
from contextlib import nullcontext
from functools import partial
from pathlib import Path
from random import Random

from bench.bounds import compute_transfer_s
from bench.cluster import Cluster
from bench.concurrency import map_concurrently
from bench.dataset import Source, evict_from_page_cache, generate_source
from bench.disks import mount_disks, throttle_disk
from bench.groups import SeedCommand
from bench.link_trace import Sample, record_trace, summarize_copies, summarize_uplinks, summarize_wire_bytes
from bench.network import Host, run_in_namespace
from bench.probes import Probes
from bench.report import Result, format_json
from bench.scenarios import SCENARIOS, SEEDED_FILE_COUNT, CrowdPlan, Scale, add_scale_options, read_scale
from bench.testbed import Testbed, create_parser, run_benchmark
from bench.workload import Share, Workload

# Room for the daemon's database and free space reserve on a throttled disk. The images are sparse.
DISK_HEADROOM_BYTES = 4 << 30
# Fractions of the bound at which `--probes` shares an unrelated file.
PROBE_TIMES = (0.25, 0.5, 0.75)
# The `seed` commands are meant to load the index, not the links.
SEEDED_FILE_BYTES = 10_000


def parse_arguments() -> argparse.Namespace:
    parser = create_parser(__doc__)
    add_scale_options(parser)
    parser.add_argument("--scenario", choices=SCENARIOS, default="uniform")
    parser.add_argument("--disk-mb-s", type=float, help="give each node a disk with this rate in each direction")
    parser.add_argument("--subscribe", action="store_true", help="fetch through subscriptions instead of commands")
    parser.add_argument("--probes", action="store_true", help="time new entries and small fetches during the crowd")
    parser.add_argument("--completions", type=Path, metavar="PATH", help="write one JSON line per fetcher")
    parser.add_argument("--trace", action="store_true", help="summarize uplink utilization and bytes per node")
    parser.add_argument("--trace-file", type=Path, metavar="PATH", help="write one JSON line per sample")
    parser.add_argument("--trace-interval-s", type=float, default=0.25)
    return parser.parse_args()


def read_imported_bytes(host: Host) -> int:
    """Returns the bytes that `host` has received on its open connections to other sites."""
    sockets = run_in_namespace(host.namespace, ["ss", "-Htin", "not", "dst", f"{host.address}/16"])
    return sum(map(int, re.findall(r"bytes_received:(\d+)", sockets)))


def select_hosts_to_kill(imported_bytes: dict[Host, int], kill_count: int, rng: Random) -> list[Host]:
    """Up to half of the result are importers: the busiest of each site. The others are random."""
    busiest_by_site: dict[int, Host] = {}
    for host in sorted(imported_bytes, key=lambda host: -imported_bytes[host]):
        busiest_by_site.setdefault(host.site_index, host)
    importers = list(busiest_by_site.values())[: (kill_count + 1) // 2]
    others = [host for host in imported_bytes if host not in importers]
    return importers + rng.sample(others, kill_count - len(importers))


class Crowd:
    """One run of a plan."""

    def __init__(self, arguments: argparse.Namespace, scale: Scale, plan: CrowdPlan, testbed: Testbed) -> None:
        self.arguments, self.scale, self.plan, self.testbed = arguments, scale, plan, testbed
        self.rng = Random(arguments.seed)
        self.hosts = testbed.network.hosts
        self.sharer, self.fetchers = self.hosts[plan.sharer], [self.hosts[index] for index in plan.fetchers]
        self.others = [host for host in self.hosts if host != self.sharer and host.index not in plan.fetchers]
        self.bounds_s = plan.compute_bounds(scale.size_bytes)
        self.bound_s = statistics.median_low(self.bounds_s.values())
        self._seeded_file_ids: list[str] = []

    def measure_crowd(self) -> Result:
        arguments = self.arguments
        with self.testbed.network.raise_rate_limits() if arguments.scenario == "heterogeneous" else nullcontext():
            source = self._prepare_nodes()
        probes = self._create_probes() if arguments.probes else None
        interval_s = arguments.trace_interval_s if arguments.trace or arguments.trace_file else None
        with record_trace(self.testbed.network, interval_s) as samples, Workload(self.testbed) as workload:
            share = self._schedule_plan(workload, source)
            if probes:
                probes.schedule_probes(workload)
            outcome = workload.run_to_completion(arguments.timeout_s)

        result: Result = {"scenario": arguments.scenario, "scale": arguments.scale}
        if arguments.subscribe:
            result["uses_subscriptions"] = True
        if arguments.trace:
            result["trace"] = self._summarize_trace(workload, share, samples)
        if arguments.trace_file:
            lines = (json.dumps({"time_s": time_s, **traffic._asdict()}) + "\n" for time_s, traffic in samples)
            arguments.trace_file.write_text("".join(lines))
        if arguments.completions:
            self._write_completions(workload, share, arguments.completions)
        if probes:
            result |= probes.summarize_probes(workload)
        if workload.killed_hosts:
            result["killed_count"] = len(workload.killed_hosts)
        if isinstance(self.testbed.swarm, Cluster):
            result["saved_s"] = share.saved_after_s
            if upload_s := compute_transfer_s(source.size_bytes, self.sharer.link.up_mbit_s):
                result["saved_ratio"] = share.saved_after_s / upload_s
        if self.plan.kills_sharer:
            result["fetching_at_kill_count"] = sum(
                fetch.arrival_s < share.saved_after_s < fetch.completion_s for fetch in share.fetches
            )
        result |= self._summarize_fetches(workload, share) | summarize_copies(samples, self.sharer, source.size_bytes)
        return result | outcome | workload.verify_outputs()

    def _prepare_nodes(self) -> Source:
        testbed, plan, directories = self.testbed, self.plan, self.testbed.swarm.directories
        if plan.disk_mbit_s:
            disk_bytes = 3 * self.scale.size_bytes + DISK_HEADROOM_BYTES
            testbed.cleanup.enter_context(mount_disks([testbed.source_directory, *directories], disk_bytes))
        source = generate_source(testbed.source_directory / "cut.mov", self.scale.size_bytes)
        deferred = {self.hosts[index] for index in plan.arrivals_s}
        testbed.time_setup(lambda: testbed.swarm.prepare(self.sharer, self.fetchers, source.path, deferred))
        if self.arguments.subscribe:
            self._add_subscriptions(source)
        if plan.seed_commands and isinstance(testbed.swarm, Cluster):
            self._seeded_file_ids = map_concurrently(self._share_seeded_file, range(SEEDED_FILE_COUNT))
        evict_from_page_cache(source)
        if plan.disk_mbit_s:
            throttle_disk(testbed.source_directory, plan.source_mbit_s)
            map_concurrently(lambda directory: throttle_disk(directory, plan.disk_mbit_s), directories)
        return source

    def _share_seeded_file(self, index: int) -> str:
        source = generate_source(self.testbed.source_directory / f"clip{index}.mov", SEEDED_FILE_BYTES)
        candidates = self.plan.groups["standard"] or [self.plan.sharer]
        host = self.hosts[candidates[index * len(candidates) // SEEDED_FILE_COUNT]]
        return str(self.testbed.get_cluster().run_json(host, "share", source.path)["file_id"])

    def _schedule_seed_commands(self, workload: Workload) -> None:
        def run_command(command: SeedCommand, previous: Future[None] | None) -> None:
            if previous:
                previous.result()
            host, file_id = self.hosts[command.host_index], self._seeded_file_ids[command.file_index]
            self.testbed.get_cluster().run_json(host, command.verb, file_id)

        latest: dict[tuple[int, int], Future[None]] = {}
        for command in self.plan.seed_commands:
            key = command.host_index, command.file_index
            latest[key] = workload.schedule_action(command.start_s, partial(run_command, command, latest.get(key)))

    def _add_subscriptions(self, source: Source) -> None:
        """Omits the fetchers that arrive late, since a subscription would start them at once."""
        cluster, late = self.testbed.get_cluster(), {*self.plan.arrivals_s, *self.plan.groups.get("after_kill", [])}
        map_concurrently(
            lambda host: cluster.add_subscription(host, self.testbed.get_output_path(host, source.path)),
            [host for host in self.fetchers if host.index not in late],
        )

    def _create_probes(self) -> Probes:
        excluded = {self.plan.sharer, *self.plan.unranked, *(sleep.host_index for sleep in self.plan.sleeps)}
        candidates = [host for host in self.fetchers if host.index not in excluded]
        if self.plan.kill_count:
            candidates = self.others
        times_s = [fraction * self.scale.bound_s for fraction in PROBE_TIMES]
        return Probes(self.testbed, self.scale, candidates, self.plan.sleeps, times_s, self.rng)

    def _schedule_plan(self, workload: Workload, source: Source) -> Share:
        def kill_fetchers() -> None:
            imported_bytes = dict(zip(self.fetchers, map_concurrently(read_imported_bytes, self.fetchers), strict=True))
            map_concurrently(workload.kill_host, select_hosts_to_kill(imported_bytes, self.plan.kill_count, self.rng))

        def kill_sharer() -> None:
            workload.wait_until_saved(share)
            workload.kill_host(self.sharer)

        share = workload.schedule_share(self.sharer, source, 0)
        sharer_killed = workload.schedule_action(0, kill_sharer) if self.plan.kills_sharer else None
        if isinstance(self.testbed.swarm, Cluster) and not sharer_killed:
            workload.schedule_action(0, partial(workload.wait_until_saved, share))
            self._schedule_seed_commands(workload)
        for host in self.fetchers:
            prerequisite = sharer_killed if host.index in self.plan.groups.get("after_kill", []) else None
            workload.schedule_fetch(host, share, self.plan.arrivals_s.get(host.index, 0), prerequisite)
        for sleep in self.plan.sleeps:
            workload.schedule_sleep(sleep)
        if self.plan.kill_count:
            workload.schedule_action(self.plan.kill_at_s, kill_fetchers)
        return share

    def _summarize_fetches(self, workload: Workload, share: Share) -> Result:
        survivors = [fetch for fetch in share.fetches if fetch.host not in workload.killed_hosts]
        durations_s = {fetch.host.index: workload.get_duration_s(fetch) for fetch in survivors}
        return self.plan.summarize_durations(durations_s, self.bounds_s)

    def _summarize_trace(self, workload: Workload, share: Share, samples: list[Sample]) -> Result:
        excluded = {*self.plan.unranked, *(host.index for host in workload.killed_hosts)}
        fetches = [fetch for fetch in share.fetches if fetch.host.index not in excluded]
        fetchers = [fetch.host for fetch in fetches]
        end_s = min(samples[-1].time_s, max(fetch.completion_s for fetch in fetches))
        wire_bytes = summarize_wire_bytes(samples, {"fetcher": fetchers, "other": self.others}, self.scale.size_bytes)
        return summarize_uplinks(samples, self.sharer, fetchers, self.bound_s, end_s) | wire_bytes

    def _write_completions(self, workload: Workload, share: Share, path: Path) -> None:
        with open(path, "w") as file:
            for fetch in share.fetches:
                record = {
                    "node": fetch.host.index,
                    "site": fetch.host.site_index,
                    "up_mbit_s": fetch.host.link.up_mbit_s,
                    "down_mbit_s": fetch.host.link.down_mbit_s,
                    "is_killed": fetch.host in workload.killed_hosts,
                    "arrival_s": fetch.arrival_s,
                    "completion_s": fetch.completion_s,
                    "duration_s": workload.get_duration_s(fetch),
                    "bound_s": self.bounds_s[fetch.host],
                }
                print(format_json(record), file=file)


def main() -> int:
    arguments = parse_arguments()
    scale = read_scale(arguments)
    plan = SCENARIOS[arguments.scenario](scale, Random(arguments.seed))
    if arguments.disk_mb_s:
        plan = dataclasses.replace(plan, disk_mbit_s=8 * arguments.disk_mb_s, source_mbit_s=8 * arguments.disk_mb_s)
    return run_benchmark(arguments, plan.sites, lambda testbed: Crowd(arguments, scale, plan, testbed).measure_crowd())


if __name__ == "__main__":
    sys.exit(main())
