"""An editor leaves. Under load and faults, one admin adopts its files while the other discards them. Then a wrap."""

import random
import threading
from collections.abc import Iterator
from dataclasses import replace
from functools import partial
from typing import Any

from bench.concurrency import map_concurrently
from faulttest.audit import audit_copies
from faulttest.catalog import SharedFile
from faulttest.driver import RoundDriver, RoundResult
from faulttest.faults import inject_fault
from faulttest.history import Phase
from faulttest.load import start_load
from faulttest.node import Node
from faulttest.recovery import VERIFY_TIMEOUT_S
from faulttest.schedule import TRANSIENT_FAULTS, Fault, Round, plan_rounds
from faulttest.workload import REQUEST_TIMEOUT_S, describe_source, draw_file_size

FILE_COUNT = 8
# At the link rate, the download and the save of such a file each take 2 s or more.
LARGE_FILE_SIZE_RANGE = (12_000_000, 20_000_000)
ADOPTER_FAULTS = ["kill", "power_loss", "offline"]
ADOPTER_FAULT_INTERVAL_S = 7
MEAN_REQUEST_INTERVAL_S = 0.7


class LeaverDriver(RoundDriver):
    def iterate_rounds(self) -> Iterator[RoundResult]:
        for plan in plan_rounds(self._seed, len(self._group.machines) - 1):
            fault_count = self._run_round(plan, random.Random(f"{self._seed}/leavers/{plan.index}"))
            yield RoundResult(f"round {plan.index} ({plan.partition.name})", fault_count)

    def _run_round(self, plan: Round, rng: random.Random) -> int:
        group, recovery = self._group, self._recovery
        (admin, self._adopter), node = group.machines[:2], rng.choice(group.list_single_device_editors())
        self._leaver, self._project = node.member, f"show-{plan.index}"
        self._sources: dict[str, dict[str, Any]] = {}
        self._adoptions: dict[str, SharedFile] = {}
        admin.run_command("project", "create", self._project, phase=Phase.VERIFY)
        members = [admin.member, self._adopter.member, node.member]
        admin.run_command("project", "add", self._project, *members, phase=Phase.VERIFY)
        recovery.measure_convergence("rosters")
        self._files = {file.file_id: file for file in (self._share_file(node, i, rng) for i in range(FILE_COUNT))}
        recovery.measure_convergence("shares")
        inject_fault(group, Fault("remove_member", 0, VERIFY_TIMEOUT_S, (node.index,), rng.getrandbits(32)))
        recovery.restore_group()
        recovery.retire_removed_node()
        recovery.restore_group()

        faults = [it for it in plan.node_faults if it.name in TRANSIENT_FAULTS and self._adopter.index not in it.nodes]
        for index, name in enumerate(rng.sample(ADOPTER_FAULTS, len(ADOPTER_FAULTS))):
            offset_s = ADOPTER_FAULT_INTERVAL_S * index + rng.uniform(1, 3)
            faults.append(Fault(name, offset_s, rng.uniform(0.1, 2), (self._adopter.index,), rng.getrandbits(32)))
        self._start_time, seed = group.history.get_time(), f"{self._seed}/{plan.index}"
        with start_load(group, self._workload, group.list_current_nodes(), faults, seed) as load:
            load.start_task(partial(self._adopt_files, random.Random(f"{seed}/adoptions"), load.stop_event))
            load.start_task(partial(self._discard_files, random.Random(f"{seed}/discards"), load.stop_event))
            load.run_partition(plan.partition)
            recovery.measure_convergence("heal")

        selection = ["--from", self._leaver, "--tag", self._project]
        self._adopter.run_command("adopt", *selection, "--timeout", VERIFY_TIMEOUT_S, phase=Phase.VERIFY)
        recovery.measure_convergence("adoption")
        self._record_adoptions()
        self._discard(list(self._files), selection, Phase.VERIFY)
        recovery.restore_group()
        recovery.fetch_saved_files(list(self._adoptions.values()))
        self._wrap_project(rng)
        recovery.verify_files(is_exhaustive=False)
        map_concurrently(self._workload.outputs.inspect_directory, group.machines, 2)
        return len(faults) + 2

    def _share_file(self, node: Node, index: int, rng: random.Random) -> SharedFile:
        size_bytes = draw_file_size(rng) if index % 3 else rng.randint(*LARGE_FILE_SIZE_RANGE)
        file = self._workload.create_source(node, size_bytes, rng, is_directory=index % 4 == 1)
        file.is_permanent, file.tag, file.project = True, self._project, self._project if index % 2 else ""
        self._sources[file.name] = describe_source(file, file.source_path)
        audience = ["--project", file.project] if file.project else []
        self._workload.share_source(node, file, *audience, "--timeout", VERIFY_TIMEOUT_S, phase=Phase.VERIFY)
        return file

    def _adopt_files(self, rng: random.Random, stop_event: threading.Event) -> None:
        while not stop_event.wait(rng.expovariate(1 / MEAN_REQUEST_INTERVAL_S)):
            file_ids = [file.file_id for file in self._files.values() if file.is_live]
            if file_ids := rng.sample(file_ids, min(2, len(file_ids))):
                options = ["--no-wait", "--timeout", REQUEST_TIMEOUT_S]
                self._adopter.run_command("adopt", "--from", self._leaver, *file_ids, *options)

    def _discard_files(self, rng: random.Random, stop_event: threading.Event) -> None:
        """Discards each file as soon as the first admin has any sign of its adoption."""
        selection = ["--from", self._leaver, "--tag", self._project, "--dry-run"]
        while not stop_event.wait(rng.expovariate(1 / MEAN_REQUEST_INTERVAL_S)):
            preview = self._group.admin.run_command("discard", *selection, kill_after_s=REQUEST_TIMEOUT_S)
            if files := [file for file in preview.reply.get("files", []) if file["adoption_id"] or "state" in file]:
                file_id = rng.choice(files)["file_id"]
                self._discard([file_id], ["--from", self._leaver, file_id], Phase.LOAD)

    def _discard(self, file_ids: list[str], selection: list[str], phase: Phase) -> None:
        """Counts the pins of each adoption that the reply calls saved."""
        for file_id in file_ids:
            self._files[file_id].is_retraction_requested = True
        call = self._group.admin.run_command("discard", *selection, phase=phase, retracted_ids=file_ids)
        if "not saved yet" in call.stderr:
            self._files[file_ids[0]].is_retraction_requested = False
        for file in call.reply.get("files", []):
            if file["adoption_id"]:
                adoption = self._add_adoption(self._files[file["file_id"]], file["adoption_id"])
                adoption.state = "saved"
                audit_copies(self._group, [adoption], "discard")

    def _record_adoptions(self) -> None:
        """Names are unique, except that an adoption has that of its original."""
        originals = {file.name: file for file in self._files.values()}
        for file in self._adopter.run_command("list", phase=Phase.VERIFY).reply.get("files", []):
            if file["file_id"] not in self._files and (name := file.get("private_name", file["name"])) in originals:
                self._add_adoption(originals[name], file["file_id"])

    def _add_adoption(self, original: SharedFile, file_id: str) -> SharedFile:
        if file_id not in self._adoptions:
            changes: dict[str, Any] = {"file_id": file_id, "state": "pending", "is_retraction_requested": False}
            self._adoptions[file_id] = replace(original, sharer=self._adopter.device, **changes)
            self._group.catalog.add_file(self._adoptions[file_id])
            details = {"device": self._adopter.device, "source": self._sources[original.name], "file_id": file_id}
            self._group.history.record_event(
                "adoption", self._adopter.index, self._start_time, original_id=original.file_id, **details
            )
        return self._adoptions[file_id]

    def _wrap_project(self, rng: random.Random) -> None:
        """The adopter is the only sharer that is left. It loses power directly after it has accepted the request."""
        group, adopter = self._group, self._adopter
        group.admin.run_command("project", "close", self._project, phase=Phase.VERIFY)
        self._recovery.measure_convergence("closure")
        files = [file for file in self._adoptions.values() if file.project]
        for file in files:
            file.is_retraction_requested = True
        for request in adopter.run_command("requests", phase=Phase.VERIFY).reply.get("requests", []):
            arguments = ["requests", "accept", request["request_id"]]
            adopter.run_command(*arguments, phase=Phase.VERIFY, retracted_ids=[file.file_id for file in files])
        inject_fault(group, Fault("power_loss", 0, 0.1, (adopter.index,), rng.getrandbits(32)))
        self._recovery.measure_convergence("wrap")
        late_file = self._workload.create_source(adopter, 1000, rng)
        late_file.project = self._project
        share = self._workload.share_source(adopter, late_file, "--project", self._project, phase=Phase.RESOLVE)
        status = group.admin.run_command("project", "status", self._project, phase=Phase.VERIFY).reply
        details = {name: status.get(name) for name in ("requests", "file_count")}
        group.history.record_event("wrap", project=self._project, share_exit_code=share.exit_code, **details)
