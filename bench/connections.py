"""The traffic of one machine's TCP connections, by the host at their other end."""

import re
import subprocess
from collections import Counter
from collections.abc import Iterable

from bench.network import Host

CONNECTION_PATTERN = re.compile(r":(\d+) +([\d.]+):(\d+) (.*)")


class ConnectionCounters:
    """A closed connection keeps the values of its last sample."""

    def __init__(self, address: str, hosts: Iterable[Host]) -> None:
        self._address = address
        self._indices = {host.address: host.index for host in hosts}
        self._details: dict[tuple[str, str, str], str] = {}

    def sample_connections(self) -> None:
        self.add_sample(subprocess.check_output(["ss", "-HtinO", "src", self._address], text=True))

    def add_sample(self, ss_output: str) -> None:
        for port, address, peer_port, details in CONNECTION_PATTERN.findall(ss_output):
            if address in self._indices:
                self._details[port, address, peer_port] = details

    def sum_by_host(self, counter_name: str) -> Counter[int]:
        """`counter_name` is a field of `ss --info`, such as `bytes_received`."""
        totals: Counter[int] = Counter()
        pattern = re.compile(rf"\b{counter_name}:(\d+)")
        for (_, address, _), details in self._details.items():
            if match := pattern.search(details):
                totals[self._indices[address]] += int(match[1])
        return totals
