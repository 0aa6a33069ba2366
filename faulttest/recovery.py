"""What the driver does and records between the end of one round's faults and the start of the next round.

Nothing here decides whether a promise held. A wait that times out leaves its evidence in the history.
"""

import random
import time
from collections.abc import Callable

from bench.concurrency import map_concurrently
from faulttest.audit import has_required_copies, scan_copies
from faulttest.catalog import SharedFile
from faulttest.content import delete_path
from faulttest.group import Group
from faulttest.history import Call, ExitCode, Phase, are_replies_identical
from faulttest.node import CLIENT_TIMEOUT_S, Node
from faulttest.settings import PERMANENT_NODE_COUNT
from faulttest.stores import describe_recorded_output, hash_copy
from faulttest.workload import Workload

# Twice the promised 30 s, so that a miss is measured rather than only detected.
CONVERGENCE_TIMEOUT_S = 60
# Covers `repair_delay`, a scrub pass and the transfers.
REPAIR_TIMEOUT_S = 120
VERIFY_TIMEOUT_S = 60
SAMPLE_FILE_COUNT = 8


def poll_until(predicate: Callable[[], bool], deadline: float, interval_s: float) -> None:
    """Calls `predicate` at least once. `deadline` is a value of `time.monotonic`."""
    while not predicate() and time.monotonic() < deadline:
        time.sleep(interval_s)


class Recovery:
    def __init__(self, group: Group, workload: Workload, rng: random.Random) -> None:
        self._group, self._workload, self._rng = group, workload, rng
        self._catalog, self._history, self._admin = group.catalog, group.history, group.admin

    def measure_convergence(self, trigger: str) -> None:
        """Repeats each query on every current node until all replies to it are identical."""
        start, deadline = self._history.get_time(), time.monotonic() + CONVERGENCE_TIMEOUT_S
        nodes = self._group.list_current_nodes()
        for node in nodes:
            node.restart_if_exited()
        queries = [["status"], ["list"], ["members"]]
        replies = [self._sweep_until_identical(nodes, query, deadline) for query in queries]
        listed_ids = replies[1].list_file_ids()
        file_ids = [file.file_id for file in self._catalog.list_live_files() if file.file_id in listed_ids]
        # The oldest and the newest files are the most popular, so their seeders change most often.
        sample = {*file_ids[:2], *file_ids[-2:], *self._rng.sample(file_ids, min(len(file_ids), 4))}
        for file_id in sorted(sample):
            queries.append(["seeders", file_id])
            self._sweep_until_identical(nodes, queries[-1], deadline)
        self._sweep_nodes(nodes, ["status"])
        devices = [node.device for node in nodes]
        self._history.record_event("convergence", None, start, trigger=trigger, devices=devices, queries=queries)

    def restore_group(self) -> None:
        """Does an admin's work after the faults, then waits for the daemons to restore full redundancy."""
        self._group.admit_vacant_nodes({})
        if self._group.removed_node:
            self._complete_removal(self._group.removed_node)
        self._reconcile_catalog()
        self._resolve_pending_shares()
        self.wait_for_repair([node for node in self._group.list_current_nodes() if node is self._group.damaged_node])
        self._wait_for_unsaved_files()
        self.measure_convergence("repair")

    def wait_for_repair(self, inspected_nodes: list[Node]) -> None:
        """Waits until saved files have their copies, and `inspected_nodes` have every file that they announce."""
        start = self._history.get_time()
        files = {file.file_id: file for file in self._catalog.list_files() if file.needs_copies}
        copies: dict[str, dict[int, str]] = {}
        false_holdings: dict[int, list[str]] = {}
        at_risk_ids: set[str] = set()
        unrepaired_ids = set(files)

        def list_false_holdings(node: Node) -> tuple[int, list[str]]:
            held_ids = node.run_command("list", "--held", phase=Phase.VERIFY).list_file_ids() & files.keys()
            hashes = {file_id: hash_copy(node, file_id, files[file_id].size_bytes) for file_id in held_ids}
            return node.index, [
                file_id
                for file_id in held_ids
                if hashes[file_id] not in copies[file_id].values()
                and describe_recorded_output(node, file_id) != files[file_id].content
            ]

        def is_repaired() -> bool:
            nonlocal at_risk_ids, unrepaired_ids
            unrepaired_files = [files[file_id] for file_id in unrepaired_ids]
            copies.update(scan_copies(self._group, unrepaired_files, self._group.list_current_nodes()))
            false_holdings.update(map_concurrently(list_false_holdings, inspected_nodes))
            at_risk_ids = self._admin.run_command("at-risk", phase=Phase.VERIFY).list_file_ids() & files.keys()
            unrepaired_ids = {
                file_id for file_id, file in files.items() if not has_required_copies(copies[file_id], file)
            }
            unrepaired_ids.update(at_risk_ids, *false_holdings.values())
            return not unrepaired_ids

        poll_until(is_repaired, time.monotonic() + REPAIR_TIMEOUT_S, 1)
        self._history.record_event(
            "repair", None, start, copies=copies, at_risk=sorted(at_risk_ids), false_holdings=false_holdings
        )
        self._group.damaged_node = None

    def verify_files(self, is_exhaustive: bool) -> None:
        files = self._catalog.list_live_files("saved")
        if is_exhaustive:
            # A retraction that failed cannot be repeated once its sharer is removed.
            listed_ids = self._admin.run_command("list", phase=Phase.VERIFY).list_file_ids()
            listed_files = [file for file in self._catalog.list_files() if file.file_id in listed_ids]
            files += [file for file in listed_files if file.state == "saved" and file.is_retraction_requested]
        else:
            files = self._rng.sample(files, min(len(files), SAMPLE_FILE_COUNT))
        self.fetch_saved_files(files)

    def fetch_saved_files(self, files: list[SharedFile]) -> None:
        """Fetches each file on a member that has every key, preferring one without a local copy or output."""

        def verify_file(file: SharedFile) -> None:
            def has_file(node: Node) -> bool:
                return bool(
                    hash_copy(node, file.file_id, file.size_bytes) or describe_recorded_output(node, file.file_id)
                )

            node = min(self._group.machines[:PERMANENT_NODE_COUNT], key=has_file)
            self._workload.outputs.fetch_files(node, [file.file_id], VERIFY_TIMEOUT_S, Phase.VERIFY)

        map_concurrently(verify_file, files, 4)

    def confirm_remaining_entries(self) -> None:
        """A withdrawn file keeps its pins, and is listed for confirmation only once a holder has republished it."""
        for device_id in {effect["device_id"] for effect in self._group.list_unconfirmed_effects()}:
            self._group.decide_entries(self._admin, "confirm", device_id)

    def probe_late_joiner(self, joiner: Node, earlier_files: list[SharedFile]) -> None:
        """Fetches a file that was saved before `joiner` was invited, before and after `reshare`."""
        # Clients never reshare permanent files.
        candidates = [(file, self._group.find_node(file.sharer)) for file in earlier_files if file.is_permanent]
        for file, sharer in reversed(candidates):
            if sharer:
                self._workload.outputs.fetch_files(joiner, [file.file_id], VERIFY_TIMEOUT_S)
                sharer.run_command("reshare", file.file_id, phase=Phase.VERIFY)
                self.measure_convergence("reshare")
                self._workload.outputs.fetch_files(joiner, [file.file_id], VERIFY_TIMEOUT_S)
                return

    def probe_used_token(self) -> None:
        """The spare machine tries to join with a token that has admitted another device."""
        node = self._group.clone_host
        node.run_command("join", self._group.last_used_token, "--site", "site0", "--listen", node.listen_address)
        node.delete_data_directory()

    def probe_later_file(self, nodes: list[Node], timeout_s: float, phase: Phase) -> SharedFile:
        """Saves a new file, which each of `nodes` then tries to fetch."""
        options = ("--timeout", VERIFY_TIMEOUT_S)
        file = self._workload.share_file(self._admin, 1000, self._rng, *options, phase=Phase.VERIFY)
        map_concurrently(lambda node: self._workload.outputs.fetch_files(node, [file.file_id], timeout_s, phase), nodes)
        return file

    def probe_lost_stagings(self) -> None:
        """A device that has lost the record of a staging has to remove it when it next fetches into that directory."""
        outputs = self._workload.outputs
        if nodes := [node for node in self._group.list_current_nodes() if outputs.has_staging(node)]:
            self._history.record_event("lost_staging", nodes=[node.index for node in nodes])
            self.probe_later_file(nodes, VERIFY_TIMEOUT_S, Phase.VERIFY)

    def retire_removed_node(self) -> None:
        """A removed device that is still running tries to fetch a new file, and is then erased."""
        node = self._group.removed_node
        if node and node.device:
            self.probe_later_file([node], 2, Phase.LOAD)
            node.retire_device()
        self._group.removed_node = None

    def _sweep_nodes(self, nodes: list[Node], query: list[str]) -> list[Call]:
        sweep = self._group.allocate_number()

        def run_query(node: Node) -> Call:
            return node.run_command(*query, phase=Phase.SWEEP, kill_after_s=CONVERGENCE_TIMEOUT_S, sweep=sweep)

        return map_concurrently(run_query, nodes, len(nodes))

    def _sweep_until_identical(self, nodes: list[Node], query: list[str], deadline: float) -> Call:
        """Returns the first node's call in the last sweep."""
        calls: list[Call] = []

        def is_identical() -> bool:
            calls[:] = self._sweep_nodes(nodes, query)
            return are_replies_identical(calls)

        poll_until(is_identical, deadline, 0.25)
        return calls[0]

    def _complete_removal(self, node: Node) -> None:
        if node.device_id in self._group.list_current_device_ids():
            self._group.request_removal(node, self._admin, Phase.VERIFY, CLIENT_TIMEOUT_S)
        self.measure_convergence("removal")
        self.confirm_remaining_entries()

    def _reconcile_catalog(self) -> None:
        """Learns the IDs of shares whose command was interrupted, and repeats interrupted retractions."""
        listed_files = self._admin.run_command("list", phase=Phase.VERIFY).reply.get("files", [])
        ids_by_name = {file.get("private_name", file["name"]): file["file_id"] for file in listed_files}
        listed_ids = {file["file_id"] for file in listed_files}
        for file in self._catalog.list_files():
            file.file_id = file.file_id or ids_by_name.get(file.name, "")
            is_interrupted = file.is_retraction_requested and file.file_id in listed_ids
            if is_interrupted and (sharer := self._group.find_node(file.sharer)):
                sharer.run_command("retract", file.file_id)

    def _wait_for_unsaved_files(self) -> None:
        """Waits until each listed file that no client saw saved has its pins, or is in `at-risk`."""
        start = self._history.get_time()
        files = [file for file in self._catalog.list_files() if file.state in ("untracked", "failed")]

        def is_repaired_or_reported() -> bool:
            file_ids = self._admin.run_command("list", phase=Phase.VERIFY).list_file_ids()
            file_ids -= self._admin.run_command("at-risk", phase=Phase.VERIFY).list_file_ids()
            files[:] = [file for file in files if file.file_id in file_ids]
            copies = scan_copies(self._group, files, self._group.list_current_nodes())
            files[:] = [file for file in files if not has_required_copies(copies[file.file_id], file)]
            return not files

        poll_until(is_repaired_or_reported, time.monotonic() + REPAIR_TIMEOUT_S, 1)
        self._history.record_event("unsaved_audit", None, start, file_ids=[file.file_id for file in files])

    def _resolve_pending_shares(self) -> None:
        def poll_share(file: SharedFile) -> None:
            sharer = self._group.find_node(file.sharer)
            if sharer:
                call = sharer.run_command("status", file.file_id, phase=Phase.RESOLVE)
                self._workload.update_file(file, call)
            if not sharer or call.exit_code == ExitCode.UNKNOWN_FILE:
                file.state = "untracked"

        def is_resolved() -> bool:
            map_concurrently(poll_share, self._catalog.list_live_files("pending"))
            return not self._catalog.list_live_files("pending")

        poll_until(is_resolved, time.monotonic() + REPAIR_TIMEOUT_S, 1)
        for file in self._catalog.list_files():
            delete_path(file.source_path)
            if file.state == "pending":
                file.state = "untracked"
