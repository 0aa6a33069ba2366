"""Facts that several checks derive from a history. A time of `math.inf` means that the event never happened."""

import math
import os
import re
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, replace
from typing import NamedTuple

from faulttest.history import (
    Call,
    Event,
    Phase,
    are_replies_identical,
    derive_output_path,
    get_member_name,
    is_subscribed,
)
from faulttest.settings import GRACE_PERIOD_S

# A subscription adds the time of the share to a name that is taken.
TIMESTAMP_SUFFIX = re.compile(r"_\d{4}-\d\d-\d\d_\d{6}Z(_\d+)?")


class Violation(NamedTuple):
    record: Call | Event
    message: str


@dataclass
class Share:
    call: Call
    name: str
    size_bytes: int
    content: str
    # The content without the mtime of its root.
    subscribed_content: str
    digest: str
    copy_count: int
    is_directory: bool
    tag: str
    project: str = ""
    # When a client was first told that the share is saved.
    saved_time: float = math.inf
    # When a device of the sharer first sent `retract`. Whatever the reply, the file may be gone from then on.
    retraction_time: float = math.inf

    def get_selected_content(self, selector: str) -> str:
        """Only a subscription selects by tag."""
        return self.subscribed_content if selector == self.tag else self.content

    def must_exist_during(self, record: Call | Event) -> bool:
        return self.saved_time <= record.start and record.end < self.retraction_time

    def must_be_stored_during(self, record: Call | Event) -> bool:
        """A saved file's pinned copies outlast its retraction by the grace period."""
        is_saved = self.saved_time <= min(record.start, self.retraction_time)
        return is_saved and record.end < self.retraction_time + GRACE_PERIOD_S


@dataclass
class BackgroundFetch:
    """A file that a `subscribe` or `queue` call asks for."""

    request: Call
    file_id: str
    share: Share
    # Where the output may be.
    paths: list[str]
    # Where it was seen. A path that a client deleted and that existed again occurs twice.
    output_paths: list[str]
    # The device's `jobs` calls after the round's faults.
    listings: list[Call]
    inspection: Event

    @property
    def expected_content(self) -> str:
        return self.share.subscribed_content if self.request.command == "subscribe" else self.share.content

    def convert_to_call(self) -> Call:
        """Returns the equivalent `fetch`, which lasts until the end of the round."""
        arguments, exit_code = ["fetch", self.file_id], 0 if self.output_paths else 1
        return replace(self.request, end=self.inspection.end, arguments=arguments, exit_code=exit_code)


@dataclass
class Removal:
    """The `remove` calls for one device, until a `reject` reinstates it."""

    requests: list[Call]
    reinstatement: Call | None = None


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
        # A machine that has enrolled by itself is known from a `status` whose context names its device.
        joins = self.calls["init"] + self.calls["join"] + self.calls["status"]
        self.joins = {call.context["device"]: call for call in joins if call.is_success and "device" in call.context}
        self.removals = self._index_removals()
        self._rejection_times = self._index_rejection_times()
        self.background_fetches = list(self._list_background_fetches())
        # Every request that may have written plaintext.
        self.decryptions = self.calls["fetch"] + self.calls["recover"]
        self.decryptions += [fetch.convert_to_call() for fetch in self.background_fetches]
        self.decryptions += self._convert_deliveries()
        self.decryptions += [
            replace(call, arguments=["fetch", file_id])
            for call in self.calls["fetch_latest"]
            for file_id in self.list_fetched_ids(call)
        ]

    def list_version_ids(self, file_id: str) -> list[str]:
        """Returns the stack of `file_id`, oldest first. In the `versions` scenario, each stack has its own tag."""
        shares = self.select_shares(self.shares[file_id].tag)
        return sorted(shares, key=lambda version_id: shares[version_id].call.start)

    def list_fetched_ids(self, call: Call) -> list[str]:
        """Returns the files that a `fetch` or `recover` may have selected."""
        if call.command != "fetch_latest":
            return [call.operand]
        if call.is_success:
            return [call.reply["file_id"]]
        file_ids = self.list_version_ids(call.operand)
        return [file_id for file_id in file_ids if self.shares[file_id].call.start < call.end]

    def select_shares(self, selector: str) -> dict[str, Share]:
        """Returns the shares with the name, the tag or the ID prefix `selector`."""
        return {
            file_id: share
            for file_id, share in self.shares.items()
            if selector in (share.name, share.tag) or file_id.startswith(selector)
        }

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
            fault.details["device"] == call.device and start <= fault.start <= end for fault in self.destructive_faults
        )

    def get_propagation_time(self, time: float) -> float:
        """Returns when every member provably had the entries that existed at `time`."""
        return next((event.end for event in self._converged_events if event.start >= time), math.inf)

    def get_admission_time(self, device: str) -> float:
        """Returns when every member provably knew `device`."""
        return next((event.end for event in self._converged_events if device in event.details["devices"]), math.inf)

    def may_be_removed(self, device: str, start: float, end: float) -> bool:
        """Returns whether any member may have considered `device` removed at a time from `start` to `end`."""
        return any(
            removal.requests[0].start < end
            and not (removal.reinstatement and self.get_propagation_time(removal.reinstatement.end) < start)
            for removal in self.removals[device]
        )

    def may_leave_group(self, call: Call) -> bool:
        """Returns whether the caller is removed or loses its disk before the next reinstatement has propagated."""
        rejections = [item for item in self.calls["reject"] if item.context.get("reinstated_devices")]
        times = (self.get_propagation_time(item.end) for item in rejections)
        end = next((time for time in times if time > call.start), math.inf)
        return self.may_be_removed(call.device, call.start, end) or any(
            fault.details["device"] == call.device and call.start <= fault.start <= end
            for fault in self.destructive_faults
        )

    def may_be_unconfirmed(self, call: Call) -> bool:
        """Returns whether a removal of the caller may have missed the entry of `call`."""
        return self.may_be_removed(call.device, call.start, self.get_propagation_time(call.end))

    def may_be_rejected(self, call: Call, time: float) -> bool:
        """Returns whether a `reject` that started before `time` may have voided the entry of `call`."""
        return self.may_be_unconfirmed(call) and any(
            rejection.is_success
            and rejection.start < time
            and call.device in self.list_covered_devices(rejection.context["device"], rejection.start)
            for rejection in self.calls["reject"]
        )

    def list_covered_devices(self, device: str, time: float) -> set[str]:
        """Returns the devices that a decision about `device` covers: also the removed siblings that it has admitted."""
        tokens = {call.reply.get("token") for call in self.calls["invite"] if call.device == device}
        siblings = [
            sibling
            for sibling, join in self.joins.items()
            if join.operand in tokens and get_member_name(sibling) == get_member_name(device)
            if self.may_be_removed(sibling, time, time)
        ]
        return {device}.union(*(self.list_covered_devices(sibling, time) for sibling in siblings))

    def get_rejection_time(self, file_id: str) -> float:
        """Returns the start of the `reject` that may have undone the share or the retraction of `file_id`."""
        return self._rejection_times.get(file_id, math.inf)

    def may_be_voided(self, file_id: str, record: Call | Event) -> bool:
        """Returns whether `record` overlaps the time from the rejection of a share to its restoration."""
        restoration_time = self.get_propagation_time(self.get_request_time("restore", file_id))
        return self.get_rejection_time(file_id) < record.end and record.start < restoration_time < math.inf

    def must_have_key(self, device: str, share: Share) -> bool:
        """Disregards `reshare`. A further device inherits the keys of its member's first one, which admitted it."""
        if not self.must_be_on_roster(share.project, get_member_name(device), share.call.start, share.saved_time):
            return False
        # The sharer passes the key on after a reinstatement, which takes its membership and its local records.
        if self.may_leave_group(share.call) and any(
            self.may_be_removed(sibling, share.call.start, share.call.end)
            and share.call.start < self.get_propagation_time(call.end)
            for call in self.calls["reject"]
            for sibling in call.context.get("reinstated_devices", [])
            if get_member_name(sibling) == get_member_name(device)
        ):
            return False
        if device in self.joins and self.get_propagation_time(share.saved_time) < self.joins[device].start:
            device = get_member_name(device)
        # A sharer with an old or empty disk may not know every member.
        return self.get_admission_time(device) < share.call.start and not self.may_be_lost(share.call)

    def may_be_on_roster(self, project: str, member: str, request: Call, end: float) -> bool:
        """Returns whether the caller of `request` may have seen `member` in `project`, from its start until `end`."""
        additions, removals = self._list_roster_changes(project, member)
        known_removals = [
            call
            for call in removals
            if call.is_success and not self.may_be_lost(call) and not self.may_be_lost(request)
            if (call.end if call.device == request.device else self.get_propagation_time(call.end)) < request.start
        ]
        return any(
            addition.start < end and all(call.start < self._get_effect_time(addition) for call in known_removals)
            for addition in additions
        )

    def must_be_on_roster(self, project: str, member: str, start: float, end: float) -> bool:
        """Returns whether every device had `member` in `project` throughout. The empty project is the group."""
        additions, removals = self._list_roster_changes(project, member)
        removal_times = [self.get_propagation_time(call.end) for call in removals if call.start < end]
        return not project or any(
            call.is_success
            and max(removal_times, default=0) < call.start
            and self.get_propagation_time(call.end) < start
            and not self.may_be_lost(call)
            for call in additions
        )

    def _list_roster_changes(self, project: str, member: str) -> tuple[list[Call], list[Call]]:
        """Returns the calls that add `member`, and those that remove it."""
        calls = [
            call for call in self.calls["project"] if call.arguments[2] == project and member in call.arguments[3:]
        ]
        return [call for call in calls if call.operand == "add"], [call for call in calls if call.operand == "remove"]

    def _get_effect_time(self, call: Call) -> float:
        """The daemon may execute a request after its client was killed."""
        return self.get_propagation_time(call.end) if call.exit_code is None else call.end

    def index_reshares(self) -> dict[str, list[Call]]:
        """Returns the reshares of each file. The acceptance of a request reshares the files that it has listed."""
        reshares = defaultdict(list)
        for call in self.calls["reshare"]:
            reshares[call.operand].append(call)
        for call in self.calls["requests"]:
            for file_id in call.context.get("file_ids", []):
                reshares[file_id].append(call)
        return reshares

    def get_request_time(self, command: str, operand: str) -> float:
        return next((call.start for call in self.calls[command] if call.operand == operand), math.inf)

    def _index_shares(self) -> dict[str, Share]:
        """Maps file IDs to shares. Names are unique, which identifies a share whose command was interrupted."""
        # An export to a watched directory is like a `share` without a reply, and an adoption like one with only an ID.
        exports = [
            Call(
                event.start,
                event.end,
                event.node or 0,
                event.details["device"],
                Phase.LOAD,
                ["share"],
                None,
                {"file_id": event.details["file_id"]} if event.kind == "adoption" else {},
                "",
                "",
                event.details,
            )
            for event in self.events["export"] + self.events["adoption"]
        ]
        all_shares = [Share(call, **call.context["source"]) for call in self.calls["share"] + exports]
        shares = {share.call.reply["file_id"]: share for share in all_shares if "file_id" in share.call.reply}
        unidentified = {share.name: share for share in all_shares if "file_id" not in share.call.reply}
        for call in self.distinct_lists:
            for file in call.reply["files"]:
                if (name := file.get("private_name", file["name"])) in unidentified:
                    shares[file["file_id"]] = unidentified.pop(name)
        for call in self.calls["share"] + self.calls["status"]:
            if call.reply.get("state") == "saved" and (share := shares.get(call.reply["file_id"])):
                share.saved_time = min(share.saved_time, call.end)
        for call in self.calls["retract"]:
            if (share := shares.get(call.operand)) and call.member == share.call.member:
                share.retraction_time = min(share.retraction_time, call.start)
        for call in self.calls["discard"] + self.calls["requests"]:
            for file_id in call.context.get("retracted_ids", []):
                if "not saved yet" not in call.stderr:
                    shares[file_id].retraction_time = min(shares[file_id].retraction_time, call.start)
            for file in call.reply.get("files", []):
                if share := shares.get(file["adoption_id"]):
                    share.saved_time = min(share.saved_time, call.end)
        return shares

    def _convert_deliveries(self) -> Iterator[Call]:
        """Yields the equivalent `fetch` of each file that a `delivery` event may have selected."""
        for event in self.events["delivery"]:
            caller = (event.start, event.end, event.node or 0, event.details["device"], Phase.LOAD)
            for file_id, share in self.select_shares(event.details["selector"]).items():
                is_delivered = share.get_selected_content(event.details["selector"]) in event.details["contents"]
                yield Call(*caller, ["fetch", file_id], int(not is_delivered), {}, "")

    def _index_removals(self) -> dict[str, list[Removal]]:
        removals: dict[str, list[Removal]] = defaultdict(list)
        for call in self.all_calls:
            for device in call.context["devices"] if call.command == "remove" else []:
                if not removals[device] or removals[device][-1].reinstatement:
                    removals[device].append(Removal([]))
                removals[device][-1].requests.append(call)
            for device in call.context.get("reinstated_devices", []):
                removals[device][-1].reinstatement = call
        return removals

    def _index_rejection_times(self) -> dict[str, float]:
        times = {}
        for rejection in reversed(self.calls["reject"]):
            devices = self.list_covered_devices(rejection.context["device"], rejection.start)
            for call in self.calls["retract"]:
                is_own_file = call.operand in self.shares and self.shares[call.operand].call.member == call.member
                if call.device in devices and is_own_file and self.may_be_unconfirmed(call):
                    times[call.operand] = rejection.start
            for file_id, share in self.shares.items():
                if share.call.device in devices and self.may_be_unconfirmed(share.call):
                    times[file_id] = rejection.start
        return times

    def _list_background_fetches(self) -> Iterator[BackgroundFetch]:
        inspections = {event.details["root"]: event for event in self.events["job_directory"]}
        deleted_paths = {event.details["path"] for event in self.events["job_output"]}
        listings_by_node = defaultdict(list)
        for call in self.calls["jobs"]:
            if call.phase == Phase.RESOLVE:
                listings_by_node[call.node].append(call)
        for request in self.calls["subscribe"] + self.calls["queue"]:
            is_queued = request.command == "queue"
            directory = os.path.dirname(request.get_option("--output")) if is_queued else request.operand
            if not (inspection := inspections.get(os.path.dirname(directory))):
                continue
            listings = [call for call in listings_by_node[request.node] if request.end < call.start < inspection.end]
            final_paths = inspection.details["contents"].keys() - inspection.details["existing"].keys()
            job_paths = {job["path"] for listing in listings for job in listing.reply.get("jobs", [])}
            timestamped_paths = _group_timestamped_paths(deleted_paths | final_paths | job_paths)
            for file_id, path in self._list_requested_paths(request, inspection.end):
                paths = [path] if is_queued else [path, *timestamped_paths.get(path, [])]
                output_paths = [*deleted_paths.intersection(paths), *final_paths.intersection(paths)]
                yield BackgroundFetch(request, file_id, self.shares[file_id], paths, output_paths, listings, inspection)

    def _list_requested_paths(self, request: Call, end: float) -> Iterator[tuple[str, str]]:
        if request.command == "queue":
            yield request.operand, request.get_option("--output")
            return
        for file_id, share in self.shares.items():
            if request.end < share.call.start < end and is_subscribed(
                request, share.name, share.tag, share.call.device
            ):
                yield file_id, derive_output_path(request, share.name)

    def _index_convergences(self) -> list[Convergence]:
        sweeps: dict[int, list[Call]] = defaultdict(list)
        for call in self.all_calls:
            if call.phase == Phase.SWEEP:
                sweeps[call.context["sweep"]].append(call)
        convergences = [Convergence(event, {}) for event in self.events["convergence"]]
        for sweep in filter(are_replies_identical, sweeps.values()):
            devices = {call.device for call in sweep}
            for convergence in convergences:
                event = convergence.event
                if event.start <= sweep[0].start <= event.end and devices == set(event.details["devices"]):
                    convergence.identical_sweeps.setdefault(tuple(sweep[0].arguments), sweep)
        return convergences


def list_subject_ids(call: Call, kind: str | None = None) -> set[str]:
    """Returns the subjects of the effects in a reply of `unconfirmed`, `confirm` or `reject`."""
    return {effect["subject_id"] for effect in call.reply.get("effects", []) if kind in (None, effect["kind"])}


def _group_timestamped_paths(paths: set[str]) -> dict[str, list[str]]:
    """Maps a plain path to those of `paths` that a subscription uses when the plain one is taken."""
    groups = defaultdict(list)
    for path in sorted(filter(TIMESTAMP_SUFFIX.search, paths)):
        groups[TIMESTAMP_SUFFIX.sub("", path)].append(path)
    return groups
