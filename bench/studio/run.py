"""Runs a named case or a generated studio on real daemons, in network namespaces. Prints one JSON line."""

import argparse
import dataclasses
import json
import math
import signal
import sys
import time
from functools import partial
from pathlib import Path
from random import Random

from bench.cluster import PORT, Cluster
from bench.concurrency import map_concurrently
from bench.dataset import Source, evict_from_page_cache, generate_source
from bench.disks import mount_disks, throttle_disk
from bench.flash_crowd import DISK_HEADROOM_BYTES
from bench.network import Traffic
from bench.report import Result
from bench.studio.description import Partition, PlannedShare, Sleep, Studio
from bench.studio.routes import Hop, Routes
from bench.studio.score import ShareOutcome, format_score, list_fetches, score_outcomes
from bench.studio.selection import SECOND_SHARE, STUDIO_NAMES, add_studio_options, build_studio
from bench.testbed import BASELINES, Testbed, create_parser, run_benchmark
from bench.workload import Fetch, Share, Workload

# Lets the gossip of the set-up, or of the first transfer, end.
SETTLE_S = 3
POLL_INTERVAL_S = 0.1


def parse_arguments() -> argparse.Namespace:
    parser = create_parser(__doc__)
    parser.add_argument("studio", choices=STUDIO_NAMES, metavar="STUDIO", help=f"one of: {', '.join(STUDIO_NAMES)}")
    add_studio_options(parser)
    parser.add_argument("--old-binary", type=Path, help="runs on some of the machines")
    parser.add_argument("--old-fraction", type=float, default=0.5, help="of the machines, for --old-binary")
    parser.add_argument("--details", type=Path, metavar="DIR", help="write the list of fetches and each daemon's log")
    parser.set_defaults(seed=1, timeout_s=280)
    return parser.parse_args()


def count_copies(studio: Studio, start: Traffic, end: Traffic, size_bytes: int) -> dict[Hop, float]:
    """The counters include headers, retransmissions and every other transfer."""
    routes, copies = Routes(studio), {}
    counters = {
        "node": (start.hosts, end.hosts),
        "site": (start.sites, end.sites),
        "switch": (start.switches, end.switches),
    }
    for hop in routes.collect_hops():
        if hop.kind in counters:
            before, after = (getattr(links[hop.link_index], hop.direction) for links in counters[hop.kind])
            copies[hop] = (after - before) / size_bytes
    return copies


class StudioRun:
    def __init__(self, arguments: argparse.Namespace, studio: Studio, testbed: Testbed) -> None:
        self.arguments, self.studio, self.testbed, self.hosts = arguments, studio, testbed, testbed.network.hosts
        self.outcomes = [ShareOutcome() for _ in studio.shares]
        self._pending_sleeps = list(studio.sleeps)

    def measure_studio(self) -> Result:
        """The second transfer starts as soon as all others have ended."""
        sources, shares = self._prepare_nodes(), self.studio.shares
        rounds = [
            [index for index, share in enumerate(shares) if (share.name == SECOND_SHARE) == is_second]
            for is_second in (False, True)
        ]
        first, *later = (self._run_round({index: sources[index] for index in indices}) for indices in rounds if indices)
        for result in later:
            for name in ("incomplete_count", "verified_count", "mismatch_count"):
                first[name] += result[name]
            first["host_cpu_utilization"] = max(first["host_cpu_utilization"], result["host_cpu_utilization"])
        score = score_outcomes(self.studio, self.outcomes)
        print(f"{format_score(score)} | cores {first['host_cpu_utilization']:.0%}", file=sys.stderr)
        if self.arguments.details:
            self._write_details(self.arguments.details)
        return {"studio": self.arguments.studio} | score | first

    def _prepare_nodes(self) -> list[Source]:
        studio, testbed, cut = self.studio, self.testbed, self.studio.shares[0]
        disks = {testbed.swarm.directories[node]: mib_s for node, mib_s in studio.disks_mib_s.items()}
        if cut.sharer in studio.disks_mib_s:
            disks[testbed.source_directory] = studio.disks_mib_s[cut.sharer]
        if disks:
            disk_bytes = 2 * sum(share.size_bytes for share in studio.shares) + DISK_HEADROOM_BYTES
            testbed.cleanup.enter_context(mount_disks([*disks], disk_bytes))
        sources = [
            generate_source(testbed.source_directory / f"cut{index}", share.size_bytes, share.frame_count)
            for index, share in enumerate(studio.shares)
        ]
        if isinstance(testbed.swarm, Cluster):
            self._configure_daemons(testbed.swarm)
        fetchers = [self.hosts[node] for node in cut.arrivals_s]
        deferred = {host for host in fetchers if cut.arrivals_s[host.index] > cut.start_s}
        with testbed.network.raise_rate_limits():
            testbed.time_setup(
                lambda: testbed.swarm.prepare(self.hosts[cut.sharer], fetchers, sources[0].path, deferred)
            )
            if isinstance(testbed.swarm, Cluster):
                map_concurrently(partial(self._add_firewall, testbed.swarm), studio.firewalled_nodes)
        evict_from_page_cache(sources[0])
        for directory, mib_s in disks.items():
            throttle_disk(directory, mib_s * 8 * 2**20 / 1e6)
        return sources

    def _configure_daemons(self, cluster: Cluster) -> None:
        cluster.site_labels = self.studio.site_labels
        cluster.config_lines = {node: limits.format_config_lines() for node, limits in self.studio.rate_limits.items()}
        if self.arguments.old_binary:
            old_count = round(self.arguments.old_fraction * len(self.hosts))
            old_nodes = Random(f"{self.arguments.seed} old").sample(range(len(self.hosts)), old_count)
            cluster.host_binaries = dict.fromkeys(old_nodes, self.arguments.old_binary.resolve())

    def _add_firewall(self, cluster: Cluster, node: int) -> None:
        """Restarts the daemon, so that no connection predates the rule."""
        cluster.stop_daemon(self.hosts[node], signal.SIGTERM)
        self.testbed.network.block_inbound_connections(self.hosts[node], PORT)
        cluster.start_daemon(self.hosts[node])
        cluster.wait_until_ready(self.hosts[node], len(self.hosts))

    def _run_round(self, sources: dict[int, Source]) -> Result:
        """`sources` is keyed by share index. The copies are counted until the last fetch of the first share."""
        planned = {index: self.studio.shares[index] for index in sources}
        first_index, offset_s = min(planned), min(share.start_s for share in planned.values())
        time.sleep(SETTLE_S)
        traffic = [self.testbed.network.read_traffic()]
        with Workload(self.testbed) as workload:
            shares = {
                index: self._schedule_share(workload, planned[index], sources[index], offset_s) for index in planned
            }

            def record_traffic() -> None:
                awaited = [fetch for fetch in shares[first_index].fetches if self.studio.is_awaited(fetch.host.index)]
                while any(math.isinf(fetch.completion_s) for fetch in awaited):
                    workload.sleep_for(POLL_INTERVAL_S)
                traffic.append(self.testbed.network.read_traffic())

            workload.schedule_action(0, record_traffic)
            if first_index == 0:
                self._schedule_faults(workload, offset_s)
            result = workload.run_to_completion(self.arguments.timeout_s)
        traffic.append(self.testbed.network.read_traffic())
        for index, share in shares.items():
            self.outcomes[index] = ShareOutcome(
                {fetch.host.index: fetch.completion_s + offset_s for fetch in share.fetches},
                planned[index].start_s + share.saved_after_s,
                count_copies(self.studio, traffic[0], traffic[1], share.source.size_bytes),
            )
        return result | workload.verify_outputs()

    def _schedule_share(self, workload: Workload, planned: PlannedShare, source: Source, offset_s: float) -> Share:
        share = workload.schedule_share(self.hosts[planned.sharer], source, planned.start_s - offset_s)
        is_baseline = self.arguments.system in BASELINES
        if not is_baseline:
            workload.schedule_action(share.start_s, partial(self._wait_until_saved, workload, share, offset_s))
        for node, arrival_s in planned.arrivals_s.items():
            host = self.hosts[node]
            if self.studio.get_class(node) not in self.studio.unawaited_classes:
                workload.schedule_fetch(host, share, arrival_s - offset_s, priority=planned.priority)
            elif not is_baseline:
                share.fetches.append(Fetch(host, arrival_s - offset_s))
                workload.schedule_action(
                    arrival_s - offset_s, partial(workload.queue_fetch, host, share, planned.priority)
                )
        return share

    def _wait_until_saved(self, workload: Workload, share: Share, offset_s: float) -> None:
        """A sharer that is stopped cannot be asked. A killed daemon exits only when its disk has answered."""
        for _, end_s in self.studio.list_outages(share.sharer.index):
            workload.sleep_for(end_s - offset_s - workload.get_elapsed_s() + SETTLE_S)
        while any(sleep.host_index == share.sharer.index for sleep in tuple(self._pending_sleeps)):
            workload.sleep_for(POLL_INTERVAL_S)
        workload.wait_until_saved(share)

    def _schedule_faults(self, workload: Workload, offset_s: float) -> None:
        for sleep in self.studio.sleeps:
            workload.schedule_action(sleep.start_s - offset_s, partial(self._interrupt_node, workload, sleep))
        for partition in self.studio.partitions:
            workload.schedule_action(partition.start_s - offset_s, partial(self._partition_site, workload, partition))
        for node, time_s in self.studio.kills:
            if node in self.testbed.swarm.processes:
                workload.schedule_action(time_s - offset_s, partial(workload.kill_host, self.hosts[node]))

    def _interrupt_node(self, workload: Workload, sleep: Sleep) -> None:
        host, kind = self.hosts[sleep.host_index], self.studio.sleep_kinds.get(sleep.host_index)
        if kind == "restart":
            self.testbed.swarm.stop_daemon(host)
            workload.sleep_for(sleep.duration_s)
            self.testbed.get_cluster().start_daemon(host)
            self.testbed.get_cluster().wait_until_ready(host)
        else:
            set_stopped = self.testbed.set_frozen if kind == "freeze" else self.testbed.set_asleep
            set_stopped(host, True)
            workload.sleep_for(sleep.duration_s)
            set_stopped(host, False)
        self._pending_sleeps.remove(sleep)

    def _partition_site(self, workload: Workload, partition: Partition) -> None:
        self.testbed.network.set_site_partitioned(partition.site_index, True)
        workload.sleep_for(partition.duration_s)
        self.testbed.network.set_site_partitioned(partition.site_index, False)

    def _write_details(self, directory: Path) -> None:
        directory.mkdir(parents=True, exist_ok=True)
        (directory / "fetches.json").write_text(json.dumps(list_fetches(self.studio, self.outcomes)))
        for host in self.hosts:
            if (path := self.testbed.swarm.get_log_path(host)).exists():
                (directory / f"{host.index}.log").write_bytes(path.read_bytes())


def main() -> int:
    arguments = parse_arguments()
    studio = build_studio(arguments, arguments.studio, arguments.seed, is_simulated=False)
    if studio.site_pairs:
        raise SystemExit(f"{arguments.studio} has paths between pairs of sites, which need separate machines")
    if arguments.system in BASELINES:
        # A baseline moves one file, and has neither priorities nor these settings.
        cut = dataclasses.replace(studio.shares[0], priority=0)
        studio = dataclasses.replace(studio, shares=[cut], rate_limits={})
    return run_benchmark(
        arguments, studio.sites, lambda testbed: StudioRun(arguments, studio, testbed).measure_studio()
    )


if __name__ == "__main__":
    sys.exit(main())
