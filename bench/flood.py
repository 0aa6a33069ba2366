"""Measures a group in which one member floods valid entries, and prints the result as one JSON line."""

import argparse
import json
import signal
import subprocess
import sys
import time
from functools import partial
from statistics import median

from bench.api import request_json
from bench.concurrency import wait_until
from bench.gossip import Group
from bench.network import Host
from bench.report import Result, compute_percentiles, format_json, summarize_values
from bench.scenarios import add_scale_options, build_uniform_sites, read_scale
from bench.testbed import Testbed, create_parser, parse_count, run_benchmark
from bench.usage import UsageMeter

PROBE_INTERVAL_S = 2
# A digest reads every file while entries arrive, so faster polls would slow the daemons.
DIGEST_INTERVAL_S = 1


def parse_arguments() -> argparse.Namespace:
    parser = create_parser(__doc__)
    add_scale_options(parser)
    parser.add_argument("--kind", choices=("shares", "holdings"), default="shares", help="of the flooder's entries")
    parser.add_argument("--idle-s", type=parse_count, default=12, help="duration of the probes before the flood")
    parser.add_argument("--flood-s", type=parse_count, default=90)
    parser.set_defaults(timeout_s=120)
    return parser.parse_args()


class FloodedGroup(Group):
    def measure_flood(self) -> Result:
        """The flooder replaces the daemon of the last node."""
        flooder, self._hosts = self._hosts[-1], self._hosts[:-1]
        result = {"idle": self._run_probes(self._arguments.idle_s)}
        self._wait_until_saved()
        self._cluster.stop_daemon(flooder, signal.SIGTERM)
        with subprocess.Popen(self._build_flood_command(flooder), stdout=subprocess.PIPE) as process:
            result["flood"] = self._run_probes(self._arguments.flood_s)
            result["flood"] |= json.loads(process.communicate()[0])
        # A failure to converge must not lose this result.
        print(format_json(result), file=sys.stderr)
        start, meter = time.monotonic(), UsageMeter(self._cluster)
        self.wait_until_identical(DIGEST_INTERVAL_S)
        result["after"] = {"identical_s": time.monotonic() - start} | self._summarize_usage(meter)
        file_count = request_json(self._cluster, self._hosts[0], "status")["file_count"]
        return result | {"flooded_file_count": file_count - len(self._file_ids)}

    def _build_flood_command(self, flooder: Host) -> list[str]:
        words = [self._cluster.binary.with_name("reelswarm-sim"), "flood", self._cluster.get_data_directory(flooder)]
        words += ["--kind", self._arguments.kind, "--duration-s", self._arguments.flood_s]
        return flooder.wrap_command([str(word) for word in words])

    def _run_probes(self, duration_s: float) -> Result:
        """Returns the median and the maximum of each latency over the probes."""
        deadline, meter, probes = time.monotonic() + duration_s, UsageMeter(self._cluster), []
        while time.monotonic() + PROBE_INTERVAL_S < deadline:
            time.sleep(PROBE_INTERVAL_S)
            probes.append(self._run_probe())
        result: Result = {"probe_count": len(probes)}
        for name, latencies_s in zip(("file", "seeder", "saved"), zip(*probes, strict=True), strict=True):
            result |= {f"{name}_median_s": median(latencies_s), f"{name}_max_s": max(latencies_s)}
        return result | self._summarize_usage(meter)

    def _run_probe(self) -> tuple[float, float, float]:
        """Returns the seconds until 99% of the nodes know a new file, until they list a seeder, and until `saved`.

        The polls select the file by ID, because a search would read every file of the flood.
        """
        sharer, start = self._rng.choice(self._hosts), time.monotonic()
        self._share_file(sharer, "probe")
        route = f"seeders?file={self._file_ids[-1]}"
        (file_s,) = compute_percentiles(self._poll_hosts(self._hosts, route, bool, start), [99])
        seeder_latencies_s = self._poll_hosts(self._hosts, route, lambda reply: bool(reply["seeders"]), start)
        wait_until(partial(self._cluster.is_saved, sharer, self._file_ids[-1]), self._arguments.timeout_s, "saved")
        return file_s, compute_percentiles(seeder_latencies_s, [99])[0], time.monotonic() - start

    def _summarize_usage(self, meter: UsageMeter) -> Result:
        sizes_mb = [sum(stat.st_size for stat in self._cluster.stat_data_files(host)) / 1e6 for host in self._hosts]
        return meter.summarize_usage(delivered_bytes=0) | summarize_values("disk_{}_mb", sizes_mb)


def measure_flood(arguments: argparse.Namespace, testbed: Testbed) -> Result:
    return {"node_count": len(testbed.network.hosts)} | FloodedGroup(arguments, testbed).measure_flood()


def main() -> int:
    arguments = parse_arguments()
    return run_benchmark(arguments, build_uniform_sites(read_scale(arguments)), partial(measure_flood, arguments))


if __name__ == "__main__":
    sys.exit(main())
