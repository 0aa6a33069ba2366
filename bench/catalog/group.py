"""A group with storage devices, and the measurements that its benchmarks share."""

import argparse
import os
import time
from collections.abc import Collection, Iterable
from pathlib import Path
from typing import NamedTuple

from bench.api import request_json
from bench.concurrency import wait_until
from bench.network import Host, Traffic
from bench.testbed import Testbed, create_parser

POLL_TIMEOUT_S = 5
# Lets a deferred announcement arrive, which takes up to 15 s.
ANNOUNCEMENT_DELAY_S = 16


class Share(NamedTuple):
    file_id: str
    saved_s: float


def create_catalog_parser(description: str | None) -> argparse.ArgumentParser:
    parser = create_parser(description)
    parser.add_argument("--node-mbit-s", type=float, default=100)
    parser.add_argument("--earlier-binary", type=Path, help="runs on every second node")
    parser.set_defaults(timeout_s=240)
    return parser


def sum_sent_bytes(before: Traffic, after: Traffic) -> tuple[int, int]:
    """Returns the bytes that all nodes have sent, and those that have left a site."""
    node_bytes = sum(new.up - old.up for old, new in zip(before.hosts, after.hosts, strict=True))
    return node_bytes, sum(new.up - old.up for old, new in zip(before.sites, after.sites, strict=True))


class StorageGroup:
    """Each daemon counts as a machine of its own."""

    def __init__(self, testbed: Testbed, arguments: argparse.Namespace, storage: Collection[Host]) -> None:
        self.cluster, self.timeout_s = testbed.get_cluster(), arguments.timeout_s
        self.workstations = [host for host in self.cluster.hosts if host not in storage]
        for host in self.cluster.hosts:
            role = ['storage_role = "storage"'] if host in storage else []
            lines = [f'machine = "machine{host.index}"', 'storage_repair_delay = "10s"', *role]
            self.cluster.config_lines[host.index] = lines
            if arguments.earlier_binary and host.index % 2:
                self.cluster.host_binaries[host.index] = arguments.earlier_binary.resolve()

    def save_file(self, host: Host, name: str, size_bytes: int) -> Share:
        path = self.cluster.directories[host.index] / name
        path.write_bytes(os.urandom(size_bytes))
        start = time.monotonic()
        file_id = request_json(self.cluster, host, "share", {"path": str(path)})["file_id"]
        route = f"share?file={file_id}&should_wait=true&timeout_seconds={POLL_TIMEOUT_S}"
        wait_until(lambda: request_json(self.cluster, host, route)["state"] == "saved", self.timeout_s, f"{name} saved")
        path.unlink()
        return Share(file_id, time.monotonic() - start)

    def sum_pinned_bytes(self, hosts: Iterable[Host]) -> int:
        return sum(request_json(self.cluster, host, "status")["pinned_bytes"] for host in hosts)

    def wait_until_settled(self) -> float:
        """Returns the seconds until only storage devices have pins."""
        description = "all pins on storage devices"
        return wait_until(lambda: not self.sum_pinned_bytes(self.workstations), self.timeout_s, description, 1)
