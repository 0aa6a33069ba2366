"""One sharer's versions of a file or directory, each an edit of the previous one."""

import random
from dataclasses import replace
from pathlib import Path

from faulttest.catalog import SharedFile
from faulttest.content import delete_path, list_regular_files
from faulttest.digest_table import describe_shared_directory
from faulttest.history import Phase
from faulttest.node import Node, copy_directory
from faulttest.recovery import VERIFY_TIMEOUT_S
from faulttest.workload import Workload

PLAINTEXT_MARKER = "FAULTTEST-PLAINTEXT"
MARKER_INTERVAL_BYTES = 4096
SHOT_COUNT = 12
# Like timecode, these put small gaps into pieces that are otherwise unchanged.
SMALL_EDIT_INTERVAL_BYTES = 500_000


class MarkedRandom(random.Random):
    """Generates content that a search of a volume can recognize."""

    def randbytes(self, n: int) -> bytes:
        blocks = [random.Random.randbytes(self, MARKER_INTERVAL_BYTES) for _ in range(n // MARKER_INTERVAL_BYTES + 1)]
        return PLAINTEXT_MARKER.encode().join(blocks)[:n]


def edit_shots(content: bytes, rng: MarkedRandom) -> bytes:
    """Swaps two shots, replaces one with a slightly longer one, and changes a few single bytes."""
    offsets = [len(content) * index // SHOT_COUNT for index in range(SHOT_COUNT + 1)]
    shots = [content[offsets[index] : offsets[index + 1]] for index in range(SHOT_COUNT)]
    first, second, replaced = rng.sample(range(SHOT_COUNT), 3)
    shots[first], shots[second] = shots[second], shots[first]
    shots[replaced] = rng.randbytes(len(shots[replaced]) + rng.randrange(1000))
    result = bytearray().join(shots)
    for _ in range(len(result) // SMALL_EDIT_INTERVAL_BYTES):
        result[rng.randrange(len(result))] ^= 0xFF
    return bytes(result)


class Stack:
    """The versions have one tag, by which the checker groups them."""

    def __init__(self, workload: Workload, sharer: Node, size_bytes: int, is_directory: bool, seed: str) -> None:
        self.sharer, self._workload, self._rng = sharer, workload, MarkedRandom(seed)
        self.root = workload.create_source(sharer, size_bytes, self._rng, "", is_directory)
        self.root.tag = f"stack{sharer.index}"
        self.versions = [self.root]
        copy_directory(self.root.source_path, self.get_reference_path(self.root))
        workload.share_source(sharer, self.root, "--timeout", VERIFY_TIMEOUT_S, phase=Phase.VERIFY)

    def get_reference_path(self, file: SharedFile) -> Path:
        """Returns the copy of a source with which the clients compare their reads."""
        return self.sharer.directory / f"reference-{file.name}"

    def list_live_versions(self, state: str | None = None) -> list[SharedFile]:
        return [file for file in self.versions if file.is_live and state in (None, file.state)]

    def create_version(self) -> SharedFile:
        path = self.sharer.directory / f"v{len(self.versions)}-{self.root.name}"
        copy_directory(self.get_reference_path(self.list_live_versions()[-1]), path)
        for child in list_regular_files(path):
            if not self.root.is_directory or self._rng.random() < 0.5:
                child.write_bytes(edit_shots(child.read_bytes(), self._rng))
        file = replace(
            self.root, name=path.name, source_path=path, file_id="", state="pending", is_retraction_requested=False
        )
        file.size_bytes = path.stat().st_size
        if file.is_directory:
            file.size_bytes, file.directory_digest = describe_shared_directory(path)
        copy_directory(path, self.get_reference_path(file))
        self.versions.append(file)
        return file

    def share_version(self, file: SharedFile, phase: Phase) -> None:
        """Asks the sharer for its latest version first, since a fault may have failed a share or hidden its reply."""
        if versions := self.sharer.run_command("versions", self.root.file_id, phase=phase).reply.get("versions"):
            options = ["--no-wait", "--replaces", versions[-1]["file_id"]]
            self._workload.share_source(self.sharer, file, *options, phase=phase)

    def delete_unused_references(self) -> None:
        for file in self.versions:
            if not file.is_live:
                delete_path(self.get_reference_path(file))
