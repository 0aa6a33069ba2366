"""Runs fetches and observes their output paths before, during and after the command."""

import errno
import os
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor, wait
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Literal

from faulttest.content import delete_path, describe_plaintext, measure_size_bytes
from faulttest.group import Group
from faulttest.history import ABSENT, STAGING_DIRECTORY_PREFIX, Call, Phase
from faulttest.node import CLIENT_TIMEOUT_S, Node
from faulttest.volume import sync_path, write_durably

POLL_INTERVAL_S = 0.02
# For the outputs that clients edit, move and delete.
ALTERED_DIRECTORY_NAME = "altered"
# Outputs stay on the volume until the end of the round, exposed to later faults, up to this part of its image.
MAX_RETAINED_FRACTION = 1 / 32


@dataclass(frozen=True)
class ExistingOutput:
    """A user's own file at the output path. With `delay_s` 0 it is created before the fetch starts."""

    kind: Literal["file", "symlink", "directory"]
    delay_s: float


def describe_content(node: Node, path: Path, has_root_mtime: bool = True) -> str:
    with node.volume.lock:
        try:
            if path.is_symlink():
                return f"symlink:{os.readlink(path)}"
            return describe_plaintext(path, has_root_mtime)
        except FileNotFoundError:
            return ABSENT


class OutputObserver:
    def __init__(self, group: Group) -> None:
        self._group = group
        self._retained_bytes = [0] * len(group.machines)
        for node in group.machines:
            self._get_output_directory(node).mkdir()
            (node.volume.path / ALTERED_DIRECTORY_NAME).mkdir()
            sync_path(node.volume.path)

    def fetch_files(
        self,
        node: Node,
        file_ids: list[str],
        timeout_s: float,
        phase: Phase = Phase.LOAD,
        existing: ExistingOutput | None = None,
        kill_after_s: float = CLIENT_TIMEOUT_S,
        path: Path | None = None,
        options: Sequence[str] = (),
        **context: Any,
    ) -> list[Call]:
        """Fetches all of `file_ids` concurrently to one new path. The caller owns the output if it chooses `path`."""
        commands = [["fetch", file_id, "--timeout", str(timeout_s), *options] for file_id in file_ids]
        return self._observe_commands(node, commands, phase, existing, kill_after_s, path, **context)

    def recover_file(self, node: Node, file_id: str, phase: Phase = Phase.LOAD) -> None:
        self._observe_commands(node, [["recover", file_id]], phase, None, CLIENT_TIMEOUT_S, None)

    def _observe_commands(
        self,
        node: Node,
        commands: list[list[str]],
        phase: Phase,
        existing: ExistingOutput | None,
        kill_after_s: float,
        chosen_path: Path | None,
        **context: Any,
    ) -> list[Call]:
        history = self._group.history
        path = chosen_path or self._get_output_directory(node) / f"output-{self._group.allocate_number()}"
        start, existing_content, first_content = history.get_time(), ABSENT, ABSENT
        if existing and not existing.delay_s:
            existing_content = self._create_existing_output(node, path, existing)
        with ThreadPoolExecutor(len(commands)) as pool:
            fetches = [
                pool.submit(
                    node.run_command, *command, "--output", path, phase=phase, kill_after_s=kill_after_s, **context
                )
                for command in commands
            ]
            if existing and existing.delay_s:
                time.sleep(existing.delay_s)
                existing_content = self._create_existing_output(node, path, existing)
            while first_content == ABSENT and wait(fetches, POLL_INTERVAL_S).not_done:
                first_content = describe_content(node, path)
            calls = [fetch.result() for fetch in fetches]
        with node.volume.lock:
            contents = {"existing": existing_content, "first": first_content, "final": describe_content(node, path)}
            is_retained = not chosen_path and self._retain_or_delete(node, path)
        history.record_event("output", node.index, start, path=str(path), is_retained=is_retained, **contents)
        return calls

    def has_staging(self, node: Node) -> bool:
        return any(self._get_output_directory(node).glob(f"{STAGING_DIRECTORY_PREFIX}*"))

    def inspect_directory(self, node: Node) -> None:
        """Records and deletes every file in the output directory of `node`. No fetch may be running."""
        paths = list(self._get_output_directory(node).iterdir())
        contents = {str(path): describe_content(node, path) for path in paths}
        self._group.history.record_event("output_directory", node.index, contents=contents)
        for path in paths:
            delete_path(path)
        sync_path(self._get_output_directory(node))
        self._retained_bytes[node.index] = 0

    def _get_output_directory(self, node: Node) -> Path:
        return node.volume.path / "outputs"

    def _retain_or_delete(self, node: Node, path: Path) -> bool:
        size_bytes = measure_size_bytes(path)
        if self._retained_bytes[node.index] + size_bytes > MAX_RETAINED_FRACTION * node.volume.image_bytes:
            delete_path(path)
            return False
        self._retained_bytes[node.index] += size_bytes
        return True

    def _create_existing_output(self, node: Node, path: Path, existing: ExistingOutput) -> str:
        """Creates `path` atomically. Returns its content, or ABSENT if the fetch was first or the disk is full."""
        staging_path = node.volume.path / f"staged-{path.name}"
        with node.volume.lock:
            try:
                if existing.kind == "directory":
                    # An empty directory is described by its mtime, which a replacement must not be able to supply.
                    staging_path.mkdir()
                    content, mtime_ns = describe_content(node, staging_path), staging_path.stat().st_mtime_ns
                    path.mkdir()
                    os.utime(path, ns=(0, mtime_ns))
                    sync_path(path)
                else:
                    if existing.kind == "symlink":
                        staging_path.symlink_to(f"{path.name}-target")
                    else:
                        write_durably(staging_path, f"user data at {path}".encode())
                    content = describe_content(node, staging_path)
                    os.link(staging_path, path, follow_symlinks=False)
            except OSError as error:
                if error.errno not in (errno.EEXIST, errno.ENOSPC):
                    raise
                return ABSENT
            finally:
                delete_path(staging_path)
            sync_path(path.parent)
            return content
