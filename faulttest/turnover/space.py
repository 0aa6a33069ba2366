"""Machines with small volumes and no quota fetch and share more than fits, and their users take the free space."""

import random
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from functools import partial

from bench.concurrency import map_concurrently
from faulttest.catalog import SharedFile
from faulttest.group import Group
from faulttest.history import ExitCode, Phase
from faulttest.load import start_load
from faulttest.node import Node
from faulttest.recovery import VERIFY_TIMEOUT_S, Recovery, poll_until
from faulttest.schedule import Fault
from faulttest.settings import has_storage_role
from faulttest.stores import measure_copies
from faulttest.workload import MAX_FILE_BYTES, Workload, retract_file

SAMPLE_INTERVAL_S = 0.05
FILE_SIZE_RANGE = (9_000_000, MAX_FILE_BYTES)
# Together, these exceed a small workstation's volume.
FETCH_COUNT = 10
SHARE_COUNT = 2
REQUEST_TIMEOUT_S = 20
# The manual promises an eviction within about 2 s.
EVICTION_TIMEOUT_S = 6
# What the user's own files leave of the volume.
REMAINING_FRACTION = 0.03


@contextmanager
def sample_free_space(group: Group) -> Iterator[None]:
    """Records the lowest free space of each small volume, except while the tool itself has filled it."""
    stop_event = threading.Event()

    def sample_volume(node: Node) -> None:
        samples = []
        while not stop_event.wait(SAMPLE_INTERVAL_S):
            with node.volume.lock:
                if not node.volume.has_filler():
                    samples.append((*node.volume.measure_space(), group.history.get_time()))
        if samples:
            free_bytes, total_bytes, sample_time = min(samples)
            details = {"min_free_bytes": free_bytes, "total_bytes": total_bytes, "sample_count": len(samples)}
            group.history.record_event("free_space", node.index, sample_time, **details)

    with ThreadPoolExecutor(len(group.machines)) as pool:
        results = pool.map(sample_volume, [node for node in group.machines if node.volume.is_small])
        try:
            yield
        finally:
            stop_event.set()
        list(results)


def run_space_round(group: Group, workload: Workload, recovery: Recovery, faults: list[Fault], seed: str) -> None:
    """The usual clients do not run, because their `gc` would keep the caches empty."""
    nodes = group.list_current_nodes()
    large_nodes = [node for node in nodes if not node.volume.is_small]
    clients = [SpaceClient(group, workload, node, f"{seed}/{node.index}") for node in nodes if node.volume.is_small]

    def save_file(index: int) -> SharedFile:
        node, rng = large_nodes[index % len(large_nodes)], random.Random(f"{seed}/files/{index}")
        return workload.share_permanent_file(node, rng.randint(*FILE_SIZE_RANGE), rng, VERIFY_TIMEOUT_S, Phase.VERIFY)

    files = map_concurrently(save_file, range(FETCH_COUNT), FETCH_COUNT)
    with start_load(group, workload, [], faults, seed):
        map_concurrently(lambda client: client.send_requests(files), clients, len(clients))
    recovery.measure_convergence("heal")
    map_concurrently(SpaceClient.probe_reserve, clients, len(clients))
    recovery.restore_group()
    own_files = [file for client in clients for file in client.shared_files]
    recovery.fetch_saved_files([file for file in own_files if file.state == "saved"][::SHARE_COUNT])
    for file in files + own_files:
        if file.is_live and (sharer := group.find_node(file.sharer)):
            retract_file(sharer, file, Phase.VERIFY)


class SpaceClient:
    """The only client of one machine, so that no other request holds space or uses a cached copy."""

    def __init__(self, group: Group, workload: Workload, node: Node, seed: str) -> None:
        self.shared_files: list[SharedFile] = []
        self._history, self._workload, self._node, self._rng = group.history, workload, node, random.Random(seed)

    def send_requests(self, files: list[SharedFile]) -> None:
        for file in self._rng.sample(files, len(files)):
            self._send_request("fetch", file.size_bytes, partial(self._fetch_file, file))
            # A fetch leaves no sealed copy, so `seed` and `unseed` fill the cache. `seed` may not use the reserve.
            self._send_request("seed", file.size_bytes + self._compute_reserve_bytes(), partial(self._seed_file, file))
            self._wait_for_daemon()
            self._node.run_command("unseed", file.file_id)
        for _ in range(SHARE_COUNT):
            size_bytes = self._rng.randint(*FILE_SIZE_RANGE)
            self._send_request("share", size_bytes, partial(self._share_file, size_bytes))

    def probe_reserve(self) -> None:
        """Writes a user's file into the reserve, and waits until the daemon has freed that. No fault may be active."""
        volume = self._node.volume

        def has_reserve() -> bool:
            # The daemon does not count the headers and metadata logs of its copies.
            return volume.measure_space()[0] >= 0.9 * self._compute_reserve_bytes()

        with self._record_evictions("reserve"):
            volume.consume_free_space(round(REMAINING_FRACTION * volume.measure_space()[1]))
            poll_until(has_reserve, time.monotonic() + EVICTION_TIMEOUT_S, 0.1)
        if not has_reserve():
            self._record_shortage("reserve", self._compute_reserve_bytes())
        volume.release_free_space()

    def _compute_reserve_bytes(self) -> int:
        """Implements the formula of docs/durability.md."""
        free_bytes, total_bytes = self._node.volume.measure_space()
        capacity_bytes = free_bytes + sum(measure_copies(self._node).values())
        max_fraction = 0.05 if has_storage_role(self._node.index) else 0.2
        return round(max(0.02 * total_bytes, min(capacity_bytes / 2, max_fraction * total_bytes)))

    def _fetch_file(self, file: SharedFile) -> int | None:
        return self._workload.outputs.fetch_files(self._node, [file.file_id], REQUEST_TIMEOUT_S)[0].exit_code

    def _seed_file(self, file: SharedFile) -> int | None:
        return self._node.run_command("seed", file.file_id, "--timeout", REQUEST_TIMEOUT_S).exit_code

    def _wait_for_daemon(self) -> None:
        """A stopped daemon would fail all remaining requests at once."""
        poll_until(lambda: self._node.run_command("status").is_success, time.monotonic() + REQUEST_TIMEOUT_S, 0.2)

    def _share_file(self, size_bytes: int) -> int | None:
        self.shared_files.append(file := self._workload.create_source(self._node, size_bytes, self._rng))
        return self._workload.share_source(self._node, file, "--timeout", REQUEST_TIMEOUT_S).exit_code

    def _send_request(self, purpose: str, needed_bytes: int, run_command: Callable[[], int | None]) -> None:
        self._wait_for_daemon()
        with self._record_evictions(purpose):
            exit_code = run_command()
        if exit_code == ExitCode.NO_SPACE:
            self._record_shortage(purpose, needed_bytes)

    @contextmanager
    def _record_evictions(self, purpose: str) -> Iterator[None]:
        start, sizes = self._history.get_time(), measure_copies(self._node)
        yield
        evicted_bytes = sum(sizes[file_id] for file_id in sizes.keys() - measure_copies(self._node).keys())
        index = self._node.index
        self._history.record_event("space_request", index, start, purpose=purpose, evicted_bytes=evicted_bytes)

    def _record_shortage(self, purpose: str, needed_bytes: int) -> None:
        """Measures the cache on the disk, as the copies that `gc` deletes."""
        (free_bytes, total_bytes), sizes = self._node.volume.measure_space(), measure_copies(self._node)
        if self._node.run_command("gc", kill_after_s=1).is_success:
            cache_bytes = sum(sizes[file_id] for file_id in sizes.keys() - measure_copies(self._node).keys())
            space = {"free_bytes": free_bytes, "total_bytes": total_bytes, "cache_bytes": cache_bytes}
            index = self._node.index
            self._history.record_event(
                "space_shortage", index, None, purpose=purpose, needed_bytes=needed_bytes, **space
            )
