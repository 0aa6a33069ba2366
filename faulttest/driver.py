"""Runs rounds of load and faults, each followed by a heal and a recovery."""

import itertools
import random
import sys
import time
from abc import ABC, abstractmethod
from collections import deque
from collections.abc import Iterator
from functools import partial
from typing import NamedTuple

from bench.concurrency import map_concurrently
from faulttest import storage_probes
from faulttest.crowd import CrowdRunner
from faulttest.delivery_workload import run_delivery_client
from faulttest.faults import get_backup_path
from faulttest.feature_workload import FeatureClient
from faulttest.group import Group
from faulttest.jobs import JobObserver, create_job_observers
from faulttest.load import Load, start_load
from faulttest.node import Node
from faulttest.output_workload import OutputClient
from faulttest.recovery import Recovery
from faulttest.schedule import OPERATIONS, Fault, Round, plan_rounds
from faulttest.settings import PERMANENT_NODE_COUNT
from faulttest.site_changes import audit_sites, change_sites
from faulttest.watches import Exporter, TreeExporter
from faulttest.workload import Workload

# An old disk is a backup from this many rounds before the round that restores it.
BACKUP_AGE_ROUNDS = 2


class RoundResult(NamedTuple):
    description: str
    fault_count: int


class RoundDriver(ABC):
    def __init__(self, group: Group, seed: int) -> None:
        self._group, self._seed, self._workload = group, seed, Workload(group)
        self._recovery = Recovery(group, self._workload, random.Random(f"{seed}/recovery"))

    @abstractmethod
    def iterate_rounds(self) -> Iterator[RoundResult]:
        """An infinite generator that runs one round per item."""

    def run_rounds(self, duration_s: float, min_fault_count: int) -> None:
        """Runs until both limits are reached, then verifies every saved file."""
        self._recovery.measure_convergence("start")
        deadline, fault_count = time.monotonic() + duration_s, 0
        rounds = self.iterate_rounds()
        while time.monotonic() < deadline or fault_count < min_fault_count:
            result = next(rounds)
            fault_count += result.fault_count
            print(
                f"{self._group.history.get_time():.0f} s: {result.description}, {fault_count} faults", file=sys.stderr
            )
        self.verify_final_state()

    def verify_final_state(self) -> None:
        group, recovery = self._group, self._recovery
        recovery.confirm_remaining_entries()
        recovery.wait_for_repair(group.list_current_nodes())
        recovery.verify_files(is_exhaustive=True)
        storage_probes.wait_for_expiry(group)
        recovery.measure_convergence("repair")


class RandomDriver(RoundDriver):
    def __init__(self, group: Group, seed: int) -> None:
        super().__init__(group, seed)
        self._nodes_by_activity = random.Random(f"{seed}/activity").sample(group.machines, len(group.machines))

    def iterate_rounds(self) -> Iterator[RoundResult]:
        plans = plan_rounds(self._seed, len(self._group.machines) - 1)
        upcoming_plans = deque(itertools.islice(plans, BACKUP_AGE_ROUNDS))
        while True:
            upcoming_plans.append(next(plans))
            for plan in upcoming_plans:
                self._create_backup(plan.destructive_fault)
            plan = upcoming_plans.popleft()
            self._run_round(plan)
            damage = f"{plan.destructive_fault.name} on node {plan.destructive_fault.nodes[0]}"
            fault_count = 1 + sum(fault.name not in OPERATIONS for fault in plan.node_faults)
            yield RoundResult(f"round {plan.index} ({plan.partition.name}, {damage})", fault_count)

    def _start_further_clients(self, load: Load, seed: str) -> None:
        """A scenario that extends these rounds adds its clients here."""

    def _create_backup(self, fault: Fault) -> None:
        node = self._group.machines[fault.nodes[0]]
        if fault.name == "old_disk" and not get_backup_path(node, fault).exists():
            node.copy_data_directory(get_backup_path(node, fault))

    def _run_round(self, plan: Round) -> None:
        group, outputs = self._group, self._workload.outputs
        earlier_files = group.catalog.list_live_files("saved")
        jobs = create_job_observers(group, plan, self._seed)
        crowd = CrowdRunner(group, self._workload, plan.crowd)
        exporters = {
            name: create_exporter(group, self._workload, group.machines[plan.exporter])
            for name, create_exporter in [("exports", Exporter), ("tree-exports", TreeExporter)]
        }
        self._run_load_and_faults(plan, jobs, crowd, exporters)
        for exporter in exporters.values():
            exporter.wait_for_shares()
        self._recovery.measure_convergence("export")
        self._recovery.restore_group()
        audit_sites(group)
        map_concurrently(lambda node: jobs[node].finish_jobs(), group.list_current_nodes(), len(jobs))
        crowd.repeat_fetches()
        self._recovery.verify_files(is_exhaustive=False)
        for fault in plan.node_faults:
            node = group.machines[fault.nodes[0]]
            match fault.name:
                case "late_join":
                    self._recovery.probe_late_joiner(node, earlier_files)
                case "drain":
                    storage_probes.finish_drain(group, node)
                case "lower_quota":
                    storage_probes.restore_quota(group, node)
        storage_probes.probe_recovery(group, self._recovery, outputs, crowd.file)
        self._recovery.probe_used_token()
        self._recovery.retire_removed_node()
        self._recovery.probe_lost_stagings()
        map_concurrently(outputs.inspect_directory, group.machines, 2)
        map_concurrently(JobObserver.inspect_directories, jobs.values(), 2)

    def _run_load_and_faults(
        self, plan: Round, jobs: dict[Node, JobObserver], crowd: CrowdRunner, exporters: dict[str, Exporter]
    ) -> None:
        seed = f"{self._seed}/{plan.index}"
        with start_load(self._group, self._workload, self._nodes_by_activity, plan.node_faults, seed) as load:
            for node in jobs:
                rng = random.Random(f"{seed}/features/{node.index}")
                client = FeatureClient(self._group, self._workload, node, jobs[node], rng)
                output_rng = random.Random(f"{seed}/outputs/{node.index}")
                delivery_rng = random.Random(f"{seed}/deliveries/{node.index}")
                for run_client in (
                    client.run_client,
                    OutputClient(self._group, self._workload, node, output_rng).run_client,
                    partial(run_delivery_client, self._group, self._workload, node, plan.index, delivery_rng),
                ):
                    load.start_task(partial(run_client, self._nodes_by_activity.index(node) + 1, load.stop_event))
            for name, exporter in exporters.items():
                load.start_task(partial(exporter.write_exports, random.Random(f"{seed}/{name}"), load.stop_event))
            self._start_further_clients(load, seed)
            for admin in self._group.machines[:PERMANENT_NODE_COUNT]:
                rng = random.Random(f"{seed}/sites/{admin.index}")
                load.start_task(partial(change_sites, admin, rng, load.stop_event))
            load.start_fault(partial(crowd.run_crowd, load))
            load.run_partition(plan.partition)
            # Requests in flight and background repair continue during the measurement.
            self._recovery.measure_convergence("heal")
