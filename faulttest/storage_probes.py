"""After the faults: waits for the handovers and deletions that `drain`, a lowered quota and retractions start."""

import time

from bench.concurrency import map_concurrently
from faulttest.audit import audit_copies
from faulttest.catalog import SharedFile
from faulttest.faults import restart_with_quota
from faulttest.group import Group
from faulttest.history import Phase
from faulttest.node import Node
from faulttest.outputs import OutputObserver
from faulttest.recovery import REPAIR_TIMEOUT_S, VERIFY_TIMEOUT_S, Recovery, poll_until
from faulttest.settings import LARGE_QUOTA_BYTES, LOWERED_QUOTA_BYTES
from faulttest.stores import list_recorded_ids, measure_copies
from faulttest.workload import retract_file


def finish_drain(group: Group, node: Node) -> None:
    """Counts the copies as if `node` were retired, then lets it accept pins again."""
    node.run_command("status", phase=Phase.VERIFY)
    if node.run_command("drain", "--timeout", VERIFY_TIMEOUT_S, phase=Phase.VERIFY).is_success:
        audit_copies(group, group.catalog.list_live_files("saved"), "drain", excluded_node=node)
    node.run_command("drain", "--cancel", phase=Phase.VERIFY)


def restore_quota(group: Group, node: Node) -> None:
    """First waits until the saved files on `node` fit the lowered quota. Retracted ones stay for the grace period."""
    start, files = group.history.get_time(), group.catalog.list_live_files("saved")

    def measure_stored_bytes() -> int:
        sizes = measure_copies(node)
        return sum(sizes.get(file.file_id, 0) for file in files)

    poll_until(lambda: measure_stored_bytes() <= LOWERED_QUOTA_BYTES, time.monotonic() + REPAIR_TIMEOUT_S, 0.5)
    details = {"stored_bytes": measure_stored_bytes(), "quota_bytes": LOWERED_QUOTA_BYTES}
    group.history.record_event("quota_audit", node.index, start, **details)
    audit_copies(group, files, "lower_quota")
    restart_with_quota(node, LARGE_QUOTA_BYTES)


def probe_recovery(group: Group, recovery: Recovery, outputs: OutputObserver, file: SharedFile) -> None:
    """Retracts `file`. Once every device knows that, each one tries to fetch it and to recover it."""
    if file.is_live and (sharer := group.find_node(file.sharer)):
        retract_file(sharer, file, Phase.VERIFY)
    recovery.measure_convergence("retraction")

    def request_file(node: Node) -> None:
        outputs.recover_file(node, file.file_id, Phase.RESOLVE)
        outputs.fetch_files(node, [file.file_id], 2)

    if file.state == "saved":
        map_concurrently(request_file, nodes := group.list_current_nodes(), len(nodes))


def wait_for_expiry(group: Group) -> None:
    """Waits until no store has a copy of a retracted file, or the record of its output."""
    start = group.history.get_time()
    retracted_ids = {file.file_id for file in group.catalog.list_files() if file.is_retraction_requested}
    retracted_ids -= group.admin.run_command("list", phase=Phase.VERIFY).list_file_ids()

    def list_expired_copies() -> dict[int, list[str]]:
        copies = {
            node.index: sorted(retracted_ids & (measure_copies(node).keys() | list_recorded_ids(node)))
            for node in group.list_current_nodes()
        }
        return {index: file_ids for index, file_ids in copies.items() if file_ids}

    poll_until(lambda: not list_expired_copies(), time.monotonic() + REPAIR_TIMEOUT_S, 1)
    group.history.record_event("expiry", None, start, copies=list_expired_copies())
