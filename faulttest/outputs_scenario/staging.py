"""Each subject's fetch is interrupted in mid-transfer. Its staging must then either resume or disappear."""

import random
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from typing import Literal

from bench.concurrency import map_concurrently
from faulttest.group import Group
from faulttest.history import STAGING_DIRECTORY_PREFIX, ExitCode, Phase
from faulttest.outputs import describe_content
from faulttest.outputs_scenario.subject import Subject, clear_workstations, list_workstations, save_file
from faulttest.recovery import VERIFY_TIMEOUT_S, poll_until
from faulttest.workload import Workload, retract_file

# At the link rate, these take at least 4 to 5 s.
FILE_SIZE_RANGE = (24_000_000, 30_000_000)
# A daemon syncs its staging 2 s after a write.
CHECKPOINT_DELAY_S = 4
# Three times the limit, so that a miss is measured rather than only detected.
CLEANUP_TIMEOUT_S = 30
COMMAND_TIMEOUT_S = 20
# Except in the `in_transfer` cases, the subject goes offline first, so that its fetch cannot finish.
JOB_CASES = [
    "job/kill",
    "job/power_loss",
    "job/power_loss_in_transfer",
    "job/pause",
    "job/unmount",
    "job/cancel",
    "job/cancel_unmounted",
    "job/retract",
    "job/pause_and_retract",
]
COMMAND_CASES = [
    "command/timeout",
    "command/interrupt",
    "command/unmount",
    "command/rename_directory",
    "command/kill",
    "command/power_loss_in_transfer",
    "command/lost_store",
]


class StagingRound:
    def __init__(self, group: Group, workload: Workload, rng: random.Random) -> None:
        self._group, self._history, self._workload = group, group.history, workload
        cases = [*JOB_CASES, *COMMAND_CASES]
        is_directory = rng.random() < 0.4
        self._files = [save_file(group, workload, rng.randint(*FILE_SIZE_RANGE), is_directory, rng) for _ in range(3)]
        # A retraction would end the other cases, so each one has its own file.
        retracted_files = dict(zip([case for case in cases if "retract" in case], self._files[1:], strict=True))
        self._subjects = [
            Subject(group, node, case, retracted_files.get(case, self._files[0]), random.Random(rng.getrandbits(32)))
            for node, case in zip(list_workstations(group, rng), cases, strict=False)
        ]

    def run_round(self) -> int:
        """Returns the number of faults."""
        clear_workstations(self._group, self._files)
        map_concurrently(self._run_case, self._subjects, len(self._subjects))
        for file in self._files:
            if file.is_live and (sharer := self._group.find_node(file.sharer)):
                retract_file(sharer, file, Phase.VERIFY)
        return len(self._subjects)

    def _run_case(self, subject: Subject) -> None:
        kind, action = subject.case.split("/")
        (self._interrupt_job if kind == "job" else self._interrupt_command)(subject, action)
        subject.delete_directory()

    def _interrupt_job(self, subject: Subject, action: str) -> None:
        node, file = subject.node, subject.file
        call = node.run_command("fetch", file.file_id, "--output", subject.path, "--no-wait", phase=Phase.VERIFY)

        def update_job(command: str) -> None:
            node.run_command("jobs", command, call.reply.get("job_id"), path=str(subject.path))

        subject.wait_for_peak()
        if action == "power_loss_in_transfer":
            subject.restart_daemon("power_loss")
            self._wait_for_output(subject)
        else:
            with self._disconnect_subject(subject) as staged_bytes:
                if action in ("pause", "pause_and_retract", "cancel_unmounted"):
                    update_job("pause")
                if "unmount" in action:
                    subject.unmount_volume()
                if "cancel" in action:
                    update_job("cancel")
                if "unmount" in action:
                    time.sleep(CHECKPOINT_DELAY_S)
                    node.external_volume.mount_image()
                # A power loss ends with the machine online, so the count starts before the restart.
                start_bytes = self._count_received_bytes(subject)
                if "cancel" in action:
                    self._observe_cleanup(subject, "absent")
                elif "retract" in action and (sharer := self._group.find_node(file.sharer)):
                    retract_file(sharer, file, Phase.VERIFY)
                elif action != "unmount":
                    subject.restart_daemon("power_loss" if action == "pause" else action)
            if "retract" in action:
                self._wait_for_retraction(subject)
            elif "cancel" in action:
                self._repeat_fetch(subject, staged_bytes, start_bytes)
            else:
                update_job("resume")
                self._wait_for_output(subject)
                self._record_resumption(subject, staged_bytes, start_bytes)
        # A running job may finish between its device's return and the arrival of the retraction.
        is_stopped = "cancel" in action or action == "pause_and_retract"
        self._observe_cleanup(subject, "optional" if action == "retract" else "absent" if is_stopped else "complete")
        contents = {str(path): describe_content(node, path) for path in subject.path.parent.iterdir()}
        self._history.record_event("job_directory", node.index, root=str(subject.root), contents=contents, existing={})

    def _interrupt_command(self, subject: Subject, action: str) -> None:
        node, file_ids = subject.node, [subject.file.file_id]
        timeout_s = 2 * COMMAND_TIMEOUT_S if action == "interrupt" else COMMAND_TIMEOUT_S
        arguments = ["fetch", *file_ids, "--output", subject.path, "--timeout", timeout_s]
        with ThreadPoolExecutor(1) as pool:
            # The output is not polled, because that would keep its volume busy.
            fetch = pool.submit(node.run_command, *arguments, kill_after_s=1.5 * COMMAND_TIMEOUT_S)
            subject.wait_for_peak()
            if action == "power_loss_in_transfer":
                subject.restart_daemon("power_loss")
                self._observe_cleanup(subject, "optional")
                return
            with self._disconnect_subject(subject) as staged_bytes:
                if action == "unmount":
                    subject.unmount_volume()
                elif action == "rename_directory":
                    subject.path = subject.path.parent.rename(subject.root / "renamed") / subject.path.name
                elif action == "kill":
                    subject.restart_daemon("kill")
                elif action == "lost_store":
                    subject.restart_daemon("empty_disk")
                fetch.result()
                if action == "unmount":
                    time.sleep(CHECKPOINT_DELAY_S)
                    node.external_volume.mount_image()
                if action != "lost_store":
                    self._observe_cleanup(subject, "absent")
                start_bytes = self._count_received_bytes(subject)
        if action in ("timeout", "interrupt"):
            self._repeat_fetch(subject, staged_bytes, start_bytes)
        elif action == "lost_store":
            path = subject.path.with_name("next-output")
            self._workload.outputs.fetch_files(node, file_ids, VERIFY_TIMEOUT_S, Phase.VERIFY, path=path)
            self._observe_cleanup(subject, "absent")

    @contextmanager
    def _disconnect_subject(self, subject: Subject) -> Iterator[int]:
        """Yields a number of bytes that the fetch had received CHECKPOINT_DELAY_S earlier."""
        subject.set_offline(True)
        staged_bytes = subject.get_completed_bytes()
        time.sleep(CHECKPOINT_DELAY_S)
        yield staged_bytes
        subject.set_offline(False)

    def _count_received_bytes(self, subject: Subject) -> int:
        return self._group.network.read_traffic().hosts[subject.node.index].down

    def _wait_for_output(self, subject: Subject) -> None:
        poll_until(subject.path.exists, time.monotonic() + VERIFY_TIMEOUT_S, 0.02)

    def _wait_for_retraction(self, subject: Subject) -> None:
        def is_retracted() -> bool:
            return subject.node.run_command("seeders", subject.file.file_id).exit_code == ExitCode.UNKNOWN_FILE

        poll_until(is_retracted, time.monotonic() + VERIFY_TIMEOUT_S, 0.1)

    def _repeat_fetch(self, subject: Subject, staged_bytes: int, start_bytes: int) -> None:
        self._workload.outputs.fetch_files(subject.node, [subject.file.file_id], VERIFY_TIMEOUT_S, Phase.VERIFY)
        self._record_resumption(subject, staged_bytes, start_bytes)

    def _record_resumption(self, subject: Subject, staged_bytes: int, start_bytes: int) -> None:
        received_bytes = self._count_received_bytes(subject) - start_bytes
        subject.record_event("resumption", staged_bytes=staged_bytes, received_bytes=received_bytes)

    def _observe_cleanup(self, subject: Subject, expected_output: Literal["absent", "optional", "complete"]) -> None:
        def list_stagings() -> list[str]:
            return [path.name for path in subject.path.parent.glob(f"{STAGING_DIRECTORY_PREFIX}*")]

        start = self._history.get_time()
        poll_until(lambda: not list_stagings(), time.monotonic() + CLEANUP_TIMEOUT_S, 0.1)
        details = {"names": list_stagings(), "content": describe_content(subject.node, subject.path)}
        subject.record_event("staging", start, expected_output=expected_output, **details)
