"""Switches and shared media in real network namespaces."""

import json
import os
import shutil
import sys

import pytest

from bench.network import UNLIMITED_LINK, Link, Network, Site, Switch, run_in_namespace

DATAGRAM_COUNT = 10
DATAGRAM_BYTES = 1000
LINK = Link(100, 100)

pytestmark = pytest.mark.skipif(os.geteuid() != 0 or not shutil.which("tc"), reason="needs root and iproute2")


def send_datagrams(network: Network, sender: int, receiver: int) -> None:
    """Returns when the receiver's kernel has refused each datagram, so all of them have crossed the network."""
    script = f"""
import socket
with socket.socket(type=socket.SOCK_DGRAM) as connection:
    connection.settimeout(30)
    connection.connect(("{network.hosts[receiver].address}", 9))
    for _ in range({DATAGRAM_COUNT}):
        connection.send(bytes({DATAGRAM_BYTES}))
        try:
            connection.recv(1)
        except ConnectionRefusedError:
            pass
"""
    run_in_namespace(network.hosts[receiver].namespace, ["sysctl", "-qw", "net.ipv4.icmp_ratemask=0"])
    run_in_namespace(network.hosts[sender].namespace, [sys.executable, "-c", script])


def count_copies(byte_count: int) -> int:
    """A refusal has about 0.6 times the size of a datagram, so it counts as no copy."""
    return byte_count // (DATAGRAM_COUNT * DATAGRAM_BYTES)


@pytest.mark.parametrize(
    ("sender", "receiver", "expected"),
    [(0, 1, [[0, 0], [1, 0], [0, 1]]), (2, 1, [[0, 1], [0, 0], [0, 1]]), (0, 3, [[1, 0], [1, 0], [0, 0]])],
)
def test_packets_cross_only_the_switches_between_two_hosts(
    sender: int, receiver: int, expected: list[list[int]]
) -> None:
    switches = [Switch(LINK), Switch(LINK, [0], parent=0, buffer_ms=3), Switch(LINK, [1], parent=0)]
    with Network([Site(LINK, [LINK] * 3, switches=switches), Site(LINK, [LINK])]) as network:
        send_datagrams(network, sender, receiver)
        assert [[*map(count_copies, link)] for link in network.read_traffic().switches] == expected


def test_shared_medium_carries_each_packet_between_two_members_twice() -> None:
    with Network([Site(UNLIMITED_LINK, [LINK] * 2, switches=[Switch(LINK, [0, 1], is_shared_medium=True)])]) as network:
        send_datagrams(network, 0, 1)
        command = ["tc", "-j", "-s", "qdisc", "show", "dev", "medium"]
        [queue] = json.loads(run_in_namespace(network.switches[0].namespace, command))
        # Two crossings of each datagram and of its refusal.
        assert (queue["kind"], count_copies(queue["bytes"])) == ("tbf", 3)
