"""The machines of one run, and their set-up and teardown."""

import itertools
import lzma
import re
import tempfile
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

from bench.concurrency import map_concurrently
from bench.network import Link, Network, Site
from faulttest.catalog import Catalog
from faulttest.history import HistoryWriter, Phase
from faulttest.node import Node, VolumeCluster

# Slow enough that the larger transfers last seconds, so that faults interrupt them.
NODE_LINK = Link(50, 50)
SITE_LINK = Link(200, 200)
# Before compression, for all daemons together. The end of each log is kept.
MAX_LOG_BYTES = 160 << 20


class Group:
    def __init__(self, network: Network, machines: list[Node], history: HistoryWriter) -> None:
        self.network, self.machines, self.history = network, machines, history
        self.admin, self.clone_host = machines[0], machines[-1]
        self.catalog = Catalog()
        # The machine whose data the current round has destroyed, until the group has repaired the loss.
        self.damaged_node: Node | None = None
        # The machine whose member is being removed. Its daemon may still be running.
        self.removed_node: Node | None = None
        self.removed_member = ""
        self._serial_numbers = itertools.count()

    def allocate_number(self) -> int:
        return next(self._serial_numbers)

    def list_current_nodes(self) -> list[Node]:
        return [node for node in self.machines[:-1] if node.member and node is not self.removed_node]

    def find_node(self, member: str) -> Node | None:
        return next((node for node in self.list_current_nodes() if node.member == member), None)

    def admit_member(self, node: Node, phase: Phase) -> None:
        """Joins `node` as a new member. `node.member` stays empty on failure."""
        member = f"member{node.index}-{self.allocate_number()}"
        invitation = self.admin.run_command("invite", member, phase=phase)
        if invitation.is_success:
            node.delete_data_directory()
            node.create_device(member, phase, "join", invitation.reply["token"])

    def admit_vacant_nodes(self) -> None:
        vacant_nodes = [node for node in self.machines[:-1] if not node.member and node is not self.removed_node]
        map_concurrently(lambda node: self.admit_member(node, Phase.VERIFY), vacant_nodes, 8)
        if failed_indexes := [node.index for node in vacant_nodes if not node.member]:
            raise RuntimeError(f"nodes {failed_indexes} could not join although no fault is active")


@contextmanager
def create_group(
    binary: Path, node_count: int, work_directory: Path, output_directory: Path, history: HistoryWriter
) -> Iterator[Group]:
    """Starts `node_count` members, and prepares one more machine for clones. Saves the daemons' logs on exit."""
    site_count = min(6, node_count // 2)
    sites = [Site(SITE_LINK, [NODE_LINK] * len(range(site, node_count + 1, site_count))) for site in range(site_count)]
    with ExitStack() as cleanup:
        root = Path(cleanup.enter_context(tempfile.TemporaryDirectory(prefix="faulttest-", dir=work_directory)))
        network = cleanup.enter_context(Network(sites))
        cluster = VolumeCluster(network.hosts, [root / str(host.index) for host in network.hosts], binary)
        machines = [Node(host, cluster, history) for host in network.hosts]
        for node in machines:
            node.volume.create_file_system()
            cleanup.callback(node.volume.unmount_image)
        cleanup.callback(_save_logs, cluster, output_directory, history)
        cleanup.callback(cluster.stop_processes)

        group = Group(network, machines, history)
        group.admin.create_device("admin", Phase.VERIFY, "init", "--group", "faulttest", "--name", "admin")
        if not group.admin.member:
            raise RuntimeError(f"{binary} init failed; the history has its error message")
        cluster.wait_until_ready(group.admin.host)
        group.admit_vacant_nodes()
        yield group


def _save_logs(cluster: VolumeCluster, output_directory: Path, history: HistoryWriter) -> None:
    for host in cluster.hosts:
        if (path := cluster.get_log_path(host)).exists():
            log = path.read_bytes()
            for message in set(re.findall(rb"panicked at .*\n.*", log)):
                history.record_event("crash", host.index, message=message.decode(errors="replace"))
            tail = log[-(MAX_LOG_BYTES // len(cluster.hosts)) :]
            (output_directory / f"daemon-{host.index}.log.xz").write_bytes(lzma.compress(tail, preset=1))
