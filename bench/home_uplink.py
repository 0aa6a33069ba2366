"""Measures the delay that a share from home adds to other traffic on its uplink, and prints one JSON line."""

import argparse
import subprocess
import sys
import time

from bench.dataset import generate_source
from bench.network import UNLIMITED_LINK, Host, Link, Site
from bench.report import Result, compute_percentiles
from bench.testbed import Testbed, create_parser, run_benchmark

# The round trip is twice the delay.
HOME_DELAY_MS = 15
ROUTER_BUFFER_MS = 2000
STUDIO_LINK = Link(100, 100)
SETTLING_S = 12
MEASURED_S = 15
# Prints the one-way delay of each datagram in seconds. Both namespaces have one clock.
RECEIVER_SCRIPT = """
import socket, time
receiver = socket.socket(type=socket.SOCK_DGRAM)
receiver.bind(("", 5005))
while True:
    print(-float(receiver.recv(64)) + time.monotonic(), flush=True)
"""
SENDER_SCRIPT = """
import socket, sys, time
sender, end_time = socket.socket(type=socket.SOCK_DGRAM), time.monotonic() + float(sys.argv[2])
while time.monotonic() < end_time:
    sender.sendto(str(time.monotonic()).encode(), (sys.argv[1], 5005))
    time.sleep(0.02)
"""


def measure_uplink(testbed: Testbed, home: Host, remote_host: Host) -> Result:
    time.sleep(SETTLING_S)
    receiver_command = remote_host.wrap_command([sys.executable, "-c", RECEIVER_SCRIPT])
    with subprocess.Popen(receiver_command, stdout=subprocess.PIPE, text=True) as receiver:
        start_time, start_bytes = time.monotonic(), testbed.network.read_traffic().sites[0].up
        sender_command = [sys.executable, "-c", SENDER_SCRIPT, remote_host.address, str(MEASURED_S)]
        subprocess.run(home.wrap_command(sender_command), check=True)
        sent_bytes = testbed.network.read_traffic().sites[0].up - start_bytes
        mbit_s = 8e-6 * sent_bytes / (time.monotonic() - start_time)
        receiver.terminate()
        delays_ms = [1000 * float(line) - HOME_DELAY_MS for line in receiver.communicate()[0].split()]
    utilization = mbit_s / testbed.network.sites[0].wan.up_mbit_s
    return {"added_p50_p95_ms": compute_percentiles(delays_ms, (50, 95)), "utilization": utilization}


def measure_phases(testbed: Testbed, arguments: argparse.Namespace) -> Result:
    """The fetches do not finish, so no output is verified."""
    cluster, (home, *fetchers) = testbed.start_group(), testbed.network.hosts
    source = generate_source(testbed.source_directory / "cut", round(arguments.size_mb * 1e6))
    file_id = cluster.share_file(home, source.path)
    result: Result = {"second_copy": measure_uplink(testbed, home, fetchers[0])}
    for host in fetchers:
        cluster.queue_fetch(host, file_id, testbed.get_output_path(host, source.path))
    return result | {"fetches": measure_uplink(testbed, home, fetchers[0])}


def main() -> int:
    parser = create_parser(__doc__)
    parser.add_argument("--uplink-mbit-s", type=float, default=10)
    parser.add_argument("--size-mb", type=float, default=280, help="decides the size of a piece")
    arguments = parser.parse_args()
    home_link = Link(arguments.uplink_mbit_s, 10 * arguments.uplink_mbit_s)
    home = Site(home_link, [UNLIMITED_LINK], HOME_DELAY_MS, buffer_ms=ROUTER_BUFFER_MS)
    sites = [home, *[Site(STUDIO_LINK, [STUDIO_LINK] * 2)] * 3]
    return run_benchmark(arguments, sites, lambda testbed: measure_phases(testbed, arguments))


if __name__ == "__main__":
    sys.exit(main())
