"""Exports into a watched directory or tree. Each one stalls, incomplete, for longer than the quiet period."""

import os
import random
import shutil
import threading
import time
from pathlib import Path

from faulttest.catalog import SharedFile
from faulttest.content import delete_path, write_file
from faulttest.digest_table import describe_shared_directory
from faulttest.group import Group
from faulttest.history import TREE_NAME, Phase
from faulttest.node import Node
from faulttest.recovery import REPAIR_TIMEOUT_S, poll_until
from faulttest.workload import Workload, describe_source

QUIET_PERIOD_S = 1
STALL_DURATION_S = 3
MAX_EXPORT_BYTES = 2_000_000
FRAME_COUNT = 12


class Exporter:
    """One machine's watch in one round."""

    WATCH_OPTIONS: tuple[str, ...] = ()

    def __init__(self, group: Group, workload: Workload, node: Node) -> None:
        """No fault may be active."""
        self._group, self._workload, self._node = group, workload, node
        self._files: list[SharedFile] = []
        self._directory = node.directory / f"exports-{group.allocate_number()}"
        self._directory.mkdir()
        options = ("--quiet-period", QUIET_PERIOD_S, *self.WATCH_OPTIONS)
        self._rule = node.run_command("watch", self._directory, *options, phase=Phase.VERIFY)

    def write_exports(self, rng: random.Random, stop_event: threading.Event) -> None:
        history = self._group.history
        while not stop_event.wait(rng.uniform(0, STALL_DURATION_S)):
            file = self._create_source(rng)
            file.copy_count = 2
            start = history.get_time()
            self._write_export(file, self._directory / file.name, stop_event)
            source = describe_source(file, self._directory / file.name)
            history.record_event("export", self._node.index, start, device=file.sharer, source=source)
            self._group.catalog.add_file(file)
            self._files.append(file)

    def _create_source(self, rng: random.Random) -> SharedFile:
        return self._workload.create_source(self._node, rng.randint(2, MAX_EXPORT_BYTES), rng)

    def _write_export(self, file: SharedFile, path: Path, stop_event: threading.Event) -> None:
        content = file.source_path.read_bytes()
        with open(path, "wb", buffering=0) as export:
            export.write(content[: len(content) // 2])
            stop_event.wait(STALL_DURATION_S)
            export.write(content[len(content) // 2 :])

    def wait_for_shares(self) -> None:
        """After the faults: waits until every export is listed, then removes the watch."""

        def is_shared() -> bool:
            listed_files = self._node.run_command("list", "--sharer", self._node.member).reply.get("files", [])
            return {file.name for file in self._files} <= {file["name"] for file in listed_files}

        poll_until(is_shared, time.monotonic() + REPAIR_TIMEOUT_S, 0.5)
        self._node.run_command("unwatch", self._rule.reply.get("rule_id"), phase=Phase.VERIFY)
        delete_path(self._directory)


class TreeExporter(Exporter):
    """Writes clips and frame sequences into subdirectories, and sometimes renames one whose exports are all shared."""

    WATCH_OPTIONS = ("--recursive",)

    def _create_source(self, rng: random.Random) -> SharedFile:
        if rng.random() < 0.3:
            self._rename_shared_directory()
        if rng.random() < 0.5:
            file = super()._create_source(rng)
        else:
            path = self._node.directory / f"shot-{self._group.allocate_number()}"
            path.mkdir()
            for index in range(FRAME_COUNT):
                write_file(
                    path / f"plate.{index:04}.exr", rng.randbytes(rng.randint(16, MAX_EXPORT_BYTES // FRAME_COUNT))
                )
                # The mtimes of a render that ended long ago cause no wait for a further frame.
                os.utime(path / f"plate.{index:04}.exr", (10**9, 10**9))
            file = SharedFile(path.name, 0, self._node.device, path, False, 2, True)
        file.name = f"{TREE_NAME}/day-{rng.randrange(3)}/{file.name}"
        return file

    def _write_export(self, file: SharedFile, path: Path, stop_event: threading.Event) -> None:
        path.parent.mkdir(parents=True, exist_ok=True)
        if not file.is_directory:
            return super()._write_export(file, path, stop_event)
        hidden_path, missing_frame, frame_name = path.with_name(".shot"), path.with_name(".frame"), "plate.0005.exr"
        shutil.copytree(file.source_path, hidden_path)
        (hidden_path / frame_name).rename(missing_frame)
        hidden_path.rename(path)
        stop_event.wait(STALL_DURATION_S)
        missing_frame.rename(path / frame_name)
        file.size_bytes, file.directory_digest = describe_shared_directory(path)

    def _rename_shared_directory(self) -> None:
        """`check_listed_files` finds a file that is shared again under its new name."""
        files = self._node.run_command("list", "--prefix", TREE_NAME).reply.get("files", [])
        file_ids = {file["name"]: file["file_id"] for file in files}
        for directory in self._directory.glob(f"{TREE_NAME}/day-*"):
            names = [str(path.relative_to(self._directory)) for path in directory.iterdir()]
            if all(name in file_ids and self._is_saved(file_ids[name]) for name in names):
                directory.rename(directory.with_name(f"renamed-{self._group.allocate_number()}"))
                return

    def _is_saved(self, file_id: str) -> bool:
        return self._node.run_command("status", file_id).reply.get("state") == "saved"
