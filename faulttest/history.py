"""The history file: the only interface between the driver and the checker.

The file is xz-compressed JSON Lines. Each distinct stdout is stored once, in a `reply` record that precedes the
first call that printed it. Times are monotonic seconds since the history was created.
"""

import hashlib
import json
import lzma
import threading
import time
from dataclasses import dataclass, field
from enum import IntEnum, StrEnum
from fnmatch import fnmatchcase
from pathlib import Path
from typing import Any

HISTORY_FILE_NAME = "history.jsonl.xz"
# The first directory in the name of each export of a recursive watch, which has three components.
TREE_NAME = "tree"
# The content description of a path that does not exist.
ABSENT = "absent"
# Starts the name of the directory in which a daemon stages an output, beside its path.
STAGING_DIRECTORY_PREFIX = ".reelswarm-staging-"
OUTPUT_MARKER_PREFIX = ".reelswarm-output-"


class ExitCode(IntEnum):
    """The exit codes of docs/commands.md that a check depends on."""

    SUCCESS = 0
    OTHER = 1
    USAGE = 2
    OUTPUT_EXISTS = 4
    NOT_PERMITTED = 5
    UNKNOWN_FILE = 6
    NO_SPACE = 7
    DAEMON_NOT_RUNNING = 8


class Phase(StrEnum):
    """Why a call was made, which determines what the checker expects of it."""

    LOAD = "load"  # May fail or time out, but must not give a wrong answer.
    SWEEP = "sweep"  # One query sent to every current node at the same time.
    RESOLVE = "resolve"  # No fault is active, but the right reply depends on the file and the device.
    VERIFY = "verify"  # No fault is active, so the call must succeed.


@dataclass(frozen=True)
class Call:
    """One run of the command line. `exit_code` is None if the driver killed the client."""

    start: float
    end: float
    node: int
    # The member's name for its first device, and `MEMBER/NUMBER` for a further one. Empty before `init` or `join`.
    device: str
    phase: str
    arguments: list[str]
    exit_code: int | None
    reply: dict[str, Any]
    reply_hash: str
    stderr: str = ""
    # What only the driver knows: a share's source, a sweep's number, a job's path or the affected devices.
    context: dict[str, Any] = field(default_factory=dict)

    @property
    def member(self) -> str:
        return get_member_name(self.device)

    @property
    def command(self) -> str:
        """`fetch --no-wait` is called `queue`, because its success says nothing about the output.

        A `fetch` of a name or an ID prefix is called `fetch_by_selector`, because its operand is no file ID.
        With `--latest` it is called `fetch_latest`, and with `--include` `fetch_items`.
        """
        if self.context.get("has_selector"):
            return "fetch_by_selector"
        if "--latest" in self.arguments:
            return "fetch_latest"
        if "--include" in self.arguments:
            return "fetch_items"
        return "queue" if self.arguments[0] == "fetch" and "--no-wait" in self.arguments else self.arguments[0]

    @property
    def operand(self) -> str:
        """The first argument after the command, usually a file ID."""
        return self.arguments[1] if len(self.arguments) > 1 else ""

    @property
    def is_success(self) -> bool:
        return self.exit_code == ExitCode.SUCCESS

    def get_option(self, name: str) -> str:
        return self.arguments[self.arguments.index(name) + 1]

    def compute_public_hash(self) -> str:
        """As `reply_hash`, but a list of project files counts without the fields that depend on the device's keys."""
        if not any("project_id" in file for file in self.reply.get("files", [])):
            return self.reply_hash
        files = [[item for item in file.items() if not item[0].startswith("private_")] for file in self.reply["files"]]
        return hash_bytes(json.dumps(self.reply | {"files": files}).encode())

    def list_file_ids(self) -> set[str]:
        return {file["file_id"] for file in self.reply.get("files", [])}


@dataclass(frozen=True)
class Event:
    """A fault, or an observation that the driver made without the command line. README.md lists the kinds."""

    start: float
    end: float
    kind: str
    node: int | None
    details: dict[str, Any]


def hash_bytes(content: bytes) -> str:
    return hashlib.sha256(content).hexdigest()[:32]


def get_member_name(device: str) -> str:
    return device.partition("/")[0]


def get_public_name(file_id: str, name: str, project: str) -> str:
    return f"project-file-{file_id[:12]}" if project else name


def derive_output_path(subscription: Call, name: str) -> str:
    """Returns the path of the first output with `name` for a `subscribe` call."""
    return f"{subscription.operand}/{name if '--preserve-paths' in subscription.arguments else name.replace('/', '_')}"


def is_subscribed(subscription: Call, name: str, tag: str, sharer: str) -> bool:
    """Returns whether a new share of the device `sharer` passes the first filter of a `subscribe` call.

    The files with the tag of an inbox are exactly those that are sent to its member.
    """
    option, value = subscription.arguments[2:4]
    matches = {
        "--tag": tag == value,
        "--pattern": fnmatchcase(name, value),
        "--sharer": get_member_name(sharer) == value,
    }
    return sharer != subscription.device and matches[option]


def are_replies_identical(sweep: list[Call]) -> bool:
    """Compares stdout byte for byte, except for `status`, of which only `index_digest` is common to all nodes."""
    if sweep[0].command == "status":
        states = {(call.reply.get("state"), call.reply.get("index_digest")) for call in sweep}
        return len(states) == 1 and sweep[0].reply.get("state") == "ready"
    # A file can be retracted by a request that was sent before the sweep.
    is_answered = all(call.exit_code in (ExitCode.SUCCESS, ExitCode.UNKNOWN_FILE) for call in sweep)
    return is_answered and len({call.compute_public_hash() for call in sweep}) == 1


class HistoryWriter:
    """Thread-safe."""

    def __init__(self, path: Path) -> None:
        self._file = lzma.LZMAFile(path, "w", preset=1)  # noqa: SIM115 (closed by `close`)
        self._lock = threading.Lock()
        self._origin = time.monotonic()
        self._reply_hashes: set[str] = set()

    def get_time(self) -> float:
        return round(time.monotonic() - self._origin, 6)

    def record_call(self, call: Call) -> None:
        fields = dict(vars(call))
        reply = fields.pop("reply")
        with self._lock:
            if call.reply_hash not in self._reply_hashes:
                self._reply_hashes.add(call.reply_hash)
                self._write_record("reply", {"reply_hash": call.reply_hash, "reply": reply})
            self._write_record("call", fields)

    def record_event(self, kind: str, node: int | None = None, start: float | None = None, **details: Any) -> None:
        """The event ends now. Without `start` it is instantaneous."""
        end = self.get_time()
        with self._lock:
            self._write_record("event", vars(Event(end if start is None else start, end, kind, node, details)))

    def close(self) -> None:
        with self._lock:
            self._file.close()

    def _write_record(self, record_type: str, fields: dict[str, Any]) -> None:
        self._file.write(json.dumps({"type": record_type, **fields}, separators=(",", ":")).encode() + b"\n")


def read_history(path: Path) -> tuple[list[Call], list[Event]]:
    calls, events, replies = [], [], {}
    with lzma.open(path) as file:
        for line in file:
            fields = json.loads(line)
            match fields.pop("type"):
                case "reply":
                    replies[fields["reply_hash"]] = fields["reply"]
                case "call":
                    calls.append(Call(**fields, reply=replies[fields["reply_hash"]]))
                case _:
                    events.append(Event(**fields))
    return calls, events
