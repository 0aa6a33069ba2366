"""Devices miss a share and a retraction, and are queried from the instant of their return."""

import random
import signal
import time
from collections.abc import Callable
from dataclasses import dataclass

from bench.concurrency import map_concurrently
from faulttest.catalog import SharedFile
from faulttest.faults import get_backup_path, inject_fault
from faulttest.group import Group
from faulttest.history import Phase
from faulttest.load import start_load
from faulttest.node import Node
from faulttest.recovery import CONVERGENCE_TIMEOUT_S, VERIFY_TIMEOUT_S, Recovery, poll_until
from faulttest.schedule import Fault
from faulttest.workload import REQUEST_TIMEOUT_S, Workload, create_cached_copy, retract_file

# A daemon detects a suspension from 1 s, and closes its links from 15 s.
PAUSE_DURATIONS_S = [1.5, 1.5, 3, 6, 12, 16]
# Requests to a paused daemon wait this long in its socket.
REQUEST_QUEUE_DURATION_S = 0.2
FILE_SIZE_BYTES = 100_000
CUT_OFF_PROBABILITY = 0.3


@dataclass
class Absence:
    node: Node
    name: str
    min_duration_s: float
    # The device reaches nobody when it returns.
    is_cut_off: bool
    start: float = 0

    @property
    def is_disk_replacement(self) -> bool:
        """The device then receives the changes like any other, and loses them with its disk."""
        return self.name in ("old_disk", "empty_disk")


def run_absence_round(group: Group, workload: Workload, recovery: Recovery, seed: str) -> None:
    rng = random.Random(seed)
    nodes = rng.sample(group.list_current_nodes(), len(group.list_current_nodes()))
    sharer, damaged_node, *_ = (node for node in nodes if not node.volume.is_small)
    subjects = [damaged_node, *(node for node in nodes if node not in (sharer, damaged_node))]
    names = [rng.choice(["old_disk", "empty_disk"]), "kill", "pause", "pause", "pause"]
    absences = [
        Absence(node, name, rng.choice(PAUSE_DURATIONS_S), rng.random() < CUT_OFF_PROBABILITY)
        for node, name in zip(subjects, names, strict=False)
    ]
    # With a local copy, a fetch needs no peer that could report the retraction.
    retracted_file = workload.share_permanent_file(sharer, FILE_SIZE_BYTES, rng, VERIFY_TIMEOUT_S, Phase.VERIFY)
    for absence in absences:
        # A small volume may not retain the output.
        if absence.node.volume.is_small:
            create_cached_copy(absence.node, retracted_file, REQUEST_TIMEOUT_S)
        workload.outputs.fetch_files(absence.node, [retracted_file.file_id], REQUEST_TIMEOUT_S)
    if names[0] == "old_disk":
        damaged_node.copy_data_directory(get_backup_path(damaged_node, _convert_to_fault(absences[0])))
    with start_load(group, workload, rng.sample(nodes, len(nodes)), [], seed):
        time.sleep(rng.uniform(0.2, 1))
        stopped_absences = [absence for absence in absences if not absence.is_disk_replacement]
        for absence in stopped_absences:
            _stop_daemon(group, absence)
        retract_file(sharer, retracted_file, Phase.VERIFY)
        saved_file = workload.share_permanent_file(sharer, FILE_SIZE_BYTES, rng, VERIFY_TIMEOUT_S)
        running_nodes = [node for node in nodes if all(node is not absence.node for absence in stopped_absences)]
        is_propagated = _wait_for_changes(running_nodes, saved_file, retracted_file)

        def probe_return(absence: Absence) -> None:
            time.sleep(max(0, stopped_absences[-1].start + absence.min_duration_s - group.history.get_time()))
            if absence.is_cut_off:
                group.network.set_host_offline(absence.node.host, True)
            _query_returning_device(group, workload, absence, saved_file.file_id, retracted_file.file_id)
            if is_propagated:
                details = {"saved_id": saved_file.file_id, "retracted_id": retracted_file.file_id, "name": absence.name}
                index, start = absence.node.index, absence.start
                group.history.record_event("absence", index, start, is_cut_off=absence.is_cut_off, **details)
            if absence.is_cut_off:
                group.network.set_host_offline(absence.node.host, False)

        map_concurrently(probe_return, absences, len(absences))
    recovery.measure_convergence("heal")
    recovery.restore_group()


def _convert_to_fault(absence: Absence) -> Fault:
    return Fault(absence.name, 0, 0, (absence.node.index,), 0)


def _stop_daemon(group: Group, absence: Absence) -> None:
    if absence.name == "pause":
        absence.node.pause_daemon()
    else:
        absence.node.kill_daemon()
    absence.start = group.history.get_time()


def _wait_for_changes(nodes: list[Node], saved_file: SharedFile, retracted_file: SharedFile) -> bool:
    """Returns whether each of `nodes` has listed `saved_file` without `retracted_file`."""
    stale_nodes = set(nodes)

    def query_node(node: Node) -> None:
        file_ids = node.run_command("list").list_file_ids()
        if saved_file.file_id in file_ids and retracted_file.file_id not in file_ids:
            stale_nodes.discard(node)

    def is_propagated() -> bool:
        map_concurrently(query_node, list(stale_nodes), len(nodes))
        return not stale_nodes

    poll_until(is_propagated, time.monotonic() + CONVERGENCE_TIMEOUT_S, 0.1)
    return not stale_nodes


def _query_returning_device(
    group: Group, workload: Workload, absence: Absence, saved_id: str, retracted_id: str
) -> None:
    node = absence.node

    def record_fault() -> None:
        details = {"name": absence.name, "device": node.device}
        group.history.record_event("fault", node.index, absence.start, is_destructive=False, **details)

    def resume_daemon() -> None:
        if absence.name == "pause":
            time.sleep(REQUEST_QUEUE_DURATION_S)
            node.signal_daemon(signal.SIGCONT)
            record_fault()

    if absence.is_disk_replacement:
        inject_fault(group, _convert_to_fault(absence))
        absence.start = group.history.get_time()
    elif absence.name == "kill":
        node.start_daemon()
        record_fault()
    if absence.name != "pause":
        poll_until(lambda: node.run_command("status").is_success, time.monotonic() + VERIFY_TIMEOUT_S, 0.005)
    actions: list[Callable[[], object]] = [
        resume_daemon,
        lambda: node.run_command("list"),
        lambda: node.run_command("status", saved_id),
        lambda: node.run_command("seeders", saved_id),
        lambda: workload.outputs.fetch_files(node, [retracted_id], REQUEST_TIMEOUT_S),
        lambda: workload.outputs.fetch_files(node, [saved_id], REQUEST_TIMEOUT_S),
        lambda: node.run_command("list", "--offline", phase=Phase.VERIFY),
        lambda: node.run_command("status", phase=Phase.VERIFY),
        lambda: node.run_command("jobs", phase=Phase.VERIFY),
        lambda: node.run_command("doctor"),
    ]
    map_concurrently(lambda action: action(), actions, len(actions))
