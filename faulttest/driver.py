"""Runs rounds of load and faults, each followed by a heal and a recovery."""

import itertools
import random
import sys
import threading
import time
from collections import deque
from concurrent.futures import ThreadPoolExecutor

from bench.concurrency import map_concurrently
from faulttest.faults import get_backup_path, inject_fault
from faulttest.group import Group
from faulttest.partitions import apply_partition, list_blocked_pairs
from faulttest.recovery import Recovery
from faulttest.schedule import Fault, Round, plan_rounds
from faulttest.workload import CLIENTS_PER_NODE, Workload

# An old disk is a backup from this many rounds before the round that restores it.
BACKUP_AGE_ROUNDS = 2


class Driver:
    def __init__(self, group: Group, seed: int) -> None:
        self._group, self._history, self._seed = group, group.history, seed
        self._workload = Workload(group)
        self._recovery = Recovery(group, self._workload, random.Random(f"{seed}/recovery"))
        self._nodes_by_activity = random.Random(f"{seed}/activity").sample(group.machines, len(group.machines))

    def run_rounds(self, duration_s: float, min_fault_count: int) -> None:
        """Runs until both limits are reached, then verifies every saved file."""
        self._recovery.measure_convergence("start")
        deadline, fault_count = time.monotonic() + duration_s, 0
        plans = plan_rounds(self._seed, len(self._group.machines) - 1)
        upcoming_plans = deque(itertools.islice(plans, BACKUP_AGE_ROUNDS))
        while time.monotonic() < deadline or fault_count < min_fault_count:
            upcoming_plans.append(next(plans))
            for plan in upcoming_plans:
                self._create_backup(plan.destructive_fault)
            plan = upcoming_plans.popleft()
            self._run_round(plan)
            fault_count += 1 + sum(fault.name != "late_join" for fault in plan.node_faults)
            print(
                f"{self._history.get_time():.0f} s: round {plan.index} ({plan.partition.name}, "
                f"{plan.destructive_fault.name} on node {plan.destructive_fault.nodes[0]}), {fault_count} faults",
                file=sys.stderr,
            )
        self._recovery.wait_for_repair(self._group.list_current_nodes())
        self._recovery.verify_files(is_exhaustive=True)
        self._recovery.measure_convergence("repair")

    def _create_backup(self, fault: Fault) -> None:
        node = self._group.machines[fault.nodes[0]]
        if fault.name == "old_disk" and not get_backup_path(node, fault).exists():
            node.copy_data_directory(get_backup_path(node, fault))

    def _run_round(self, plan: Round) -> None:
        earlier_files = self._group.catalog.list_live_files("saved")
        self._run_load_and_faults(plan)
        self._recovery.restore_group()
        self._recovery.verify_files(is_exhaustive=False)
        for fault in plan.node_faults:
            if fault.name == "late_join":
                self._recovery.probe_late_joiner(self._group.machines[fault.nodes[0]], earlier_files)
        self._recovery.retire_removed_node()
        map_concurrently(self._workload.outputs.inspect_directory, self._group.machines)

    def _run_load_and_faults(self, plan: Round) -> None:
        stop_event = threading.Event()

        def run_fault(fault: Fault) -> None:
            if not stop_event.wait(fault.offset_s):
                inject_fault(self._group, fault)

        def run_client(client_index: int) -> None:
            rank = client_index // CLIENTS_PER_NODE
            rng = random.Random(f"{self._seed}/{plan.index}/{client_index}")
            self._workload.run_client(self._nodes_by_activity[rank], rank + 1, rng, stop_event)

        client_count = CLIENTS_PER_NODE * len(self._group.machines)
        with ThreadPoolExecutor(client_count + len(plan.node_faults)) as pool:
            try:
                load_start = self._history.get_time()
                clients = [pool.submit(run_client, index) for index in range(client_count)]
                injections = [pool.submit(run_fault, fault) for fault in plan.node_faults]
                time.sleep(plan.partition.offset_s)
                with apply_partition(self._group.network, plan.partition):
                    partition_start = self._history.get_time()
                    time.sleep(plan.partition.duration_s)
                    for injection in injections:
                        injection.result()
            finally:
                stop_event.set()
            self._record_partition(plan.partition, partition_start)
            self._history.record_event("load", None, load_start, round=plan.index)
            # Requests in flight and background repair continue during the measurement.
            self._recovery.measure_convergence("heal")
            for client in clients:
                client.result()

    def _record_partition(self, partition: Fault, start: float) -> None:
        pairs = list_blocked_pairs(partition, self._group.network.hosts)
        blocked = [(source.index, destination.index) for source, destination in pairs]
        name = f"partition_{partition.name}"
        self._history.record_event("fault", None, start, name=name, is_destructive=False, blocked=blocked)
