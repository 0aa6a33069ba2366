"""Counts the pinned copies of saved files on the disks themselves, without asking a daemon."""

from collections import Counter

from bench.concurrency import map_concurrently
from faulttest.catalog import SharedFile
from faulttest.group import Group
from faulttest.history import get_public_name
from faulttest.node import Node
from faulttest.settings import get_quota_bytes
from faulttest.stores import hash_copy, hash_pin, measure_copies, read_entry_database

# A scan is not atomic, so it can miss a copy that is handed over to a machine which it has already read.
MAX_SCAN_COUNT = 3


def has_required_copies(hashes_by_node: dict[int, str], file: SharedFile) -> bool:
    return max(Counter(hashes_by_node.values()).values(), default=0) >= file.copy_count


def list_holders(group: Group, file: SharedFile) -> list[Node]:
    return [node for node in group.list_current_nodes() if hash_copy(node, file.file_id, file.size_bytes)]


def find_copies(group: Group, file: SharedFile, nodes: list[Node]) -> dict[int, str]:
    """Returns the ciphertext hashes of pins by node index. Stops at `file.copy_count` equal copies."""
    # The damaged node is read last, since the checker disregards its copy until the repair.
    nodes = sorted(nodes, key=lambda node: node is group.damaged_node)
    for _ in range(MAX_SCAN_COUNT):
        hashes_by_node = {}
        for node in nodes:
            if ciphertext_hash := hash_pin(node, file.file_id, file.size_bytes):
                hashes_by_node[node.index] = ciphertext_hash
                if has_required_copies(hashes_by_node, file):
                    return hashes_by_node
    return hashes_by_node


def scan_copies(group: Group, files: list[SharedFile], nodes: list[Node]) -> dict[str, dict[int, str]]:
    return dict(map_concurrently(lambda file: (file.file_id, find_copies(group, file, nodes)), files, 4))


def audit_copies(group: Group, files: list[SharedFile], trigger: str, excluded_node: Node | None = None) -> None:
    nodes = [node for node in group.list_audited_nodes() if node is not excluded_node]
    start, copies = group.history.get_time(), scan_copies(group, files, nodes)
    group.history.record_event("copy_audit", None, start, trigger=trigger, copies=copies)


def audit_quota(group: Group, node: Node) -> None:
    if quota_bytes := get_quota_bytes(node.index):
        start, stored_bytes = group.history.get_time(), sum(measure_copies(node).values())
        group.history.record_event("quota_audit", node.index, start, stored_bytes=stored_bytes, quota_bytes=quota_bytes)


def audit_entries(group: Group, files: list[SharedFile]) -> None:
    """Records which members' databases contain each file's unique name. The daemons must be stopped."""
    start = group.history.get_time()
    members: dict[str, list[str]] = {file.file_id: [] for file in files}
    for node in group.list_audited_nodes():
        database = read_entry_database(node)
        for file in files:
            if get_public_name(file.file_id, file.name, file.project).encode() in database:
                members[file.file_id].append(node.member)
    group.history.record_event("entry_audit", None, start, members=members)
