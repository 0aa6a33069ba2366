"""Each subject is the only reachable source of one file, and its user alters the output."""

import itertools
import random
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from functools import partial

from bench.concurrency import map_concurrently
from faulttest.content import delete_path
from faulttest.group import Group
from faulttest.history import Phase
from faulttest.output_workload import ALTERATIONS, alter_output
from faulttest.outputs import describe_content
from faulttest.outputs_scenario.subject import Subject, clear_workstations, list_workstations, save_file
from faulttest.partitions import isolate_hosts
from faulttest.recovery import REPAIR_TIMEOUT_S, VERIFY_TIMEOUT_S, Recovery, poll_until
from faulttest.settings import GRACE_PERIOD_S, has_storage_role
from faulttest.stores import hash_copy, hash_pin, list_recorded_ids
from faulttest.workload import REQUEST_TIMEOUT_S, Workload, retract_file

FILE_SIZE_RANGE = (1_000_000, 5_000_000)
READER_COUNT = 2
# In a `served` case another device fetches during the alteration. In an `idle` case none does.
CASES = [
    *(f"{alteration}/{state}" for alteration in (*ALTERATIONS, "unmount") for state in ("idle", "served")),
    "gc/idle",
    "none/idle",
]
MAX_ALTERATION_DELAY_S = 0.5
# Half as long again as the promised minute, so that a miss is measured rather than only detected.
SEEDING_TIMEOUT_S = 90


class SeedingRound:
    def __init__(self, group: Group, workload: Workload, recovery: Recovery, rng: random.Random) -> None:
        self._group, self._history, self._workload, self._recovery = group, group.history, workload, recovery
        nodes = list_workstations(group, rng)
        self._readers = nodes[:READER_COUNT]
        self._subjects: list[Subject] = []
        for node, case in zip(nodes[READER_COUNT:], itertools.cycle(CASES)):
            file = save_file(group, workload, rng.randint(*FILE_SIZE_RANGE), rng.random() < 0.4, rng)
            self._subjects.append(Subject(group, node, case, file, random.Random(rng.getrandbits(32))))
        self._alteration_times: dict[int, float] = {}

    def run_round(self, should_lose_pins: bool) -> int:
        """Returns the number of faults."""
        clear_workstations(self._group, [subject.file for subject in self._subjects])
        self._run_step(self._fetch_and_restart)
        with self._isolate_storage_devices():
            self._run_step(self._read_output)
            self._run_step(self._alter_output)
        self._run_step(self._observe_withdrawal)
        with self._isolate_storage_devices():
            self._run_step(self._read_output, "unmount")
            if should_lose_pins:
                self._run_step(self._wait_for_pin, "none")
        self._recovery.measure_convergence("heal")
        self._recovery.fetch_saved_files([subject.file for subject in self._subjects])
        for subject in self._subjects:
            if sharer := self._group.find_node(subject.file.sharer):
                retract_file(sharer, subject.file, Phase.VERIFY)
        self._recovery.measure_convergence("retraction")
        with self._isolate_storage_devices():
            self._run_step(self._recover_output, "unmount", "none")
        self._run_step(self._observe_expiry, "unmount", "none", "gc")
        self._run_step(Subject.delete_directory)
        return len(self._subjects) + 3

    def _run_step(self, step: Callable[[Subject], None], *alterations: str) -> None:
        """Without `alterations`, every subject takes part."""
        subjects = [subject for subject in self._subjects if subject.case.startswith(alterations or "")]
        map_concurrently(step, subjects, len(subjects))

    @contextmanager
    def _isolate_storage_devices(self) -> Iterator[None]:
        hosts = [node.host for node in self._group.list_current_nodes() if has_storage_role(node.index)]
        start = self._history.get_time()
        with isolate_hosts(self._group.network, hosts) as blocked:
            yield
        details = {"name": "partition_holders", "is_destructive": False, "blocked": blocked}
        self._history.record_event("fault", None, start, **details)

    def _fetch_and_restart(self, subject: Subject) -> None:
        file_ids = [subject.file.file_id]
        self._workload.outputs.fetch_files(subject.node, file_ids, VERIFY_TIMEOUT_S, Phase.VERIFY, path=subject.path)
        self._observe_seeder(subject, "fetch", self._history.get_time(), True)
        subject.restart_daemon(subject.rng.choice(["kill", "power_loss"]))

    def _read_output(self, subject: Subject) -> None:
        """The first reader fetches the file, and then deletes it so as not to become a second source."""
        self._observe_seeder(subject, "restart", self._history.get_time(), True)
        self._fetch_on_reader(subject, 0, VERIFY_TIMEOUT_S, Phase.VERIFY)

    def _fetch_on_reader(self, subject: Subject, reader_index: int, timeout_s: float, phase: Phase) -> None:
        reader, file_id = self._readers[reader_index], subject.file.file_id
        path = reader.volume.path / f"read-{self._group.allocate_number()}"
        self._workload.outputs.fetch_files(reader, [file_id], timeout_s, phase, path=path)
        delete_path(path)
        reader.run_command("unseed", file_id, phase=Phase.VERIFY)

    def _alter_output(self, subject: Subject) -> None:
        alteration, state = subject.case.split("/")
        with ThreadPoolExecutor(1) as pool:
            fetch_file = partial(self._fetch_on_reader, subject, 1, REQUEST_TIMEOUT_S, Phase.LOAD)
            fetch = pool.submit(fetch_file) if state == "served" else None
            time.sleep(subject.rng.uniform(0, MAX_ALTERATION_DELAY_S))
            if alteration == "unmount":
                subject.unmount_volume()
            elif alteration == "gc":
                subject.node.run_command("gc", phase=Phase.VERIFY)
            elif alteration != "none":
                alter_output(subject.path, alteration, subject.rng)
            self._alteration_times[subject.node.index] = self._history.get_time()
            if fetch:
                fetch.result()
        if alteration == "edit_with_restored_mtime":
            # Only a request of the changed piece reveals this edit, and the other reader may have been past it.
            self._alteration_times[subject.node.index] = self._history.get_time()
            self._fetch_on_reader(subject, 0, REQUEST_TIMEOUT_S, Phase.LOAD)

    def _observe_withdrawal(self, subject: Subject) -> None:
        start = self._alteration_times[subject.node.index]
        self._observe_seeder(subject, "alteration", start, subject.case.startswith("none"))
        if subject.case.startswith("unmount"):
            subject.node.external_volume.mount_image()
            self._observe_seeder(subject, "remount", self._history.get_time(), True)

    def _observe_seeder(self, subject: Subject, trigger: str, start: float, should_be_listed: bool) -> None:
        """Records when the first reader's `seeders` has the expected state."""
        node, file = subject.node, subject.file
        details = {"should_be_listed": should_be_listed, "is_observed": False, "has_sealed_copy": False}

        def is_observed() -> bool:
            call = self._readers[0].run_command("seeders", file.file_id)
            is_listed = any(seeder["device_id"] == node.device_id for seeder in call.reply.get("seeders", []))
            details["has_sealed_copy"] = bool(hash_copy(node, file.file_id, file.size_bytes))
            details["is_observed"] = call.is_success and is_listed == should_be_listed
            return details["is_observed"] or (details["has_sealed_copy"] and not should_be_listed)

        poll_until(is_observed, time.monotonic() + start + SEEDING_TIMEOUT_S - self._history.get_time(), 0.5)
        subject.record_event("seeding", start, trigger=trigger, **details)

    def _wait_for_pin(self, subject: Subject) -> None:
        """With every pin out of reach, only the output can supply a new one."""
        start, file = self._history.get_time(), subject.file

        def hash_copies(is_storage: bool) -> list[str]:
            nodes = [node for node in self._group.list_current_nodes() if has_storage_role(node.index) == is_storage]
            return list(filter(None, (hash_pin(node, file.file_id, file.size_bytes) for node in nodes)))

        poll_until(lambda: len(hash_copies(False)) >= file.copy_count, time.monotonic() + REPAIR_TIMEOUT_S, 1)
        subject.record_event("last_pin", start, hashes=hash_copies(False), isolated_hashes=hash_copies(True))

    def _recover_output(self, subject: Subject) -> None:
        self._workload.outputs.recover_file(subject.node, subject.file.file_id, Phase.VERIFY)

    def _observe_expiry(self, subject: Subject) -> None:
        def has_record() -> bool:
            return subject.file.file_id in list_recorded_ids(subject.node)

        poll_until(lambda: not has_record(), time.monotonic() + GRACE_PERIOD_S + VERIFY_TIMEOUT_S, 0.5)
        subject.record_event(
            "kept_output", has_record=has_record(), content=describe_content(subject.node, subject.path)
        )
