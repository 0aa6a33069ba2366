"""The actions and observations that both kinds of round use."""

import random
import time
from dataclasses import dataclass
from pathlib import Path

from faulttest.catalog import SharedFile
from faulttest.content import delete_path
from faulttest.faults import inject_fault
from faulttest.group import Group
from faulttest.history import Phase
from faulttest.node import Node
from faulttest.recovery import REPAIR_TIMEOUT_S, VERIFY_TIMEOUT_S, poll_until
from faulttest.schedule import Fault
from faulttest.settings import has_storage_role
from faulttest.stores import hash_copy
from faulttest.volume import sync_path
from faulttest.workload import Workload

UNMOUNT_TIMEOUT_S = 30
PEAK_FRACTION_RANGE = (0.3, 0.5)
PEAK_TIMEOUT_S = 20


@dataclass
class Subject:
    """One device, with one case and one output path on its external volume."""

    group: Group
    node: Node
    case: str
    file: SharedFile
    rng: random.Random
    is_offline: bool = False

    def __post_init__(self) -> None:
        self.root: Path = self.node.external_volume.path / f"case-{self.group.allocate_number()}"
        self.path = self.root / "queued" / "output"
        self.path.parent.mkdir(parents=True)
        self.node.external_volume.sync_file_system()

    def record_event(self, kind: str, start: float | None = None, **details: object) -> None:
        details |= {"case": self.case, "file_id": self.file.file_id}
        self.group.history.record_event(kind, self.node.index, start, **details)

    def get_completed_bytes(self) -> int:
        transfers = self.node.run_command("transfers").reply.get("transfers", [])
        return int(sum(item["completed_bytes"] for item in transfers if item["file_id"] == self.file.file_id))

    def wait_for_peak(self) -> None:
        peak_bytes = self.rng.uniform(*PEAK_FRACTION_RANGE) * self.file.size_bytes
        poll_until(lambda: self.get_completed_bytes() >= peak_bytes, time.monotonic() + PEAK_TIMEOUT_S, 0.1)

    def set_offline(self, is_offline: bool) -> None:
        if is_offline != self.is_offline:
            self.group.network.set_host_offline(self.node.host, is_offline)
            self.is_offline = is_offline

    def restart_daemon(self, fault_name: str) -> None:
        """Returns once the new daemon answers. A power loss ends with the machine online."""
        if fault_name == "power_loss" and self.is_offline:
            self.node.pause_daemon()
            self.set_offline(False)
        inject_fault(self.group, Fault(fault_name, 0, self.rng.uniform(0.1, 2), (self.node.index,), 0))
        poll_until(lambda: self.node.run_command("status").is_success, time.monotonic() + VERIFY_TIMEOUT_S, 0.1)

    def unmount_volume(self) -> None:
        """Records how long the volume is busy. If it stays so, a kill of the daemon frees it."""
        start, volume = self.group.history.get_time(), self.node.external_volume
        poll_until(volume.try_unmount, time.monotonic() + UNMOUNT_TIMEOUT_S, 0.1)
        self.record_event("unmount", start)
        if not volume.try_unmount():
            self.node.kill_daemon()
            volume.unmount_image()
            self.node.start_daemon()

    def delete_directory(self) -> None:
        delete_path(self.root)
        sync_path(self.root.parent)


def save_file(group: Group, workload: Workload, size_bytes: int, is_directory: bool, rng: random.Random) -> SharedFile:
    """Shares from a storage device, so that the subjects get as few pins as possible."""
    sharer = rng.choice([node for node in group.list_current_nodes() if has_storage_role(node.index)])
    file = workload.create_source(sharer, size_bytes, rng, "", is_directory)
    file.copy_count = 2
    workload.share_source(sharer, file, "--timeout", VERIFY_TIMEOUT_S, phase=Phase.VERIFY)
    return file


def clear_workstations(group: Group, files: list[SharedFile]) -> None:
    """Returns once only storage devices have copies of `files`. The fetch of a holder would transfer nothing."""
    nodes = [node for node in group.list_current_nodes() if not has_storage_role(node.index)]

    def list_holders() -> list[Node]:
        return [node for node in nodes if any(hash_copy(node, file.file_id, file.size_bytes) for file in files)]

    def collect_garbage() -> bool:
        holders = list_holders()
        for node in holders:
            node.run_command("gc", phase=Phase.VERIFY)
        return not holders

    # The first pin is on a near device, and moves to a storage device by itself.
    poll_until(collect_garbage, time.monotonic() + REPAIR_TIMEOUT_S, 1)
    if holders := list_holders():
        raise TimeoutError(f"workstations {[node.index for node in holders]} keep copies after {REPAIR_TIMEOUT_S} s")


def list_workstations(group: Group, rng: random.Random) -> list[Node]:
    """In random order."""
    nodes = [node for node in group.list_current_nodes() if not has_storage_role(node.index)]
    return rng.sample(nodes, len(nodes))
