"""Facts that several checks derive from a history. A time of `math.inf` means that the event never happened."""

import math
from collections import defaultdict
from dataclasses import dataclass
from typing import NamedTuple

from faulttest.history import Call, Event, Phase, are_replies_identical


class Violation(NamedTuple):
    record: Call | Event
    message: str


@dataclass
class Share:
    call: Call
    name: str
    size_bytes: int
    content: str
    copy_count: int
    # When a client was first told that the share is saved.
    saved_time: float = math.inf
    # When the sharer first sent `retract`. Whatever the reply, the file may be gone from then on.
    retraction_time: float = math.inf

    def must_exist_during(self, record: Call | Event) -> bool:
        return self.saved_time <= record.start and record.end < self.retraction_time


@dataclass
class Convergence:
    event: Event
    # For each query that converged, the first sweep in which every member gave the same reply.
    identical_sweeps: dict[tuple[str, ...], list[Call]]

    def compute_duration_s(self) -> float:
        if any(tuple(query) not in self.identical_sweeps for query in self.event.details["queries"]):
            return math.inf
        return max(call.end for sweep in self.identical_sweeps.values() for call in sweep) - self.event.start

    def get_agreed_list(self) -> Call | None:
        return self.identical_sweeps[("list",)][0] if ("list",) in self.identical_sweeps else None


class Model:
    def __init__(self, calls: list[Call], events: list[Event]) -> None:
        self.all_calls = sorted(calls, key=lambda call: call.start)
        self.calls: dict[str, list[Call]] = defaultdict(list)
        self.events: dict[str, list[Event]] = defaultdict(list)
        for call in self.all_calls:
            self.calls[call.command].append(call)
        for event in sorted(events, key=lambda event: event.start):
            self.events[event.kind].append(event)
        # One successful call for each distinct reply of `list`.
        self.distinct_lists = list({call.reply_hash: call for call in self.calls["list"] if call.is_success}.values())
        self.shares = self._index_shares()
        self.convergences = self._index_convergences()
        self.destructive_faults = [fault for fault in self.events["fault"] if fault.details["is_destructive"]]
        self._converged_events = [item.event for item in self.convergences if item.compute_duration_s() < math.inf]

    def find_unrepaired_fault(self, record: Call | Event) -> Event | None:
        """Returns a destructive fault that began before the end of `record` and was not repaired before its start."""
        repair_time = max((repair.end for repair in self.events["repair"] if repair.end <= record.start), default=0)
        return next((fault for fault in self.destructive_faults if repair_time <= fault.start <= record.end), None)

    def may_be_lost(self, call: Call) -> bool:
        """Returns whether the caller's disk or membership was destroyed in the round of `call`."""
        repair_times = [repair.end for repair in self.events["repair"]]
        start = max((time for time in repair_times if time <= call.start), default=0)
        end = self.get_propagation_time(call.end)
        return any(
            fault.details["member"] == call.member and start <= fault.start <= end for fault in self.destructive_faults
        )

    def get_propagation_time(self, time: float) -> float:
        """Returns when every member provably had the entries that existed at `time`."""
        return next((event.end for event in self._converged_events if event.start >= time), math.inf)

    def get_admission_time(self, member: str) -> float:
        """Returns when every member provably knew `member`."""
        return next((event.end for event in self._converged_events if member in event.details["members"]), math.inf)

    def get_request_time(self, command: str, operand: str) -> float:
        return next((call.start for call in self.calls[command] if call.operand == operand), math.inf)

    def _index_shares(self) -> dict[str, Share]:
        """Maps file IDs to shares. Names are unique, which identifies a share whose command was interrupted."""
        all_shares = [Share(call, **call.context["source"]) for call in self.calls["share"]]
        shares = {share.call.reply["file_id"]: share for share in all_shares if "file_id" in share.call.reply}
        unidentified = {share.name: share for share in all_shares if "file_id" not in share.call.reply}
        for call in self.distinct_lists:
            for file in call.reply["files"]:
                if file["name"] in unidentified:
                    shares[file["file_id"]] = unidentified.pop(file["name"])
        for call in self.calls["share"] + self.calls["status"]:
            if call.reply.get("state") == "saved" and (share := shares.get(call.reply["file_id"])):
                share.saved_time = min(share.saved_time, call.end)
        for call in self.calls["retract"]:
            if (share := shares.get(call.operand)) and call.member == share.call.member:
                share.retraction_time = min(share.retraction_time, call.start)
        return shares

    def _index_convergences(self) -> list[Convergence]:
        sweeps: dict[int, list[Call]] = defaultdict(list)
        for call in self.all_calls:
            if call.phase == Phase.SWEEP:
                sweeps[call.context["sweep"]].append(call)
        convergences = [Convergence(event, {}) for event in self.events["convergence"]]
        for sweep in filter(are_replies_identical, sweeps.values()):
            members = {call.member for call in sweep}
            for convergence in convergences:
                event = convergence.event
                if event.start <= sweep[0].start <= event.end and members == set(event.details["members"]):
                    convergence.identical_sweeps.setdefault(tuple(sweep[0].arguments), sweep)
        return convergences
