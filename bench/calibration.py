"""Measures what plain TCP carries into and out of each machine while all of them send to their neighbours."""

import os
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

from bench.network import Host, Link
from bench.rendezvous import Rendezvous

PORT = 7418
FLOW_COUNT = 8
# The share of the duration that is left out for slow start.
WARMUP_FRACTION = 0.25
SOCKET_TIMEOUT_S = 30


def list_receivers(hosts: list[Host], sender: Host) -> list[Host]:
    """Returns one host per flow: the next hosts of the sender's site that have the same nominal link."""
    ring = [host for host in hosts if (host.site_index, host.link) == (sender.site_index, sender.link)]
    if len(ring) == 1:
        return []
    return [ring[(ring.index(sender) + 1 + flow % (len(ring) - 1)) % len(ring)] for flow in range(FLOW_COUNT)]


def compute_links(hosts: list[Host], flows: list[tuple[int, int, float]]) -> dict[int, Link]:
    """`flows` holds (sender, receiver, Mbit/s). A host without flows keeps its nominal link, which none exceeds."""
    links = {}
    for host in hosts:
        up_mbit_s = sum(mbit_s for sender, _, mbit_s in flows if sender == host.index) or host.link.up_mbit_s
        down_mbit_s = sum(mbit_s for _, receiver, mbit_s in flows if receiver == host.index) or host.link.down_mbit_s
        links[host.index] = Link(min(up_mbit_s, host.link.up_mbit_s), min(down_mbit_s, host.link.down_mbit_s))
    return links


def measure_links(rendezvous: Rendezvous, hosts: list[Host], local: Host, duration_s: float) -> dict[int, Link]:
    """Every machine calls this. Returns the goodput of each host's link."""
    indices = {host.address: host.index for host in hosts}
    receivers, block = list_receivers(hosts, local), os.urandom(1 << 20)

    def send_flow(receiver: Host) -> None:
        connection = socket.create_connection((receiver.address, PORT), SOCKET_TIMEOUT_S, (local.address, 0))
        with connection, suppress(ConnectionError):  # The receiver ends the flow.
            while True:
                connection.sendall(block)

    def receive_flow(_: Host) -> tuple[int, int, float]:
        connection, (address, _port) = listener.accept()
        connection.settimeout(SOCKET_TIMEOUT_S)
        buffer, received_bytes = bytearray(len(block)), 0
        with connection:
            while (elapsed_s := time.time() - start_time) < duration_s:
                byte_count = connection.recv_into(buffer)
                if elapsed_s >= WARMUP_FRACTION * duration_s:
                    received_bytes += byte_count
        return indices[address], local.index, received_bytes * 8 / 1e6 / ((1 - WARMUP_FRACTION) * duration_s)

    with socket.create_server((local.address, PORT)) as listener, ThreadPoolExecutor(2 * FLOW_COUNT) as pool:
        listener.settimeout(SOCKET_TIMEOUT_S)
        start_time = rendezvous.wait_for_start("calibration_start")
        senders = pool.map(send_flow, receivers)
        flows = list(pool.map(receive_flow, receivers))
        list(senders)
    return compute_links(hosts, [flow for row in rendezvous.exchange_values("flows", flows) for flow in row])
