"""One machine's fetches of versions and items, its changes to their bases, and its player."""

import os
import random
import re
import subprocess
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from fnmatch import fnmatchcase
from functools import partial
from pathlib import Path
from typing import NamedTuple

from faulttest.catalog import SharedFile
from faulttest.content import delete_path, list_regular_files, pack_entries, read_entries
from faulttest.group import Group
from faulttest.history import Phase, hash_bytes
from faulttest.node import Node
from faulttest.output_workload import ALTERATIONS, alter_output
from faulttest.outputs import ALTERED_DIRECTORY_NAME
from faulttest.recovery import VERIFY_TIMEOUT_S
from faulttest.versions.stack import PLAINTEXT_MARKER, Stack
from faulttest.workload import REQUEST_TIMEOUT_S, Workload, create_cached_copy

FAULT_NAMES = ["kill", "pause", "offline", "power_loss"]
BASE_ALTERATIONS = [*ALTERATIONS, "overwrite_with_restored_mtime", "gc"]
PATTERNS = ["frames/0000.exr", "*0.EXR", "frames/000?.exr", "frames", "first", "empty", "missing*"]
FETCH_TIMEOUT_S = 20
MEAN_REQUEST_DELAY_S = 1
MAX_RANGE_BYTES = 2_000_000
# For each fetch of a version under load.
EARLY_ALTERATION_PROBABILITY = 0.2
ALTERATION_PROBABILITY = 0.25
FAULT_PROBABILITY = 0.25


class Playback(NamedTuple):
    file_id: str
    url: str
    reference_path: Path


def pack_selection(root: Path, patterns: list[str]) -> bytes:
    """Returns the packed stream that docs/commands.md specifies, or no bytes if a pattern matches nothing."""
    entries = read_entries(root)
    matches = [[name for name in entries if fnmatchcase(name.lower(), text.lower().encode())] for text in patterns]
    prefixes = [name + b"/" for names in matches for name in names]

    def is_selected(name: bytes) -> bool:
        return not name or any(name.startswith(prefix) or prefix.startswith(name + b"/") for prefix in prefixes)

    return pack_entries({name: entry for name, entry in entries.items() if is_selected(name)}) if all(matches) else b""


class VersionClient:
    def __init__(self, group: Group, workload: Workload, node: Node) -> None:
        self.node, self._history, self._outputs = node, group.history, workload.outputs
        self._directory = node.volume.path / ALTERED_DIRECTORY_NAME
        # By the tag of a stack: the file ID and the path of the latest output, unless it was altered.
        self._bases: dict[str, tuple[str, Path]] = {}

    def follow_stack(
        self, stack: Stack, start_fault: Callable[[Node, str], bool], rng: random.Random, stop_event: threading.Event
    ) -> None:
        """Fetches each new version. Once the daemon has reused bytes, it may get a fault or lose the base."""
        fetched_id = self._bases.get(stack.root.tag, ("",))[0]
        while not stop_event.wait(rng.expovariate(1 / MEAN_REQUEST_DELAY_S)):
            if (file := stack.list_live_versions()[-1]).file_id == fetched_id:
                continue
            if rng.random() < EARLY_ALTERATION_PROBABILITY:
                self._alter_base(stack, rng)
            with ThreadPoolExecutor(1) as pool:
                start, action, draw = self._history.get_time(), "none", rng.random()
                fetch = pool.submit(self.fetch_version, stack, rng.choice([file, None]), Phase.LOAD)
                while not (is_rebuilding := self._is_rebuilding(file)) and not fetch.done():
                    time.sleep(0.1)
                if is_rebuilding and draw < FAULT_PROBABILITY:
                    action = name if start_fault(self.node, name := rng.choice(FAULT_NAMES)) else action
                elif is_rebuilding and draw < FAULT_PROBABILITY + ALTERATION_PROBABILITY:
                    action = self._alter_base(stack, rng)
                if is_rebuilding:
                    self._history.record_event("rebuild", self.node.index, start, file_id=file.file_id, action=action)
                fetched_id = fetch.result()

    def run_reader(self, stacks: list[Stack], rng: random.Random, stop_event: threading.Event) -> None:
        while not stop_event.wait(rng.expovariate(1 / MEAN_REQUEST_DELAY_S)):
            stack = rng.choice(stacks)
            versions = stack.list_live_versions()
            file = rng.choice([versions[-1], rng.choice(versions)])
            self.node.run_command("versions", stack.root.file_id)
            if rng.random() < 0.1:
                create_cached_copy(self.node, file, REQUEST_TIMEOUT_S)
            elif file.is_directory and rng.random() < 0.6:
                self.fetch_items(stack, file, rng.sample(PATTERNS, rng.randint(1, 2)), Phase.LOAD)
            elif playback := self.start_playback(stack, file, rng, Phase.LOAD):
                for _ in range(3):
                    self.read_range(playback, rng, Phase.LOAD)

    def fetch_version(self, stack: Stack, file: SharedFile | None, phase: Phase) -> str:
        """Without `file` it passes `--latest`. Returns the ID of the fetched file, which is empty after a failure."""
        path = self._directory / f"output-{stack.root.tag}-{self._history.get_time()}"
        timeout_s = FETCH_TIMEOUT_S if phase == Phase.LOAD else VERIFY_TIMEOUT_S
        file_ids, options = [(file or stack.root).file_id], [] if file else ["--latest"]
        (call,) = self._outputs.fetch_files(self.node, file_ids, timeout_s, phase, path=path, options=options)
        if not call.is_success:
            return ""
        self._bases[stack.root.tag] = call.reply["file_id"], path
        return str(call.reply["file_id"])

    def fetch_items(self, stack: Stack, file: SharedFile, patterns: list[str], phase: Phase) -> None:
        stream = pack_selection(stack.get_reference_path(file), patterns)
        options = [word for pattern in patterns for word in ("--include", pattern)]
        fetch_files = partial(self._outputs.fetch_files, options=options, selection=(hash_bytes(stream), len(stream)))
        fetch_files(self.node, [file.file_id], _get_timeout_s(phase), phase)

    def start_playback(self, stack: Stack, file: SharedFile, rng: random.Random, phase: Phase) -> Playback | None:
        root = stack.get_reference_path(file)
        path = rng.choice([child for child in list_regular_files(root) if child.stat().st_size])
        # `--path` takes a path as `contents` lists it, with U+FFFD for invalid UTF-8.
        listed_path = os.fsencode(path.relative_to(root)).decode(errors="replace")
        options = ["--timeout", _get_timeout_s(phase), *(["--path", listed_path] if path != root else [])]
        call = self.node.run_command("play", file.file_id, "--no-open", *options, phase=phase)
        return Playback(file.file_id, call.reply["url"], path) if call.is_success else None

    def read_range(self, playback: Playback, rng: random.Random, phase: Phase) -> None:
        """Reads the start, the end or a random range, inside the network namespace of this machine."""
        size_bytes, start = playback.reference_path.stat().st_size, self._history.get_time()
        length = min(size_bytes, round(MAX_RANGE_BYTES ** rng.random() ** 0.5))
        offset = rng.choice([0, size_bytes - length, *rng.choices(range(size_bytes - length + 1), k=2)])
        offsets = f"{offset}-{offset + length - 1}"
        command = ["curl", "--silent", "--include", "--noproxy", "*", "--max-time", str(_get_timeout_s(phase))]
        command = self.node.host.wrap_command([*command, "--range", offsets, playback.url])
        head, _, body = subprocess.run(command, capture_output=True).stdout.partition(b"\r\n\r\n")
        content_range = re.search(r"(?i)content-range: bytes (\S+)", head.decode())
        with open(playback.reference_path, "rb") as reference:
            expected_body = os.pread(reference.fileno(), min(len(body), length), offset)
        self._history.record_event(
            "range_read",
            self.node.index,
            start,
            file_id=playback.file_id,
            phase=phase,
            status=int(head.split()[1]) if head else None,
            actual=[content_range and content_range[1], hash_bytes(body)],
            expected=[f"{offsets}/{size_bytes}", hash_bytes(expected_body)],
            requested_bytes=length,
            received_bytes=len(body),
        )

    def audit_plaintext(self) -> None:
        """Searches every file of the volume. No fetch may be running."""
        volume = self.node.volume
        command = ["grep", "--recursive", "--files-with-matches", "--null", "--fixed-strings", PLAINTEXT_MARKER]
        with volume.lock:
            paths = os.fsdecode(subprocess.run([*command, volume.path], capture_output=True).stdout).split("\0")[:-1]
        other_paths = [path for path in paths if not path.startswith(f"{self._directory}/output-")]
        output_count = len(paths) - len(other_paths)
        self._history.record_event("plaintext_audit", self.node.index, paths=other_paths, output_count=output_count)

    def delete_unused_outputs(self) -> None:
        """Keeps only the unaltered bases. No fetch may be running."""
        for path in set(self._directory.glob("output-*")) - {path for _, path in self._bases.values()}:
            delete_path(path)

    def _is_rebuilding(self, file: SharedFile) -> bool:
        return any(
            transfer["file_id"] == file.file_id
            and transfer.get("reused_bytes")
            and transfer["completed_bytes"] < file.size_bytes
            for transfer in self.node.run_command("transfers").reply.get("transfers", [])
        )

    def _alter_base(self, stack: Stack, rng: random.Random) -> str:
        """Returns the name of the alteration."""
        if not (base := self._bases.pop(stack.root.tag, None)):
            return "none"
        (file_id, path), alteration = base, rng.choice(BASE_ALTERATIONS)
        if alteration == "gc":
            self.node.run_command("gc")
        with self.node.volume.lock:
            if alteration in ALTERATIONS:
                alter_output(path, alteration, rng)
            for child in list_regular_files(path) if alteration == "overwrite_with_restored_mtime" else []:
                status = child.stat()
                with open(child, "r+b") as output:
                    output.write(bytes(status.st_size))
                os.utime(child, ns=(status.st_atime_ns, status.st_mtime_ns))
        self._history.record_event("alteration", self.node.index, name=alteration, file_id=file_id)
        return alteration


def _get_timeout_s(phase: Phase) -> float:
    return REQUEST_TIMEOUT_S if phase == Phase.LOAD else VERIFY_TIMEOUT_S
