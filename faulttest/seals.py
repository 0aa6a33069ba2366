"""A sharer crashes, loses power or loses its source's volume during sealing, while a crowd fetches and others work."""

import itertools
import random
import signal
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import replace
from typing import NamedTuple

from bench.concurrency import map_concurrently
from faulttest import settings
from faulttest.catalog import SharedFile
from faulttest.content import edit_content
from faulttest.driver import RoundDriver, RoundResult
from faulttest.faults import inject_fault
from faulttest.history import Phase
from faulttest.load import start_load
from faulttest.node import Node
from faulttest.recovery import VERIFY_TIMEOUT_S, poll_until
from faulttest.schedule import Fault
from faulttest.stores import hash_copy
from faulttest.versions.driver import THROTTLE_PERIOD_S, THROTTLE_RUN_S
from faulttest.workload import retract_file


class Case(NamedTuple):
    name: str
    fault_name: str
    expected_states: tuple[str, ...]
    # The share resumes only if the daemon has recorded the sync of its source, which it does in the background.
    awaits_sync: bool = False


CASES = [
    Case("crash", "kill", ("saved",)),
    Case("power_loss", "power_loss", ("saved",), awaits_sync=True),
    Case("changed_source", "kill", ("failed",)),
    Case("volume_outage", "source_outage", ("saved",), awaits_sync=True),
    # The power loss may drop the source's data, unless the daemon has synced it.
    Case("unsynced_source", "power_loss", ("saved", "failed")),
]
FILE_SIZE_RANGE = (50_000_000, 80_000_000)
FETCHER_COUNT = 3
FAULT_DURATIONS_S = [0.1, 1, 5]


def select_profile(node_index: int) -> settings.MachineProfile:
    return replace(settings.select_profile_without_quota(node_index), has_external_volume=True)


class SealDriver(RoundDriver):
    def iterate_rounds(self) -> Iterator[RoundResult]:
        for index, case in enumerate(itertools.cycle(CASES)):
            self._run_round(case, bool(index % 2), f"{self._seed}/{index}")
            yield RoundResult(f"round {index} ({case.name})", 1)

    def _run_round(self, case: Case, is_directory: bool, seed: str) -> None:
        group, workload, rng = self._group, self._workload, random.Random(seed)
        sharer, *others = rng.sample(group.list_current_nodes(), len(group.list_current_nodes()))
        fetchers, volume = others[:FETCHER_COUNT], sharer.external_volume
        name = str(volume.path / f"seal-{group.allocate_number()}")
        file = workload.create_source(sharer, rng.randint(*FILE_SIZE_RANGE), rng, name, is_directory)
        file.is_permanent = True
        if case.name != "unsynced_source":
            volume.sync_file_system()
        with start_load(group, workload, others[FETCHER_COUNT:], [], seed), ThreadPoolExecutor(FETCHER_COUNT) as pool:
            with _throttle_daemon(sharer):
                workload.share_source(sharer, file, "--no-wait", phase=Phase.VERIFY)
                fetch_files = workload.outputs.fetch_files
                fetches = [pool.submit(fetch_files, node, [file.file_id], VERIFY_TIMEOUT_S) for node in fetchers]
                poll_until(lambda: _has_pieces(fetchers[0], file), time.monotonic() + VERIFY_TIMEOUT_S, 0.05)
                if case.awaits_sync:
                    poll_until(lambda: _has_synced_source(sharer, file), time.monotonic() + VERIFY_TIMEOUT_S, 0.05)
            start = group.history.get_time()
            is_sealing = hash_copy(sharer, file.file_id, file.size_bytes) is None
            lacks_sync = case.awaits_sync and not _has_synced_source(sharer, file)
            if is_sealing:
                self._interrupt_seal(case, sharer, file, rng)
            else:
                sharer.signal_daemon(signal.SIGCONT)
            exit_codes = [call.exit_code for fetch in fetches for call in fetch.result()]

            def is_settled() -> bool:
                workload.update_file(file, sharer.run_command("status", file.file_id))
                return file.state != "pending"

            poll_until(is_settled, time.monotonic() + VERIFY_TIMEOUT_S, 0.5)
        details = {"case": case.name, "is_sealing": is_sealing, "state": file.state, "exit_codes": exit_codes}
        details |= {"awaits_sync": case.awaits_sync, "lacks_sync": lacks_sync}
        expected_states = case.expected_states if is_sealing else ("saved",)
        group.history.record_event("interrupted_seal", sharer.index, start, expected_states=expected_states, **details)
        self._recovery.measure_convergence("heal")
        self._recovery.restore_group()
        self._recovery.verify_files(is_exhaustive=False)
        if file.state == "saved":
            # It keeps the disk images small.
            retract_file(sharer, file, Phase.VERIFY)
        map_concurrently(workload.outputs.inspect_directory, group.machines, 2)

    def _interrupt_seal(self, case: Case, sharer: Node, file: SharedFile, rng: random.Random) -> None:
        """The daemon is paused before the call, and runs after it."""
        group, volume, duration_s = self._group, sharer.external_volume, rng.choice(FAULT_DURATIONS_S)
        if case.name == "changed_source":
            edit_content(file.source_path, rng, should_restore_mtime=True)
        if case.fault_name != "source_outage":
            inject_fault(group, Fault(case.fault_name, 0, duration_s, (sharer.index,), 0))
            return
        start = group.history.get_time()
        volume.fail_file_system()
        sharer.signal_daemon(signal.SIGCONT)
        volume.unmount_image()
        time.sleep(duration_s)
        volume.mount_image()
        details = {"name": case.fault_name, "device": sharer.device, "is_destructive": False}
        group.history.record_event("fault", sharer.index, start, **details)


def _has_pieces(node: Node, file: SharedFile) -> bool:
    transfers = node.run_command("transfers").reply.get("transfers", [])
    return any(transfer["file_id"] == file.file_id and transfer["completed_bytes"] for transfer in transfers)


def _has_synced_source(node: Node, file: SharedFile) -> bool:
    return f"synced the source of a share file_id={file.file_id}" in node.read_log()


@contextmanager
def _throttle_daemon(node: Node) -> Iterator[None]:
    """Lets the daemon run only briefly in each period, and leaves it paused."""
    stop_event = threading.Event()

    def alternate_signals() -> None:
        node.pause_daemon()
        while not stop_event.wait(THROTTLE_PERIOD_S):
            node.signal_daemon(signal.SIGCONT)
            time.sleep(THROTTLE_RUN_S)
            node.pause_daemon()

    with ThreadPoolExecutor(1) as pool:
        throttling = pool.submit(alternate_signals)
        try:
            yield
        finally:
            stop_event.set()
    throttling.result()
