"""Network faults, as policy-routing rules on the site routers. Packets are dropped silently."""

import itertools
import random
from collections.abc import Iterable, Iterator
from contextlib import contextmanager

from bench.cluster import PORT
from bench.network import Host, Network, run_batch
from faulttest.schedule import Fault


def list_blocked_pairs(partition: Fault, hosts: list[Host]) -> list[tuple[Host, Host]]:
    """Returns the (source, destination) pairs whose packets `partition` drops."""
    order = [hosts[index] for index in partition.nodes]
    boundary = random.Random(partition.seed).randint(2, len(order) // 2)
    minority, majority = order[:boundary], order[boundary:]
    match partition.name:
        case "one_way":
            return list(itertools.product(minority, majority))
        case "outbound_only":
            return list(itertools.product(order, minority))
        case "bridge":
            majority.pop()  # This host reaches both sides.
        case "site":
            minority = [host for host in order if host.site_index == order[0].site_index]
            majority = [host for host in order if host not in minority]
    return [*itertools.product(minority, majority), *itertools.product(majority, minority)]


@contextmanager
def apply_partition(network: Network, partition: Fault) -> Iterator[None]:
    pairs = list_blocked_pairs(partition, network.hosts)
    # Dropping only packets to the listening port leaves the connections that the destination dials intact.
    selector = f"ipproto 6 dport {PORT}" if partition.name == "outbound_only" else ""
    _change_rules(network, "add", pairs, selector)
    yield
    _change_rules(network, "delete", pairs, selector)


@contextmanager
def isolate_hosts(network: Network, hosts: list[Host]) -> Iterator[list[tuple[int, int]]]:
    """Cuts `hosts` off from all others, and yields the indexes of the blocked pairs."""
    others = [host for host in network.hosts if host not in hosts]
    pairs = [*itertools.product(hosts, others), *itertools.product(others, hosts)]
    _change_rules(network, "add", pairs, "")
    yield [(source.index, destination.index) for source, destination in pairs]
    _change_rules(network, "delete", pairs, "")


def _change_rules(network: Network, verb: str, pairs: Iterable[tuple[Host, Host]], selector: str) -> None:
    lines_by_router: dict[str, list[str]] = {}
    for source, destination in pairs:
        for sender, receiver in itertools.product(network.list_addresses(source), network.list_addresses(destination)):
            rule = f"rule {verb} priority 200 from {sender} to {receiver} {selector} blackhole"
            lines_by_router.setdefault(network.routers[source.site_index], []).append(rule)
    for router, lines in lines_by_router.items():
        run_batch(router, "ip", lines)
