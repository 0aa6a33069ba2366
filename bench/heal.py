"""Measures convergence when a partition heals during a crowd, after a storm of index writes. Prints one JSON line.

A crowd keeps publishing holdings, so index digests can differ although every write of the partition has arrived. Each
node therefore seeds a marker file beforehand, and unseeds it as its last write. That entry supersedes all its earlier
holdings, so a node that lists every new share and no writer as a seeder of the marker has every write.
"""

import argparse
import dataclasses
import math
import os
import socket
import sys
import time
from collections import defaultdict, deque
from collections.abc import Callable
from contextlib import ExitStack
from functools import partial
from pathlib import Path
from random import Random

from bench.api import query_hosts, request_json, send_request
from bench.cluster import Cluster
from bench.concurrency import Timeline, map_concurrently, wait_until
from bench.dataset import count_mismatches, generate_source
from bench.groups import Group, generate_group, plan_seed_commands
from bench.idle import measure_cost
from bench.link_trace import record_trace
from bench.network import UNLIMITED_LINK, Host, format_rate_limit, run_batch
from bench.report import Result, summarize_values
from bench.scenarios import Scale, add_scale_options, read_scale
from bench.testbed import Testbed, create_parser, parse_count, run_benchmark
from bench.usage import UsageMeter

FILE_BYTES = 1000
# With the marker, the cut and a few replicas, they fit in one `Holdings` entry of 32 files.
SEEDED_FILE_COUNT = 8
SEED_TIMEOUT_S = 20
# The observer sends at most this many queries in each interval to nodes that have not converged.
POLL_BATCH_SIZE = 24
POLL_INTERVAL_S = 0.2
# CPU time is measured for this long after the heal.
HEAL_WINDOW_S = 10


def parse_arguments() -> argparse.Namespace:
    parser = create_parser(__doc__)
    add_scale_options(parser)
    parser.add_argument("--partition-s", type=float, default=110)
    parser.add_argument("--writes-per-s", type=float, default=25, help="commands during the partition")
    parser.add_argument("--crowd-lead-s", type=float, default=20, help="from the start of the crowd to the heal")
    parser.add_argument("--isolated-sites", type=int, nargs="+", default=[0, -1], help="0 is the largest")
    parser.add_argument("--idle-s", type=float, default=15, help="of the measurement before any write")
    parser.add_argument("--share-fraction", type=float, default=0.05, help="of the commands")
    parser.add_argument("--site-sizes", type=parse_count, nargs="+", help="default: falling twentyfold")
    parser.set_defaults(timeout_s=120)
    return parser.parse_args()


def count_connections(cluster: Cluster, hosts: list[Host]) -> int:
    """Returns the number of TCP connections that `hosts` have dialed or accepted."""
    total = 0
    for host in hosts:
        lines = Path(f"/proc/{cluster.processes[host.index].pid}/net/snmp").read_text().splitlines()
        names, values = (line.split() for line in lines if line.startswith("Tcp:"))
        total += sum(int(values[names.index(name)]) for name in ("ActiveOpens", "PassiveOpens"))
    return total


def has_equal_digests(cluster: Cluster) -> bool:
    """Queries all nodes only if a sample agrees, because each reply costs a pass over the devices."""
    sample = cluster.hosts[:: -max(1, len(cluster.hosts) // 8)]
    replies = (query_hosts(cluster, hosts, "status") for hosts in (sample, cluster.hosts))
    return all(len({status["index_digest"] for _, status in statuses}) == 1 for statuses in replies)


def time_convergence(
    hosts: list[Host], select_converged: Callable[[list[Host]], list[Host]], timeline: Timeline, timeout_s: float
) -> dict[Host, float]:
    """Returns when each host was first seen converged, or infinity. The resolution improves as fewer hosts remain."""
    pending_hosts, times_s = deque(hosts), {}
    while pending_hosts and timeline.get_elapsed_s() < timeout_s:
        batch = [pending_hosts.popleft() for _ in range(min(POLL_BATCH_SIZE, len(pending_hosts)))]
        for host in select_converged(batch):
            times_s[host] = timeline.get_elapsed_s()
        remaining_hosts = [host for host in batch if host not in times_s]
        pending_hosts.extend(remaining_hosts)
        timeline.sleep_for(POLL_INTERVAL_S * len(remaining_hosts) / len(batch))
    return times_s | dict.fromkeys(pending_hosts, math.inf)


class Trial:
    def __init__(self, arguments: argparse.Namespace, scale: Scale, group: Group, testbed: Testbed) -> None:
        self._arguments, self._scale, self._group, self._testbed = arguments, scale, group, testbed
        self._rng, self._cluster = Random(arguments.seed), testbed.start_group()
        self._hosts = self._rng.sample(self._cluster.hosts, scale.node_count)
        self._failed_commands: list[str] = []
        # For each site, when a node last lacked the holdings of one of its writers.
        self._missing_times = [0.0] * scale.site_count
        self._share_count = round(arguments.share_fraction * arguments.writes_per_s * arguments.partition_s)
        self._wait_until_identical()
        time.sleep(arguments.idle_s / 3)
        self._idle_cost = self._measure_cost(arguments.idle_s)

        # Each site has a seeder, so that `seed` succeeds on every side of the partition.
        seeders = list({host.site_index: host for host in self._hosts}.values())
        file_ids = [self._share_file(seeders[0], f"initial{index}") for index in range(SEEDED_FILE_COUNT + 1)]
        for file_id in file_ids:
            wait_until(partial(self._cluster.is_saved, seeders[0], file_id), arguments.timeout_s, f"{file_id} saved")
        self._wait_until_identical()
        for file_id in file_ids:
            map_concurrently(partial(self._send_command, "seed", file_id), seeders, len(seeders))
        pages = query_hosts(self._cluster, self._hosts, "files?is_held=true&limit=0")
        # An `unseed` by a pinner would hand the marker over to a writer.
        self._writers = [host for host, page in pages if not page["match_count"]]
        self._marker_id, *self._file_ids = file_ids
        map_concurrently(partial(self._send_command, "seed", self._marker_id), self._writers, 32)
        if self._failed_commands:
            raise RuntimeError(self._failed_commands[0])
        self._wait_until_identical()

    def measure_heal(self) -> Result:
        arguments, hosts = self._arguments, self._cluster.hosts
        sharer = hosts[self._group.select_sharer(self._rng)]
        fetchers = self._rng.sample([host for host in hosts if host != sharer], self._scale.fetcher_count)
        source = generate_source(self._testbed.source_directory / "cut.mov", self._scale.size_bytes)
        output_paths = {host: self._testbed.get_output_path(host, source.path) for host in fetchers}
        self._limit_links()
        file_id = self._cluster.share_file(sharer, source.path)
        route = f"seeders?file={file_id}"
        wait_until(lambda: all(reply for _, reply in query_hosts(self._cluster, hosts, route)), 60, "cut offered", 1)

        self._set_partitioned(True)
        with ExitStack() as fetches:
            with Timeline() as timeline:
                self._schedule_writes(timeline)
                crowd_start_s = arguments.partition_s - arguments.crowd_lead_s
                for host, path in output_paths.items():
                    # Closing the connection cancels the fetch.
                    connection = fetches.enter_context(socket.socket(socket.AF_UNIX))
                    body = {"file": file_id, "path": str(path)}
                    send_fetch = partial(send_request, connection, self._cluster, host, "fetch", body)
                    timeline.schedule_action(
                        crowd_start_s + self._rng.uniform(0, arguments.crowd_lead_s / 2), send_fetch
                    )
                storm = self._measure_cost(crowd_start_s)
                timeline.sleep_for(arguments.partition_s - timeline.get_elapsed_s())
                if count := timeline.wait_for_actions(arguments.partition_s + arguments.timeout_s):
                    raise TimeoutError(f"{count} writers did not finish within {arguments.timeout_s} s")
                result = {"partition_s": timeline.get_elapsed_s(), "idle": self._idle_cost, "storm": storm}
            result |= self._time_heal(fetches.close)
        completed_paths = [path for path in output_paths.values() if path.exists()]
        return result | {
            "sharer": sharer.index,
            "failed_command_count": len(self._failed_commands),
            "completed_fetch_count": len(completed_paths),
            "mismatch_count": count_mismatches(source, completed_paths),
        }

    def _measure_cost(self, duration_s: float) -> Result:
        cost = measure_cost(self._testbed, duration_s)
        return {name: cost[name] for name in ("cpu_percent", "up_p50_kb_s", "up_p99_kb_s", "host_cpu_utilization")}

    def _time_heal(self, cancel_fetches: Callable[[], None]) -> Result:
        """The crowd runs until every node has every write, and at least for `HEAL_WINDOW_S`."""
        meter, timeout_s = UsageMeter(self._cluster), self._arguments.timeout_s
        distant_hosts = [self._cluster.hosts[index] for index in self._group.list_distant_hosts()]
        initial_connection_count = count_connections(self._cluster, distant_hosts)
        with Timeline() as timeline:

            def time_equal_digests() -> float:
                times.result()
                self._wait_until_identical()
                return timeline.get_elapsed_s()

            start = time.monotonic()
            self._set_partitioned(False)
            times = timeline.schedule_action(
                0, partial(time_convergence, self._hosts, self._select_converged, timeline, timeout_s)
            )
            identical_s = timeline.schedule_action(0, time_equal_digests)
            with record_trace(self._testbed.network, None) as samples:
                time.sleep(HEAL_WINDOW_S)
            connection_count = count_connections(self._cluster, distant_hosts) - initial_connection_count
            usage, times_s = meter.summarize_usage(delivered_bytes=0), times.result()
            cancel_fetches()
            result: Result = {"identical_s": math.inf if identical_s.exception() else identical_s.result()}
        result |= summarize_values("converged_{}_s", list(times_s.values()))
        result["incomplete_count"] = [*times_s.values(), result["identical_s"]].count(math.inf)
        # `times_s` is in order of time, so the last host of each key remains.
        site_times_s = {host.site_index: time_s for host, time_s in times_s.items()}
        result["by_site_s"] = [site_times_s[index] for index in sorted(site_times_s)]
        result["by_class_s"] = {self._group.node_classes[host.index]: time_s for host, time_s in times_s.items()}
        result["by_origin_site_s"] = [max(0, missing_time - start) for missing_time in self._missing_times]
        result["slowest"] = [
            [host.index, self._group.node_classes[host.index], times_s[host]] for host in list(times_s)[-6:]
        ]
        result["distant_connection_count"] = connection_count
        links = zip(self._group.sites, samples[0].traffic.sites, samples[1].traffic.sites, strict=True)
        result["wan_utilization"] = [
            (after.down - before.down) * 8e-6 / samples[1].time_s / site.wan.down_mbit_s
            for site, before, after in links
        ]
        return result | {name: usage[name] for name in ("daemon_cpu_s", "host_cpu_utilization")}

    def _select_converged(self, hosts: list[Host]) -> list[Host]:
        writer_sites = {f"member{host.index}": host.site_index for host in self._writers}
        current_hosts = []
        for host, reply in query_hosts(self._cluster, hosts, f"seeders?file={self._marker_id}"):
            missing_sites = {writer_sites[row["member"]] for row in reply["seeders"] if row["member"] in writer_sites}
            for site_index in missing_sites:
                self._missing_times[site_index] = time.monotonic()
            if not missing_sites:
                current_hosts.append(host)
        pages = query_hosts(self._cluster, current_hosts, "files?search=storm&limit=0")
        return [host for host, page in pages if page["match_count"] == self._share_count]

    def _schedule_writes(self, timeline: Timeline) -> None:
        """The markers' `unseed` commands fill the end of the partition, and all other commands the time before."""
        arguments, rng, hosts = self._arguments, self._rng, self._cluster.hosts
        duration_s = max(0, arguments.partition_s - len(self._writers) / arguments.writes_per_s)
        command_count = max(0, round(duration_s * arguments.writes_per_s) - self._share_count)
        writes: dict[Host, list[tuple[float, Callable[[], object]]]] = defaultdict(list)
        indices = [host.index for host in self._writers]
        for command in plan_seed_commands(indices, SEEDED_FILE_COUNT, command_count, duration_s, rng):
            host, file_id = hosts[command.host_index], self._file_ids[command.file_index]
            writes[host].append((command.start_s, partial(self._send_command, command.verb, file_id, host)))
        for index, host in enumerate(rng.choices(self._writers, k=self._share_count)):
            writes[host].append((rng.uniform(0, duration_s), partial(self._share_file, host, f"storm{index}")))

        def run_writer(host: Host, end_s: float) -> None:
            for start_s, write in sorted(writes[host], key=lambda pair: pair[0]):
                timeline.sleep_for(start_s - timeline.get_elapsed_s())
                write()
            timeline.sleep_for(end_s - timeline.get_elapsed_s())
            request_json(self._cluster, host, "unseed", {"file": self._marker_id})

        for index, host in enumerate(self._writers):
            timeline.schedule_action(0, partial(run_writer, host, duration_s + index / arguments.writes_per_s))

    def _send_command(self, verb: str, file_id: str, host: Host) -> None:
        body = {"file": file_id, "timeout_seconds": SEED_TIMEOUT_S} if verb == "seed" else {"file": file_id}
        try:
            request_json(self._cluster, host, verb, body)
        except RuntimeError as error:
            self._failed_commands.append(str(error))

    def _share_file(self, sharer: Host, name: str) -> str:
        path = self._testbed.source_directory / f"{name}.mov"
        path.write_bytes(os.urandom(FILE_BYTES))
        return str(request_json(self._cluster, sharer, "share", {"path": str(path)})["file_id"])

    def _limit_links(self) -> None:
        """The group is set up on unlimited links, which is several times faster."""
        network = self._testbed.network
        links = [link for site in self._group.sites for link in site.node_links]
        map_concurrently(lambda host: network.limit_host_link(host, links[host.index]), network.hosts)
        for index, site in enumerate(self._group.sites):
            run_batch(network.routers[index], "tc", [format_rate_limit("wan", site.wan.up_mbit_s)])
            run_batch(network.core, "tc", [format_rate_limit(f"site{index}", site.wan.down_mbit_s)])

    def _set_partitioned(self, is_partitioned: bool) -> None:
        for site_index in {index % self._scale.site_count for index in self._arguments.isolated_sites}:
            self._testbed.network.set_site_partitioned(site_index, is_partitioned)

    def _wait_until_identical(self) -> None:
        timeout_s = self._arguments.timeout_s
        wait_until(partial(has_equal_digests, self._cluster), timeout_s, "equal index digests", 2 * POLL_INTERVAL_S)


def main() -> int:
    arguments = parse_arguments()
    scale = read_scale(arguments)
    rng = Random(arguments.seed)
    group = generate_group(scale.node_count, scale.site_count, scale.node_mbit_s, scale.wan_mbit_s, rng)
    if sizes := arguments.site_sizes:
        if (len(sizes), sum(sizes)) != (scale.site_count, scale.node_count):
            raise SystemExit(f"--site-sizes needs {scale.site_count} values that add up to {scale.node_count}")
        links = (link for site in list(group.sites) for link in site.node_links)
        for index, size in enumerate(sizes):
            group.sites[index] = dataclasses.replace(group.sites[index], node_links=[next(links) for _ in range(size)])
    sites = [
        dataclasses.replace(site, wan=UNLIMITED_LINK, node_links=[UNLIMITED_LINK] * len(site.node_links))
        for site in group.sites
    ]
    return run_benchmark(arguments, sites, lambda testbed: Trial(arguments, scale, group, testbed).measure_heal())


if __name__ == "__main__":
    sys.exit(main())
