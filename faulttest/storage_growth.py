"""A new storage device takes its share of the pins under load and faults, while a sharer watches a delivery."""

import itertools
import random
import shutil
import threading
import time
from collections.abc import Iterator
from functools import partial

from bench.concurrency import map_concurrently
from faulttest import settings
from faulttest.audit import audit_copies
from faulttest.catalog import SharedFile
from faulttest.driver import RoundDriver, RoundResult
from faulttest.group import Group
from faulttest.history import Phase
from faulttest.load import start_load
from faulttest.node import Node
from faulttest.outputs import describe_content
from faulttest.recovery import REPAIR_TIMEOUT_S, VERIFY_TIMEOUT_S, poll_until
from faulttest.schedule import Fault
from faulttest.stores import hash_pin
from faulttest.workload import Workload, describe_source, retract_file

SITE_COUNT = 3
# One in each site. They are replaced in turn.
STORAGE_NODE_INDEXES = (3, 6, 8)
RECIPIENT_NODE_INDEXES = (2, 4)
FILE_COUNT = 24
FILE_SIZE_RANGE = (2_000_000, 4_000_000)
SENT_SIZE_RANGE = (20_000_000, 30_000_000)
FAULT_NAMES = ["kill", "pause", "offline", "power_loss"]
FAULT_DURATIONS_S = [0.1, 1, 3]
FAULTS_PER_NODE = 4
# Leaves each machine the time to start a move between two faults.
FAULT_INTERVAL_S = 8
DELIVERY_POLL_INTERVAL_S = 0.2


def select_profile(node_index: int) -> settings.MachineProfile:
    role = {"storage_role": "storage"} if node_index in STORAGE_NODE_INDEXES else {}
    return settings.MachineProfile(settings.COMMON_SETTINGS | role)


class StorageGrowthDriver(RoundDriver):
    def iterate_rounds(self) -> Iterator[RoundResult]:
        for index, node_index in enumerate(itertools.cycle(reversed(STORAGE_NODE_INDEXES))):
            fault_count = self._run_round(self._group.machines[node_index], f"{self._seed}/{index}")
            yield RoundResult(f"round {index} (new storage device on node {node_index})", fault_count)

    def _run_round(self, new_node: Node, seed: str) -> int:
        """Returns the number of faults."""
        group, workload, rng = self._group, self._workload, random.Random(seed)
        self._retire_device(new_node)
        sizes = [rng.randint(*FILE_SIZE_RANGE) for _ in range(FILE_COUNT)]
        files = [
            workload.share_permanent_file(group.admin, size, rng, VERIFY_TIMEOUT_S, Phase.VERIFY) for size in sizes
        ]
        workstations = [node for node in group.list_current_nodes() if node.index not in STORAGE_NODE_INDEXES]
        poll_until(
            lambda: not any(sum_pinned_bytes(node, files) for node in workstations),
            time.monotonic() + REPAIR_TIMEOUT_S,
            1,
        )

        group.admit_member(new_node, group.admin, Phase.VERIFY)
        delivery = WatchedDelivery(group, workload, rng)
        faults = [fault for index in STORAGE_NODE_INDEXES + RECIPIENT_NODE_INDEXES for fault in plan_faults(index, rng)]
        order = tuple(node.index for node in rng.sample(group.machines, len(group.machines)))
        partition = Fault("split", rng.uniform(5, 20), FAULT_INTERVAL_S, order, rng.getrandbits(32))
        with start_load(group, workload, workstations, faults, seed) as load:
            load.start_task(partial(delivery.poll_states, load.stop_event))
            load.run_partition(partition)
        self._recovery.measure_convergence("heal")
        delivery.finish_delivery()
        self._recovery.restore_group()
        self._wait_for_balance(new_node)
        self._recovery.verify_files(is_exhaustive=False)
        map_concurrently(workload.outputs.inspect_directory, group.machines, 2)
        return len(faults) + 1

    def _retire_device(self, node: Node) -> None:
        group = self._group
        if node.run_command("drain", "--timeout", VERIFY_TIMEOUT_S, phase=Phase.VERIFY).is_success:
            audit_copies(group, group.catalog.list_live_files("saved"), "drain", excluded_node=node)
        group.admin.run_command("remove", node.member, phase=Phase.VERIFY, devices=[node.device])
        node.retire_device()
        self._recovery.measure_convergence("removal")
        self._recovery.confirm_remaining_entries()

    def _wait_for_balance(self, new_node: Node) -> None:
        group, start = self._group, self._group.history.get_time()
        files = group.catalog.list_live_files("saved")
        pinned_bytes: dict[int, int] = {}

        def is_balanced() -> bool:
            pinned_bytes.update(
                {index: sum_pinned_bytes(group.machines[index], files) for index in STORAGE_NODE_INDEXES}
            )
            return pinned_bytes[new_node.index] >= settings.MIN_BALANCE_RATIO * sum(pinned_bytes.values()) / SITE_COUNT

        poll_until(is_balanced, time.monotonic() + REPAIR_TIMEOUT_S, 1)
        group.history.record_event("balance", new_node.index, start, pinned_bytes=pinned_bytes)
        audit_copies(group, files, "balance")


def sum_pinned_bytes(node: Node, files: list[SharedFile]) -> int:
    """Omits the files with three copies, which need a workstation or every storage device."""
    pinned_files = (file for file in files if file.copy_count == 2 and hash_pin(node, file.file_id, file.size_bytes))
    return sum(file.size_bytes for file in pinned_files)


def plan_faults(node_index: int, rng: random.Random) -> list[Fault]:
    offsets_s = [FAULT_INTERVAL_S * (index + rng.uniform(0.1, 0.5)) for index in range(FAULTS_PER_NODE)]
    return [
        Fault(rng.choice(FAULT_NAMES), offset_s, rng.choice(FAULT_DURATIONS_S), (node_index,), rng.getrandbits(32))
        for offset_s in offsets_s
    ]


class WatchedDelivery:
    """Sends a file that no client knows, so each recipient has one output, which nobody deletes."""

    def __init__(self, group: Group, workload: Workload, rng: random.Random) -> None:
        self._group, self._sharer = group, group.admin
        nodes, name = [group.machines[index] for index in RECIPIENT_NODE_INDEXES], f"inbox-{group.allocate_number()}"
        self._inboxes = {node: node.volume.path / name for node in nodes}
        self._subscription_ids = {}
        for node, inbox in self._inboxes.items():
            inbox.mkdir()
            node.volume.sync_file_system()
            self._subscription_ids[node] = node.run_command("subscribe", inbox, "--addressed").reply["rule_id"]
        self._file = file = workload.create_source(self._sharer, rng.randint(*SENT_SIZE_RANGE), rng)
        options = ["--to", ",".join(node.member for node in nodes), "--copies", file.copy_count, "--no-wait"]
        source = describe_source(file, file.source_path)
        call = self._sharer.run_command("share", file.source_path, *options, phase=Phase.VERIFY, source=source)
        file.file_id = call.reply["file_id"]

    def poll_states(self, stop_event: threading.Event) -> None:
        while not stop_event.wait(DELIVERY_POLL_INTERVAL_S):
            self._audit_delivery()

    def finish_delivery(self) -> None:
        """No fault may be active."""
        self._audit_delivery("--wait", "--timeout", REPAIR_TIMEOUT_S)
        self._group.catalog.add_file(self._file)
        retract_file(self._sharer, self._file, Phase.VERIFY)
        for node, inbox in self._inboxes.items():
            node.run_command("unsubscribe", self._subscription_ids[node], phase=Phase.VERIFY)
            shutil.rmtree(inbox)

    def _audit_delivery(self, *options: object) -> None:
        """Reads the outputs after the reply, so the output of a device that it calls verified has to be complete."""
        file = self._file
        call = self._sharer.run_command("delivery", file.file_id, *options, kill_after_s=2 * REPAIR_TIMEOUT_S)
        self._group.history.record_event(
            "delivery_audit",
            None,
            call.start,
            file_id=file.file_id,
            is_final=bool(options),
            exit_code=call.exit_code,
            states={row["device_id"]: row["state"] for row in call.reply.get("devices", [])},
            has_output={
                node.device_id: describe_content(node, inbox / file.name, has_root_mtime=False) == file.content
                for node, inbox in self._inboxes.items()
            },
        )
