"""Versions keep their order and travel as deltas, and playback gives the shared bytes without storing them."""

import math
import statistics
from collections import Counter
from collections.abc import Iterator
from http import HTTPStatus
from typing import Any

from faulttest.checker.model import Model, Violation
from faulttest.checker.plaintext import TRAFFIC_OVERHEAD_FACTOR
from faulttest.history import Call, Event, Phase

# An edit replaces a twelfth of a file. The link also carries recipes, packet headers and a played range.
MAX_DELTA_RATIO = 0.5


def check_version_lists(model: Model) -> Iterator[Violation]:
    """`versions` has the order of the shares, every agreed version, and none with an agreed retraction."""
    for call in model.calls["versions"]:
        if not call.is_success:
            continue
        # An interrupted share that failed has no known ID, so versions are compared by their unique names.
        actual = [version["name"] for version in call.reply["versions"]]
        file_ids, tag = model.list_version_ids(call.operand), model.shares[call.operand].tag
        required = {model.shares[file_id].name for file_id in file_ids if _is_known_live(model, file_id, call)}
        excluded = {model.shares[file_id].name for file_id in file_ids if is_known_retracted(model, file_id, call)}
        sources = [share.context["source"] for share in model.calls["share"]]
        names = required.union(actual) - excluded
        expected = [source["name"] for source in sources if source["tag"] == tag and source["name"] in names]
        latest = [version["name"] for version in call.reply["versions"] if version["is_latest"]]
        if (actual, latest) != (expected, expected[-1:]):
            yield Violation(call, f"the versions are {actual} and the latest is {latest}, expected {expected}")


def check_latest_versions(model: Model) -> Iterator[Violation]:
    """No stack has a fork, so `fetch --latest` selects a live version that no agreed one replaces."""
    for call in model.calls["fetch_latest"]:
        file_ids = model.list_version_ids(call.operand)
        live_indexes = [index for index, file_id in enumerate(file_ids) if _is_known_live(model, file_id, call)]
        later_ids = file_ids[max(live_indexes, default=0) :]
        expected_ids = [file_id for file_id in later_ids if not is_known_retracted(model, file_id, call)]
        if call.is_success and call.reply["file_id"] not in expected_ids:
            yield Violation(call, f"--latest fetched {call.reply['file_id']}, expected one of {expected_ids}")


def check_deltas(model: Model) -> Iterator[Violation]:
    for event in model.events["delta"]:
        for node, ratio in zip(event.details["nodes"], _list_delta_ratios(model, event), strict=True):
            if ratio > MAX_DELTA_RATIO:
                yield Violation(
                    event, f"node {node} received {ratio:.2f} of the file, expected at most {MAX_DELTA_RATIO}"
                )


def check_played_bytes(model: Model) -> Iterator[Violation]:
    """A reply may end early under faults. What has arrived is a prefix of the requested range."""
    for event in model.events["range_read"]:
        details = event.details
        if details["status"] == HTTPStatus.PARTIAL_CONTENT and details["actual"] != details["expected"]:
            yield Violation(event, f"a range has a wrong Content-Range or wrong bytes: {details}")


def check_playback_addresses(model: Model) -> Iterator[Violation]:
    """An address ends with a retraction, and not while its file is live. A restarted daemon does not know it."""
    for event in model.events["range_read"]:
        file_id, status, phase = (event.details[key] for key in ("file_id", "status", "phase"))
        if phase == Phase.LOAD and status in (None, HTTPStatus.NOT_FOUND):
            continue
        if is_known_retracted(model, file_id, event):
            is_valid = status == HTTPStatus.GONE
        elif phase == Phase.VERIFY:
            is_valid = _is_complete(event)
        else:
            may_have_ended = not model.shares[file_id].must_exist_during(event)
            is_valid = status == HTTPStatus.PARTIAL_CONTENT or (status == HTTPStatus.GONE and may_have_ended)
        if not is_valid:
            yield Violation(event, f"the reply contradicts the state of the file: {event.details}")


def check_stored_plaintext(model: Model) -> Iterator[Violation]:
    for event in model.events["plaintext_audit"]:
        if event.details["paths"]:
            yield Violation(event, f"plaintext is stored outside the outputs: {event.details['paths']}")


def check_version_coverage(model: Model) -> Iterator[Violation]:
    """A `versions` run is evidence only if each of these occurred."""
    if (start := model.events["start"][0]).details["scenario"] == "versions":
        for name, count in _count_required_events(model).items():
            if not count:
                yield Violation(start, f"{name} is 0, expected at least 1")


def count_version_events(model: Model) -> dict[str, Any]:
    ratios = [ratio for event in model.events["delta"] for ratio in _list_delta_ratios(model, event)] or [0]
    return _count_required_events(model) | {
        "rebuilds": Counter(sorted(event.details["action"] for event in model.events["rebuild"])),
        "delta_ratio": {"p50": round(statistics.median(ratios), 2), "max": round(max(ratios), 2)},
        "read_statuses": Counter(sorted(str(event.details["status"]) for event in model.events["range_read"])),
    }


def _count_required_events(model: Model) -> dict[str, int]:
    # The last time at which the sharer itself reported each file as being sealed.
    sealing_times = {
        version["file_id"]: call.start
        for call in model.calls["versions"]
        for version in call.reply.get("versions", [])
        if version["is_sealing"] and call.node == model.shares[call.operand].call.node
    }
    events = model.events
    return {
        "delta_count": len(events["delta"]),
        "crashed_rebuild_count": sum(event.details["action"] in ("kill", "power_loss") for event in events["rebuild"]),
        "damaged_recipe_count": sum(len(event.details["files"]) for event in events["recipe_damage"]),
        "latest_fetch_count": sum(call.is_success for call in model.calls["fetch_latest"]),
        "item_fetch_count": sum(call.is_success for call in model.calls["fetch_items"]),
        "found_output_count": sum(event.details["output_count"] for event in events["plaintext_audit"]),
        "sealing_read_count": sum(
            event.end < sealing_times.get(event.details["file_id"], 0)
            and event.node != model.shares[event.details["file_id"]].call.node
            for event in filter(_is_complete, events["range_read"])
        ),
    }


def _list_delta_ratios(model: Model, event: Event) -> list[float]:
    """Omits the traffic for the copies of other files that each device has stored meanwhile."""
    size_bytes = model.shares[event.details["file_id"]].size_bytes
    return [
        max(0, received_bytes - TRAFFIC_OVERHEAD_FACTOR * stored_bytes) / size_bytes
        for received_bytes, stored_bytes in zip(
            event.details["received_bytes"], event.details["other_stored_bytes"], strict=True
        )
    ]


def _is_complete(read: Event) -> bool:
    status, received_bytes = read.details["status"], read.details["received_bytes"]
    return (status, received_bytes) == (HTTPStatus.PARTIAL_CONTENT, read.details["requested_bytes"])


def _is_known_live(model: Model, file_id: str, call: Call) -> bool:
    share = model.shares[file_id]
    return share.must_exist_during(call) and model.get_propagation_time(share.saved_time) < call.start


def is_known_retracted(model: Model, file_id: str, record: Call | Event) -> bool:
    times = (call.end for call in model.calls["retract"] if call.is_success and call.operand == file_id)
    return model.get_propagation_time(next(times, math.inf)) < record.start
