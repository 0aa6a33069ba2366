"""Measures the CPU, memory and traffic of idle daemons, and prints the result as one JSON line."""

import argparse
import sys
import time
from collections.abc import Collection
from functools import partial
from random import Random

from bench.dataset import generate_source
from bench.link_trace import count_received_bytes, count_sent_bytes, record_trace
from bench.network import Host
from bench.report import Result, summarize_values
from bench.scenarios import add_scale_options, build_uniform_sites, read_scale
from bench.testbed import Testbed, create_parser, run_benchmark
from bench.usage import UsageMeter
from bench.workload import Workload

FILE_COUNT = 3
FILE_BYTES = 100_000


def parse_arguments() -> argparse.Namespace:
    parser = create_parser(__doc__)
    add_scale_options(parser)
    parser.add_argument("--warmup-s", type=float, default=15, help="unmeasured time after the last fetch")
    parser.add_argument("--duration-s", type=float, default=60)
    return parser.parse_args()


def measure_cost(testbed: Testbed, duration_s: float, **roles: Collection[Host]) -> Result:
    """Returns the CPU use, memory and traffic per daemon over the next `duration_s`, and the traffic of `roles`."""
    cluster = testbed.get_cluster()
    meter = UsageMeter(cluster)
    with record_trace(testbed.network, None) as samples:
        time.sleep(duration_s)
        usage = meter.summarize_usage(delivered_bytes=0)
    elapsed_s = samples[-1].time_s
    result = {"cpu_percent": 100 * usage["daemon_cpu_s"] / len(cluster.hosts) / elapsed_s}
    for template, count_bytes in (("up_{}_kb_s", count_sent_bytes), ("down_{}_kb_s", count_received_bytes)):
        result |= summarize_values(template, [count_bytes(host, *samples) / 1e3 / elapsed_s for host in cluster.hosts])
    for role, hosts in roles.items():
        rates = [count_sent_bytes(host, *samples) / 1e3 / elapsed_s for host in hosts]
        result |= summarize_values(role + "_up_{}_kb_s", rates)
    return result | usage


def measure_idle(arguments: argparse.Namespace, testbed: Testbed) -> Result:
    cluster, rng = testbed.start_group(), Random(arguments.seed)
    with Workload(testbed) as workload:
        for index in range(FILE_COUNT):
            sharer, fetcher = rng.sample(cluster.hosts, 2)
            source = generate_source(testbed.source_directory / f"clip{index}.mov", FILE_BYTES)
            share = workload.schedule_share(sharer, source, 0)
            workload.schedule_fetch(fetcher, share, 0)
            workload.schedule_action(0, partial(workload.wait_until_saved, share))
        incomplete_count = workload.wait_for_actions(arguments.timeout_s)
    time.sleep(arguments.warmup_s)
    result = {"scale": arguments.scale} | measure_cost(testbed, arguments.duration_s)
    return result | {"incomplete_count": incomplete_count} | workload.verify_outputs()


def main() -> int:
    arguments = parse_arguments()
    return run_benchmark(arguments, build_uniform_sites(read_scale(arguments)), partial(measure_idle, arguments))


if __name__ == "__main__":
    sys.exit(main())
