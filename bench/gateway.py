"""Measures fetches between two home laptops that reach only two gateways, and prints one JSON line."""

import argparse
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from bench.bounds import compute_transfer_s
from bench.cluster import Cluster
from bench.concurrency import wait_until
from bench.dataset import count_mismatches, generate_source
from bench.network import UNLIMITED_LINK, Host, Link, Site
from bench.report import Result
from bench.testbed import Testbed, create_parser, run_benchmark

STUDIO_LINK = Link(1000, 1000)
# No machine of the studio has room for the file, so every piece goes from one laptop to the other.
STUDIO_CONFIG = ['quota = "1 MB"']


def read_connectivity(cluster: Cluster, host: Host) -> Result:
    return dict(cluster.run_json(host, "status")["connectivity"])


def measure_fetch(
    testbed: Testbed, arguments: argparse.Namespace, sharer: Host, fetcher: Host, victims: list[Host]
) -> Result:
    """After a third of the bound, it kills the one of `victims` that has forwarded most of the file."""
    cluster, size_bytes = testbed.get_cluster(), round(arguments.size_mb * 1e6)
    source = generate_source(testbed.source_directory / f"cut{sharer.index}", size_bytes)
    bound_s = compute_transfer_s(size_bytes, min(arguments.uplink_mbit_s, arguments.downlink_mbit_s))
    initial_bytes = {host: read_connectivity(cluster, host)["forwarded_bytes"] for host in victims}

    def kill_gateway() -> None:
        time.sleep(bound_s / 3)
        victim = max(
            victims, key=lambda host: read_connectivity(cluster, host)["forwarded_bytes"] - initial_bytes[host]
        )
        if arguments.silent_loss:
            testbed.network.set_host_offline(victim, True)
        cluster.stop_daemon(victim, signal.SIGKILL)

    start_time = time.monotonic()
    file_id = cluster.share_file(sharer, source.path)
    with ThreadPoolExecutor() as pool:
        kills = [pool.submit(kill_gateway)] if victims else []
        testbed.fetch_file(fetcher, file_id, source.path)
        fetch_s = time.monotonic() - start_time
        for kill in kills:
            kill.result()
    wait_until(lambda: cluster.is_saved(sharer, file_id), arguments.timeout_s, "the share being saved")
    if count_mismatches(source, [testbed.get_output_path(fetcher, source.path)]):
        raise RuntimeError(f"the output of node {fetcher.index} differs from its source")
    return {
        "bound_s": bound_s,
        "fetch_s": fetch_s,
        "link_fraction": bound_s / fetch_s,
        "saved_s": time.monotonic() - start_time,
    }


def measure_laptops(testbed: Testbed, arguments: argparse.Namespace) -> Result:
    cluster, (*studio, first, second) = testbed.get_cluster(), testbed.network.hosts
    gateways = studio[-2:]
    for host in studio:
        gateway_lines = ["gateway = true", f'advertise = "{host.address}"'] if host in gateways else []
        cluster.config_lines[host.index] = STUDIO_CONFIG + gateway_lines
    cluster.start_group(studio)
    wait_until(
        lambda: len(read_connectivity(cluster, studio[0])["gateway_ids"]) == 2, 60, "the inviter knowing both gateways"
    )
    for laptop in (first, second):
        testbed.network.place_behind_nat(laptop, gateways)
        cluster.join_group(laptop)
    for laptop in (first, second):
        cluster.wait_until_ready(laptop, len(cluster.hosts))
    wait_until(
        lambda: all(len(read_connectivity(cluster, laptop)["broker_ids"]) == 2 for laptop in (first, second)),
        60,
        "both laptops being registered",
    )
    return {
        "both_gateways": measure_fetch(testbed, arguments, first, second, []),
        "gateway_killed": measure_fetch(testbed, arguments, second, first, gateways),
    }


def main() -> int:
    parser = create_parser(__doc__)
    parser.add_argument("--uplink-mbit-s", type=float, default=40, help="of each home")
    parser.add_argument("--downlink-mbit-s", type=float, default=100)
    parser.add_argument("--delay-ms", type=float, default=10, help="one way, between each home and the studio")
    parser.add_argument("--size-mb", type=float, default=280)
    parser.add_argument("--silent-loss", action="store_true", help="the killed gateway resets no connection")
    arguments = parser.parse_args()
    home = Site(Link(arguments.uplink_mbit_s, arguments.downlink_mbit_s), [UNLIMITED_LINK], arguments.delay_ms)
    sites = [Site(STUDIO_LINK, [STUDIO_LINK] * 4), home, home]
    return run_benchmark(arguments, sites, lambda testbed: measure_laptops(testbed, arguments))


if __name__ == "__main__":
    sys.exit(main())
