"""The clients' requests: a seeded mix of operations, uneven over both machines and files."""

import math
import random
import threading
from collections.abc import Callable
from pathlib import Path
from typing import Any

from bench.concurrency import map_concurrently
from faulttest.audit import audit_copies, list_holders
from faulttest.catalog import SharedFile
from faulttest.content import compute_digest, delete_path, describe_plaintext, read_plaintext, write_file, write_tree
from faulttest.digest_table import describe_shared_directory
from faulttest.group import Group
from faulttest.history import Call, Phase, get_member_name
from faulttest.node import Node
from faulttest.outputs import ExistingOutput, OutputObserver

CLIENTS_PER_NODE = 2
REQUEST_TIMEOUT_S = 8
# The mean delay between one client's requests is this, times the square root of its machine's activity rank.
BASE_REQUEST_INTERVAL_S = 0.3
# Sizes around the smallest piece size.
BOUNDARY_SIZES = [0, 1, 16383, 16384, 16385]
MAX_FILE_BYTES = 12_000_000
PERMANENT_SHARE_PROBABILITY = 0.2
# Above this many retractable files per machine, clients retract more and share less.
RETRACTABLE_FILES_PER_NODE = 3

Operation = Callable[[Node, SharedFile, random.Random], object]


def draw_file_size(rng: random.Random) -> int:
    draw = rng.random()
    if draw < 0.15:
        return rng.choice(BOUNDARY_SIZES)
    min_bytes, max_bytes = (1000, 1_000_000) if draw < 0.85 else (1_000_000, MAX_FILE_BYTES)
    return round(math.exp(rng.uniform(math.log(min_bytes), math.log(max_bytes))))


def draw_request_delay_s(activity_rank: int, rng: random.Random) -> float:
    return rng.expovariate(1 / (BASE_REQUEST_INTERVAL_S * math.sqrt(activity_rank)))


def describe_source(file: SharedFile, path: Path) -> dict[str, Any]:
    """Also sets `file.content`."""
    file.content = describe_plaintext(path, has_root_mtime=False)
    hashes = {"content": describe_plaintext(path), "subscribed_content": file.content}
    hashes["digest"] = file.directory_digest or compute_digest(read_plaintext(path))
    return hashes | {
        name: getattr(file, name) for name in ("name", "size_bytes", "copy_count", "is_directory", "tag", "project")
    }


def retract_file(node: Node, file: SharedFile, phase: Phase = Phase.LOAD) -> Call:
    file.is_retraction_requested = True
    return node.run_command("retract", file.file_id, phase=phase)


def create_cached_copy(node: Node, file: SharedFile, timeout_s: float, phase: Phase = Phase.LOAD) -> None:
    """Leaves a sealed copy that `gc` and eviction may delete. A fetch leaves none."""
    if node.run_command("seed", file.file_id, "--timeout", timeout_s, phase=phase).is_success:
        node.run_command("unseed", file.file_id, phase=phase)


class Workload:
    def __init__(self, group: Group) -> None:
        self.outputs = OutputObserver(group)
        self._group, self._catalog = group, group.catalog

    def run_client(self, node: Node, activity_rank: int, rng: random.Random, stop_event: threading.Event) -> None:
        """Sends requests until `stop_event` is set, whether or not the daemon is running."""
        while not stop_event.wait(draw_request_delay_s(activity_rank, rng)):
            if not node.device:
                continue
            if file := self._catalog.select_popular_file(rng):
                weights = self._get_operation_weights()
                rng.choices(list(weights), list(weights.values()))[0](node, file, rng)
            else:
                self._share_random_file(node, rng)

    def share_file(
        self, node: Node, size_bytes: int, rng: random.Random, *options: object, phase: Phase = Phase.LOAD
    ) -> SharedFile:
        file = self.create_source(node, size_bytes, rng)
        self.share_source(node, file, *options, phase=phase)
        return file

    def share_permanent_file(
        self, node: Node, size_bytes: int, rng: random.Random, timeout_s: float, phase: Phase = Phase.LOAD
    ) -> SharedFile:
        """Shares a file that only the caller retracts."""
        file = self.create_source(node, size_bytes, rng)
        file.is_permanent = True
        self.share_source(node, file, "--timeout", timeout_s, phase=phase)
        return file

    def create_source(
        self, node: Node, size_bytes: int, rng: random.Random, name: str = "", is_directory: bool = False
    ) -> SharedFile:
        path = node.directory / (name or f"clip-{self._group.allocate_number()}.{'card' if is_directory else 'mov'}")
        digest = ""
        if is_directory:
            write_tree(path, size_bytes, rng)
            size_bytes, digest = describe_shared_directory(path)
        else:
            write_file(path, rng.randbytes(size_bytes))
        is_permanent = rng.random() < PERMANENT_SHARE_PROBABILITY
        copy_count = 3 if rng.random() < 0.1 else 2
        return SharedFile(
            path.name, size_bytes, node.device, path, is_permanent, copy_count, is_directory, directory_digest=digest
        )

    def share_source(self, node: Node, file: SharedFile, *options: object, phase: Phase = Phase.LOAD) -> Call:
        options = (*options, "--copies", file.copy_count, *(["--tag", file.tag] if file.tag else []))
        self._catalog.add_file(file)
        source = describe_source(file, file.source_path)
        call = node.run_command("share", file.source_path, *options, phase=phase, source=source)
        self.update_file(file, call)
        return call

    def update_file(self, file: SharedFile, call: Call) -> None:
        """Like an editor, deletes the source as soon as `call` reports the share as saved."""
        self._catalog.update_file(file, call)
        if call.reply.get("state") == "saved":
            delete_path(file.source_path)
            audit_copies(self._group, [file], "saved")

    def _get_operation_weights(self) -> dict[Operation, float]:
        is_full = len(self._list_retractable_files()) > RETRACTABLE_FILES_PER_NODE * len(self._group.machines)
        return {
            lambda node, _, rng: self._share_random_file(node, rng): 2 if is_full else 14,
            self._retract_own_file: 5 if is_full else 2,
            self._retract_foreign_file: 1,
            self._reshare_own_file: 2,
            self._poll_pending_share: 6,
            lambda node, file, _: self.outputs.fetch_files(node, [file.file_id], REQUEST_TIMEOUT_S): 28,
            self._race_fetches: 5,
            self._fetch_to_existing_output: 6,
            self._cancel_fetch: 3,
            lambda node, file, _: node.run_command("seed", file.file_id, "--timeout", REQUEST_TIMEOUT_S): 6,
            lambda node, file, _: node.run_command("unseed", file.file_id): 8,
            self._unseed_on_all_holders: 2,
            lambda node, *_: node.run_command("gc"): 4,
            lambda node, *_: node.run_command("list"): 8,
            lambda node, *_: node.run_command("status"): 2,
            lambda node, file, _: node.run_command("seeders", file.file_id): 3,
        }

    def _list_retractable_files(self) -> list[SharedFile]:
        devices = {node.device for node in self._group.machines}
        return [file for file in self._catalog.list_live_files() if not file.is_permanent and file.sharer in devices]

    def _share_random_file(self, node: Node, rng: random.Random) -> None:
        options = ["--no-wait"] if rng.random() < 0.3 else ["--timeout", str(REQUEST_TIMEOUT_S)]
        self.share_file(node, draw_file_size(rng), rng, *options)

    def _retract_own_file(self, node: Node, _: SharedFile, rng: random.Random) -> None:
        if file := _select_own_file(node, self._list_retractable_files(), rng):
            retract_file(node, file)

    def _retract_foreign_file(self, node: Node, file: SharedFile, _: random.Random) -> None:
        if get_member_name(file.sharer) != node.member:
            node.run_command("retract", file.file_id)

    def _reshare_own_file(self, node: Node, _: SharedFile, rng: random.Random) -> None:
        if file := _select_own_file(node, self._list_retractable_files(), rng):
            node.run_command("reshare", file.file_id)

    def _poll_pending_share(self, node: Node, _: SharedFile, rng: random.Random) -> None:
        if file := _select_own_file(node, self._catalog.list_live_files("pending"), rng):
            self.update_file(file, node.run_command("status", file.file_id))

    def _race_fetches(self, node: Node, file: SharedFile, rng: random.Random) -> None:
        other_file = self._catalog.select_popular_file(rng) or file
        self.outputs.fetch_files(node, [file.file_id, other_file.file_id], REQUEST_TIMEOUT_S)

    def _fetch_to_existing_output(self, node: Node, file: SharedFile, rng: random.Random) -> None:
        existing = ExistingOutput("symlink" if rng.random() < 0.3 else "file", rng.choice([0, rng.expovariate(20)]))
        self.outputs.fetch_files(node, [file.file_id], REQUEST_TIMEOUT_S, existing=existing)

    def _cancel_fetch(self, node: Node, file: SharedFile, rng: random.Random) -> None:
        self.outputs.fetch_files(node, [file.file_id], REQUEST_TIMEOUT_S, kill_after_s=rng.uniform(0.01, 0.2))

    def _unseed_on_all_holders(self, _: Node, file: SharedFile, rng: random.Random) -> None:
        """Every holder of one file releases it at the same time. Two copies have to remain."""
        file = rng.choice(self._catalog.list_live_files("saved") or [file])

        def release_copy(holder: Node) -> None:
            holder.run_command("unseed", file.file_id, kill_after_s=REQUEST_TIMEOUT_S)
            holder.run_command("gc", kill_after_s=REQUEST_TIMEOUT_S)

        holders = list_holders(self._group, file)
        map_concurrently(release_copy, holders, len(holders))
        audit_copies(self._group, [file], "unseed")


def _select_own_file(node: Node, files: list[SharedFile], rng: random.Random) -> SharedFile | None:
    own_files = [file for file in files if file.sharer == node.device]
    return rng.choice(own_files) if own_files else None
