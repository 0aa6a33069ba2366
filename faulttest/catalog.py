"""What the clients know about the shared files. It steers the workload; the checker does not use it."""

import random
import threading
from dataclasses import dataclass
from pathlib import Path

from faulttest.history import Call

ZIPF_EXPONENT = 1.1


@dataclass
class SharedFile:
    name: str
    size_bytes: int
    # The sharing device.
    sharer: str
    source_path: Path
    # Clients never retract a permanent file, so it has to survive every later fault.
    is_permanent: bool
    copy_count: int
    is_directory: bool
    tag: str = ""
    # Empty if the whole group gets the key.
    project: str = ""
    file_id: str = ""
    # The description of the source without the mtime of its root, which every intact output has.
    content: str = ""
    # Computed together with the size of a directory. Empty for a single file.
    directory_digest: str = ""
    # `pending`, `saved` or `failed` as last reported, or `untracked` once no device can report it any more.
    state: str = "pending"
    is_retraction_requested: bool = False
    # The retraction is unconfirmed, so an admin can still undo it.
    is_withdrawn: bool = False

    @property
    def needs_copies(self) -> bool:
        return self.state == "saved" and (self.is_live or self.is_withdrawn)

    @property
    def is_live(self) -> bool:
        return bool(self.file_id) and self.state in ("pending", "saved") and not self.is_retraction_requested


class Catalog:
    """Thread-safe."""

    def __init__(self) -> None:
        self._files: list[SharedFile] = []
        self._saved_condition = threading.Condition()

    def add_file(self, file: SharedFile) -> None:
        self._files.append(file)

    def update_file(self, file: SharedFile, call: Call) -> None:
        """Applies the reply of `share` or `status FILE`."""
        file.file_id = call.reply.get("file_id", file.file_id)
        if file.state == "pending":
            file.state = call.reply.get("state", file.state)
            if file.state == "saved":
                with self._saved_condition:
                    self._saved_condition.notify_all()

    def wait_for_next_save(self, timeout_s: float) -> None:
        with self._saved_condition:
            self._saved_condition.wait(timeout_s)

    def list_files(self) -> list[SharedFile]:
        """Oldest first."""
        return list(self._files)

    def list_live_files(self, state: str | None = None) -> list[SharedFile]:
        return [file for file in self.list_files() if file.is_live and state in (None, file.state)]

    def select_popular_file(self, rng: random.Random) -> SharedFile | None:
        """Draws from a Zipf distribution that ranks by recency or by age. One draw in 20 includes retracted files."""
        files = self.list_live_files() if rng.random() < 0.95 else [file for file in self.list_files() if file.file_id]
        if not files:
            return None
        if rng.random() < 0.7:
            files.reverse()
        return rng.choices(files, [rank**-ZIPF_EXPONENT for rank in range(1, len(files) + 1)])[0]
