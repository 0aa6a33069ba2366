"""Measures what plain TCP carries into and out of each machine.

A machine never sends and receives at once: acknowledgements would queue behind data, and the result would be too low.
"""

import os
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from typing import NamedTuple

from bench.network import Host, Link
from bench.rendezvous import Rendezvous
from bench.report import Result

PORT = 7418
FLOW_COUNT = 4
# A ring of odd length needs three phases.
PHASE_COUNT = 3
# The share of a phase that is left out for slow start.
WARMUP_FRACTION = 0.25
SOCKET_TIMEOUT_S = 30
OBSERVED_SAMPLE_COUNT = 5


class Transfer(NamedTuple):
    sender: Host
    receiver: Host
    phase_index: int


def plan_transfers(hosts: list[Host]) -> list[Transfer]:
    """Each host sends to the next host of its site that has the same nominal link, if there is one."""
    transfers = []
    for sender in hosts:
        ring = [host for host in hosts if (host.site_index, host.link) == (sender.site_index, sender.link)]
        index = ring.index(sender)
        if index + 1 < len(ring):
            transfers.append(Transfer(sender, ring[index + 1], index % 2))
        elif index:
            transfers.append(Transfer(sender, ring[0], PHASE_COUNT - 1))
    return transfers


def compute_links(hosts: list[Host], flows: list[tuple[int, int, float]]) -> dict[int, Link]:
    """`flows` holds (sender, receiver, Mbit/s). A host without flows keeps its nominal link, which none exceeds."""
    links = {}
    for host in hosts:
        up_mbit_s = sum(mbit_s for sender, _, mbit_s in flows if sender == host.index) or host.link.up_mbit_s
        down_mbit_s = sum(mbit_s for _, receiver, mbit_s in flows if receiver == host.index) or host.link.down_mbit_s
        links[host.index] = Link(min(up_mbit_s, host.link.up_mbit_s), min(down_mbit_s, host.link.down_mbit_s))
    return links


def raise_links_to_observed(hosts: list[Host], links: dict[int, Link], samples: list[list[Result]]) -> dict[int, Link]:
    """A short measurement can be too low. Raises each rate to the best that the trial's `samples` show for it."""
    raised = dict(links)
    for start_index in range(min(map(len, samples)) - OBSERVED_SAMPLE_COUNT):
        up_mbit_s, down_mbit_s = [0.0] * len(hosts), [0.0] * len(hosts)
        for receiver, series in enumerate(samples):
            start, end = series[start_index], series[start_index + OBSERVED_SAMPLE_COUNT]
            for sender, end_bytes in end["received_bytes"].items():
                byte_count = end_bytes - start["received_bytes"].get(sender, 0)
                mbit_s = byte_count * 8 / 1e6 / (end["time_s"] - start["time_s"])
                up_mbit_s[int(sender)] += mbit_s
                down_mbit_s[receiver] += mbit_s
        for index, host in enumerate(hosts):
            raised[index] = Link(
                max(raised[index].up_mbit_s, min(up_mbit_s[index], host.link.up_mbit_s)),
                max(raised[index].down_mbit_s, min(down_mbit_s[index], host.link.down_mbit_s)),
            )
    return raised


def measure_links(rendezvous: Rendezvous, hosts: list[Host], local: Host, duration_s: float) -> dict[int, Link]:
    """Every machine calls this. Returns the goodput of each host's link."""
    transfers, phase_s, block = plan_transfers(hosts), duration_s / PHASE_COUNT, os.urandom(1 << 20)

    def send_flow(transfer: Transfer) -> None:
        connection = socket.create_connection((transfer.receiver.address, PORT), SOCKET_TIMEOUT_S)
        time.sleep(max(0, start_time + transfer.phase_index * phase_s - time.time()))
        with connection, suppress(ConnectionError):  # The receiver ends the flow.
            while True:
                connection.sendall(block)

    def receive_flow(transfer: Transfer) -> tuple[int, int, float]:
        buffer, received_bytes = bytearray(len(block)), 0
        with listener.accept()[0] as connection:
            connection.settimeout(duration_s + SOCKET_TIMEOUT_S)
            while (elapsed_s := time.time() - start_time - transfer.phase_index * phase_s) < phase_s:
                byte_count = connection.recv_into(buffer)
                if elapsed_s >= WARMUP_FRACTION * phase_s:
                    received_bytes += byte_count
        return transfer.sender.index, local.index, received_bytes * 8 / 1e6 / ((1 - WARMUP_FRACTION) * phase_s)

    with socket.create_server((local.address, PORT)) as listener, ThreadPoolExecutor(2 * FLOW_COUNT) as pool:
        listener.settimeout(SOCKET_TIMEOUT_S)
        start_time = rendezvous.wait_for_start("calibration_start")
        senders = pool.map(send_flow, [transfer for transfer in transfers if transfer.sender == local] * FLOW_COUNT)
        incoming = [transfer for transfer in transfers if transfer.receiver == local]
        flows = list(pool.map(receive_flow, incoming * FLOW_COUNT))
        list(senders)
    return compute_links(hosts, [flow for row in rendezvous.exchange_values("flows", flows) for flow in row])
