"""Builds synthetic histories, in which each record takes one second unless stated otherwise."""

import json
import unittest
from typing import Any

from faulttest.checker.model import Model
from faulttest.checker.report import find_violations
from faulttest.history import ABSENT, Call, Event, Phase, get_member_name, hash_bytes

DEVICES = ["ann", "bob", "cy", "dee", "ann/2"]
FILE_ID = "f1"
SIZE_BYTES = 5
TAG = "cuts"


def get_content(file_id: str) -> str:
    return f"content of {file_id}"


def build_list(*file_ids: str, **overrides: Any) -> dict[str, Any]:
    fields = {"size_bytes": SIZE_BYTES, "sharer": DEVICES[0], "is_conflicted": False} | overrides
    return {"files": [{"file_id": file_id, "name": f"{file_id}.mov"} | fields for file_id in file_ids]}


def build_status(digest: str, state: str = "ready") -> dict[str, Any]:
    return {"state": state, "index_digest": digest}


class HistoryBuilder:
    """Starts as a valid run: three members converge, node 0 saves FILE_ID, and node 1 verifies it."""

    def __init__(self, copy_count: int = 2) -> None:
        self.calls: list[Call] = []
        self.events: list[Event] = []
        self.time = 0.0
        self.current_nodes = [0, 1, 2]
        self._copy_count = copy_count
        self.add_event("start", scenario="random", seed=1, node_count=3, unix_time=0)
        self.add_event("finish")
        for node in self.current_nodes:
            self.join_group(node)
        self.agree_on_list()
        self.share_file(FILE_ID)
        self.verified_path = self.fetch_file(1, phase=Phase.VERIFY)

    def add_event(self, kind: str, node: int | None = None, start: float | None = None, **details: Any) -> None:
        self.time += 1
        self.events.append(Event(self.time if start is None else start, self.time, kind, node, details))

    def add_call(
        self,
        node: int,
        command: str,
        reply: dict[str, Any] | None = None,
        exit_code: int | None = 0,
        phase: Phase = Phase.LOAD,
        stderr: str = "",
        **context: Any,
    ) -> None:
        self.time += 1
        request = (self.time - 0.5, self.time, node, DEVICES[node], phase, command.split())
        reply_hash = hash_bytes(json.dumps(reply).encode())
        self.calls.append(Call(*request, exit_code, reply or {}, reply_hash, stderr, context))

    def join_group(self, node: int) -> None:
        self.add_call(node, f"join token{node}", {"device_id": f"id{node}"}, device=DEVICES[node])

    def share_file(self, file_id: str, state: str = "saved", exit_code: int = 0, reason: str | None = None) -> None:
        source = {"name": f"{file_id}.mov", "size_bytes": SIZE_BYTES, "content": get_content(file_id)}
        source["subscribed_content"] = get_content(file_id)
        reply = {"file_id": file_id, "state": state, "reason": reason}
        details = {"copy_count": self._copy_count, "digest": "digest", "is_directory": False, "tag": TAG}
        self.add_call(0, f"share {file_id}.mov", reply, exit_code, source=source | details)

    def fetch_file(
        self,
        node: int,
        file_id: str = FILE_ID,
        exit_codes: tuple[int | None, ...] = (0,),
        phase: Phase = Phase.LOAD,
        digest: str = "digest",
        command: str = "fetch",
        **contents: str,
    ) -> str:
        """Adds one fetch per exit code, all to the returned path."""
        path = f"/output-{self.time}"
        for exit_code in exit_codes:
            reply = {"size_bytes": SIZE_BYTES, "digest": digest}
            self.add_call(node, f"{command} {file_id} --output {path}", reply, exit_code, phase)
        defaults = {"existing": ABSENT, "first": ABSENT, "final": get_content(file_id) if 0 in exit_codes else ABSENT}
        self.add_event("output", node, None, path=path, is_retained=True, **defaults | contents)
        return path

    def add_convergence(
        self, *sweeps: tuple[str, list[dict[str, Any]]], delay_s: float = 0, trigger: str = "repair"
    ) -> None:
        """Each sweep is a query and the replies of the first nodes."""
        start = self.time + 0.1
        self.time += delay_s
        for query, replies in sweeps:
            sweep = len(self.calls)
            for node, reply in zip(self.current_nodes, replies, strict=False):
                self.add_call(node, query, reply, phase=Phase.SWEEP, sweep=sweep)
        devices, queries = [DEVICES[node] for node in self.current_nodes], [query.split() for query, _ in sweeps]
        self.add_event("convergence", None, start, trigger=trigger, devices=devices, queries=queries)

    def agree_on_list(self, *file_ids: str, trigger: str = "repair") -> None:
        self.add_convergence(("list", [build_list(*file_ids)] * len(DEVICES)), trigger=trigger)

    def agree_on_seeder(self, node: int) -> None:
        seeder = {"member": get_member_name(DEVICES[node]), "device_id": f"id{node}"}
        self.add_convergence((f"seeders {FILE_ID}", [{"seeders": [seeder]}] * len(DEVICES)))

    def destroy_disk(self, node: int) -> None:
        self.add_event("fault", node, name="empty_disk", device=DEVICES[node], is_destructive=True)

    def audit_copies(self, hashes_by_node: dict[str, str]) -> None:
        self.add_event("copy_audit", trigger="saved", copies={FILE_ID: hashes_by_node})

    def add_repair(self, **overrides: Any) -> None:
        details = {"copies": {FILE_ID: {"0": "a", "1": "a"}}, "at_risk": [], "false_holdings": {}}
        self.add_event("repair", None, None, **details | overrides)


class CheckerTestCase(unittest.TestCase):
    def setUp(self) -> None:
        self.history = HistoryBuilder()

    def assert_failed_checks(self, *expected: str) -> None:
        violations = find_violations(Model(self.history.calls, self.history.events))
        self.assertEqual(set(violations), set(expected), violations)
