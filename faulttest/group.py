"""The machines of one run, and their set-up and teardown."""

import itertools
import lzma
import re
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from datetime import datetime
from pathlib import Path
from typing import Any

from bench.concurrency import map_concurrently
from bench.network import Link, Network, Site
from faulttest.catalog import Catalog
from faulttest.history import Call, HistoryWriter, Phase, get_member_name
from faulttest.node import Node, VolumeCluster
from faulttest.settings import (
    PERMANENT_NODE_COUNT,
    SPARE_ADDRESS_COUNT,
    MachineProfile,
    has_admin_role,
    has_storage_role,
    list_sibling_pairs,
)

# Slow enough that the larger transfers last seconds, so that faults interrupt them.
NODE_LINK = Link(50, 50)
SITE_LINK = Link(200, 200)
# Before compression, for all daemons together. The end of each log is kept.
MAX_LOG_BYTES = 160 << 20
RESCUE_LOG_LINE = re.compile(rb"(?m)^(\S+) +INFO stored a copy that a removed device uploaded file_id=(\w+)")


class Group:
    def __init__(self, network: Network, machines: list[Node], history: HistoryWriter) -> None:
        self.network, self.machines, self.history = network, machines, history
        self.admin, self.clone_host = machines[0], machines[-1]
        self.catalog = Catalog()
        # The machine whose data the current round has destroyed, until the group has repaired the loss.
        self.damaged_node: Node | None = None
        # The machine whose volume has failed under its daemon. Neither clients nor audits use it.
        self.unreadable_node: Node | None = None
        # The machine whose device is being removed. Its daemon may still be running.
        self.removed_node: Node | None = None
        self.removed_device = ""
        # Running devices that are being removed without a loss of data, so the audits still count their copies.
        self.removal_targets: list[Node] = []
        self.last_used_token = ""
        self._serial_numbers = itertools.count()

    def allocate_number(self) -> int:
        return next(self._serial_numbers)

    def list_current_nodes(self) -> list[Node]:
        excluded_nodes = [self.unreadable_node, self.removed_node, *self.removal_targets]
        return [node for node in self.machines[:-1] if node.device and node not in excluded_nodes]

    def list_single_device_editors(self) -> list[Node]:
        nodes = self.list_current_nodes()
        return [
            node
            for node in nodes
            if not (has_admin_role(node.index) or has_storage_role(node.index))
            and sum(other.member == node.member for other in nodes) == 1
        ]

    def list_audited_nodes(self) -> list[Node]:
        return self.list_current_nodes() + self.removal_targets

    def list_current_device_ids(self) -> set[str]:
        """Asks the first admin. No fault may be active."""
        members = self.admin.run_command("members", phase=Phase.VERIFY).reply.get("members", [])
        return {device["device_id"] for member in members for device in member["devices"]}

    def list_unconfirmed_effects(self) -> list[dict[str, str]]:
        """Asks the first admin. No fault may be active."""
        return list(self.admin.run_command("unconfirmed", phase=Phase.VERIFY).reply.get("effects", []))

    def decide_entries(self, admin: Node, decision: str, device_id: str, *options: str, **context: Any) -> Call:
        """Runs `confirm` or `reject` after the review on which it depends. No fault may be active."""
        admin.run_command("unconfirmed", phase=Phase.VERIFY)
        return admin.run_command(decision, "--device", device_id, *options, phase=Phase.RESOLVE, **context)

    def find_node(self, device: str) -> Node | None:
        return next((node for node in self.list_current_nodes() if node.device == device), None)

    def select_admin(self, node: Node, seed: int) -> Node:
        """Returns an admin that may admit or remove the member of `node`. For another admin that needs the root key."""
        return self.admin if has_admin_role(node.index) else self.machines[seed % PERMANENT_NODE_COUNT]

    def admit_member(self, node: Node, admin: Node, phase: Phase) -> None:
        """Joins `node` as a new member. `node.device` stays empty on failure."""
        member = f"member{node.index}-{self.allocate_number()}"
        self._admit_device(node, admin, member, phase, member, *(["--admin"] if has_admin_role(node.index) else []))

    def admit_sibling(self, node: Node, first_node: Node, phase: Phase) -> None:
        """Joins `node` as a further device of the member of `first_node`."""
        self._admit_device(node, first_node, f"{first_node.member}/{self.allocate_number()}", phase, "--device")

    def admit_vacant_nodes(self, sibling_pairs: dict[int, int]) -> None:
        """A key of `sibling_pairs` joins the member of its value. Every other node becomes a new member."""
        vacant_nodes = [node for node in self.machines[:-1] if not node.device and node is not self.removed_node]
        first_nodes = [node for node in vacant_nodes if node.index not in sibling_pairs]
        map_concurrently(lambda node: self.admit_member(node, self.admin, Phase.VERIFY), first_nodes, 8)
        for index, first_index in sibling_pairs.items():
            self.machines[first_index].wait_until_ready()
            self.admit_sibling(self.machines[index], self.machines[first_index], Phase.VERIFY)
        if failed_indexes := [node.index for node in vacant_nodes if not node.device]:
            raise RuntimeError(f"nodes {failed_indexes} could not join although no fault is active")

    def request_removal(self, node: Node, admin: Node, phase: Phase, kill_after_s: float) -> None:
        """Removes the device of `node`, which is `removed_node`, or its member if that has no other device."""
        member = get_member_name(self.removed_device)
        has_sibling = any(other.member == member for other in self.list_current_nodes())
        arguments = ["remove", member, *(["--device", node.device_id, "--keep-admitted"] if has_sibling else [])]
        # Without --force, a pending share whose only copy is on the device would prevent the fault.
        admin.run_command(*arguments, "--force", phase=phase, kill_after_s=kill_after_s, devices=[self.removed_device])

    def _admit_device(self, node: Node, inviter: Node, device: str, phase: Phase, *invite_arguments: str) -> None:
        invitation = inviter.run_command("invite", *invite_arguments, phase=phase)
        if invitation.is_success:
            node.delete_data_directory()
            node.create_device(device, phase, "join", invitation.reply["token"])
            if node.device:
                self.last_used_token = invitation.reply["token"]


@contextmanager
def create_group(
    binary: Path,
    node_count: int,
    work_directory: Path,
    output_directory: Path,
    history: HistoryWriter,
    select_profile: Callable[[int], MachineProfile],
    max_site_count: int,
) -> Iterator[Group]:
    """Starts `node_count` devices, and prepares one more machine for clones. Saves the daemons' logs on exit."""
    site_count = min(max_site_count, node_count // 2)
    sites = [Site(SITE_LINK, [NODE_LINK] * len(range(site, node_count + 1, site_count))) for site in range(site_count)]
    with ExitStack() as cleanup:
        root = Path(cleanup.enter_context(tempfile.TemporaryDirectory(prefix="faulttest-", dir=work_directory)))
        network = cleanup.enter_context(Network(sites))
        cluster = VolumeCluster(network.hosts, [root / str(host.index) for host in network.hosts], binary)
        machines = [Node(host, cluster, history, select_profile(host.index)) for host in network.hosts]
        for host in (node.host for node in machines if node.is_roaming):
            network.add_spare_addresses(host, SPARE_ADDRESS_COUNT)
        for volume in (volume for node in machines for volume in node.volumes):
            volume.create_file_system()
            cleanup.callback(volume.unmount_image)
        cleanup.callback(_save_logs, cluster, output_directory, history)
        cleanup.callback(cluster.stop_processes)

        group = Group(network, machines, history)
        group.admin.create_device("admin", Phase.VERIFY, "init", "--group", "faulttest", "--name", "admin")
        if not group.admin.device:
            raise RuntimeError(f"{binary} init failed; the history has its error message")
        group.admin.wait_until_ready()
        group.admit_vacant_nodes(list_sibling_pairs(node_count))
        yield group


def _save_logs(cluster: VolumeCluster, output_directory: Path, history: HistoryWriter) -> None:
    for host in cluster.hosts:
        if (path := cluster.get_log_path(host)).exists():
            log = path.read_bytes()
            for message in set(re.findall(rb"panicked at .*\n.*", log)):
                history.record_event("crash", host.index, message=message.decode(errors="replace"))
            for timestamp, file_id in RESCUE_LOG_LINE.findall(log):
                age_s = time.time() - datetime.fromisoformat(timestamp.decode()).timestamp()
                history.record_event("rescue", host.index, history.get_time() - age_s, file_id=file_id.decode())
            tail = log[-(MAX_LOG_BYTES // len(cluster.hosts)) :]
            (output_directory / f"daemon-{host.index}.log.xz").write_bytes(lzma.compress(tail, preset=1))
