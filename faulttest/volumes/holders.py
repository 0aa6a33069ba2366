"""Two storage devices have the only copies of some files. One of them fails, or an admin retires them."""

import random
import time

from bench.concurrency import map_concurrently
from faulttest.audit import find_copies
from faulttest.catalog import SharedFile
from faulttest.group import Group
from faulttest.history import Phase
from faulttest.node import Node
from faulttest.recovery import REPAIR_TIMEOUT_S, VERIFY_TIMEOUT_S, Recovery, poll_until
from faulttest.settings import PERMANENT_NODE_COUNT, has_storage_role
from faulttest.stores import hash_copy, hash_pin, tear_copies
from faulttest.turnover.removals import RemovalRequest
from faulttest.workload import Workload

CASES = ["remove_beside_dead_holder", "dead_disk", "remove_both_holders", "torn_restore", "remove_beside_torn_holder"]
FILE_COUNT = 4
FILE_SIZE_RANGE = (100_000, 3_000_000)


class HolderRound:
    def __init__(self, group: Group, workload: Workload, recovery: Recovery, rng: random.Random) -> None:
        self._group, self._history, self._recovery = group, group.history, recovery
        self._admins = rng.sample(group.machines[:PERMANENT_NODE_COUNT], PERMANENT_NODE_COUNT)
        self._holders = rng.sample([node for node in group.list_current_nodes() if has_storage_role(node.index)], 2)
        self._files = [self._save_file(workload, rng) for _ in range(FILE_COUNT)]
        self._hashes = {
            file.file_id: next(iter(find_copies(group, file, group.list_current_nodes()).values()), "")
            for file in self._files
        }

    def run_round(self, case: str) -> None:
        group, (holder, other_holder) = self._group, self._holders
        self._delete_other_copies()
        start, device = self._history.get_time(), holder.device

        def record_fault(is_destructive: bool) -> None:
            self._history.record_event(
                "fault", holder.index, start, name=case, device=device, is_destructive=is_destructive
            )

        match case:
            case "dead_disk":
                group.unreadable_node = holder
                holder.volume.fail_file_system()
                record_fault(True)
                self._recovery.wait_for_repair([])
                holder.kill_daemon()
                holder.volume.unmount_image()
                holder.volume.mount_image()
                holder.start_daemon()
                group.unreadable_node = None
                self._recovery.measure_convergence("heal")
            case "torn_restore":
                group.damaged_node = holder
                holder.kill_daemon()
                tear_copies(holder)
                holder.start_daemon()
                record_fault(True)
                self._recovery.measure_convergence("heal")
            case "remove_beside_dead_holder":
                holder.kill_daemon()
                self._request_removals([other_holder], dead_nodes=[holder])
                record_fault(False)
                self._retire_machines([other_holder], dead_nodes=[holder])
            case "remove_beside_torn_holder":
                group.damaged_node = holder
                tear_copies(holder)
                record_fault(True)
                self._request_removals([other_holder], dead_nodes=[])
                self._retire_machines([other_holder], dead_nodes=[])
            case "remove_both_holders":
                self._request_removals(self._holders, dead_nodes=[])
                record_fault(False)
                self._retire_machines(self._holders, dead_nodes=[])
        self._recovery.restore_group()

    def _save_file(self, workload: Workload, rng: random.Random) -> SharedFile:
        file = workload.create_source(self._admins[0], rng.randint(*FILE_SIZE_RANGE), rng)
        file.copy_count = len(self._holders)
        workload.share_source(self._admins[0], file, "--timeout", VERIFY_TIMEOUT_S, phase=Phase.VERIFY)
        return file

    def _delete_other_copies(self) -> None:
        """Waits until the pins have moved to the storage devices, and deletes the cache that they leave."""
        nodes = [node for node in self._group.list_current_nodes() if node not in self._holders]
        copies = [(node, file.file_id, file.size_bytes) for node in nodes for file in self._files]
        poll_until(lambda: not any(hash_pin(*copy) for copy in copies), time.monotonic() + VERIFY_TIMEOUT_S, 0.5)
        for node, file_id, size_bytes in copies:
            if hash_copy(node, file_id, size_bytes):
                node.run_command("unseed", file_id, phase=Phase.VERIFY)
                node.run_command("gc", phase=Phase.VERIFY)
        self._recovery.measure_convergence("preparation")

    def _audit_copies(self, trigger: str, excluded_nodes: list[Node]) -> None:
        """Counts cache too, because a seeder's confirmation is as good as that of a pin."""
        nodes = [node for node in self._group.list_audited_nodes() if node not in excluded_nodes]
        holders = {
            file.file_id: [
                node.index
                for node in nodes
                if hash_copy(node, file.file_id, file.size_bytes) == self._hashes[file.file_id]
            ]
            for file in self._files
        }
        self._history.record_event("retirement_audit", trigger=trigger, holders=holders)

    def _request_removals(self, targets: list[Node], dead_nodes: list[Node]) -> None:
        """Each admin removes one of `targets` at the same time, without `--force`."""
        self._group.removal_targets = targets
        requests = [
            RemovalRequest(admin, [node], [node.member]) for admin, node in zip(self._admins, targets, strict=False)
        ]
        calls = map_concurrently(RemovalRequest.send_request, requests, len(requests))
        if removed_nodes := [node for node, call in zip(targets, calls, strict=True) if call.is_success]:
            self._audit_copies("remove", removed_nodes + dead_nodes)

    def _retire_machines(self, targets: list[Node], dead_nodes: list[Node]) -> None:
        """Forces the removals, and erases each machine as soon as an admin calls that safe. Restarts `dead_nodes`."""
        group, admin, start = self._group, self._admins[0], self._history.get_time()
        for node in targets:
            if node.device_id in group.list_current_device_ids():
                RemovalRequest(group.admin, [node], [node.member]).send_request("--force", phase=Phase.VERIFY)

        def erase_safe_machines() -> bool:
            fleet = admin.run_command("status", phase=Phase.VERIFY).reply.get("fleet") or {}
            devices = fleet.get("removed_devices", [])
            safe_ids = {device["device_id"] for device in devices if device["is_safe_to_erase"]}
            if safe_nodes := [node for node in targets if node.device and node.device_id in safe_ids]:
                self._audit_copies("erasure", targets + dead_nodes)
            for node in safe_nodes:
                node.retire_device()
            return not any(node.device for node in targets)

        poll_until(erase_safe_machines, time.monotonic() + REPAIR_TIMEOUT_S, 0.2)
        self._history.record_event(
            "retirement", None, start, unsafe_nodes=[node.index for node in targets if node.device]
        )
        for node in targets:
            if node.device:
                node.retire_device()
        for node in dead_nodes:
            node.start_daemon()
        group.removal_targets = []
        self._recovery.measure_convergence("removal")
