"""I4: after a start or a suspension, a device reconciles before it answers a query or publishes an output."""

from collections import Counter
from collections.abc import Iterator
from typing import Any

from faulttest.checker.model import Model, Violation
from faulttest.history import Call, Event, ExitCode


def check_stale_answers(model: Model) -> Iterator[Violation]:
    """Only a device that resumes while it is cut off may answer without the changes, and it must then warn."""
    for absence in model.events["absence"]:
        may_be_isolated = absence.details["name"] == "pause" and absence.details["is_cut_off"]
        for call in _list_gated_calls(model, absence):
            if _is_stale(call, absence) and not (may_be_isolated and "isolated" in call.stderr):
                yield Violation(
                    call,
                    f"{call.command} {call.operand} exited {call.exit_code} after {absence.details['name']}, without "
                    f"a change that every running device had: {call.stderr}",
                )


def check_unreconciled_answers(model: Model) -> Iterator[Violation]:
    """A device that has reached nobody since its start needs `--offline` and saves nothing. `doctor` answers."""
    for absence in model.events["absence"]:
        if absence.details["name"] != "pause" and absence.details["is_cut_off"]:
            for call in _list_gated_calls(model, absence):
                # `seed` is a change, which may proceed without the group.
                is_answer = call.exit_code == ExitCode.UNKNOWN_FILE or (call.is_success and call.command != "seed")
                if call.end <= absence.end and is_answer:
                    yield Violation(call, f"{call.command} exited {call.exit_code} before the device reached the group")
            for call in model.calls["share"]:
                is_cut_off = call.node == absence.node and absence.start <= call.start and call.end <= absence.end
                if is_cut_off and call.reply.get("state") == "saved":
                    yield Violation(call, "share reported `saved` before the device reached the group")
    for call in model.calls["doctor"]:
        if not call.reply.get("checks"):
            yield Violation(call, f"doctor exited {call.exit_code} without a report: {call.stderr}")


def count_absence_events(model: Model) -> dict[str, Any]:
    absences = model.events["absence"]
    calls = [(call, absence) for absence in absences for call in _list_gated_calls(model, absence)]
    return {
        "returns": Counter(sorted(item.details["name"] + "_cut_off" * item.details["is_cut_off"] for item in absences)),
        "exit_codes": Counter(sorted(str(call.exit_code) for call, _ in calls)),
        "stale_answer_count": sum(_is_stale(*item) for item in calls),
    }


def _list_gated_calls(model: Model, absence: Event) -> list[Call]:
    """The daemon was stopped from `absence.start` until the other devices had the changes."""
    return [
        call
        for command in ("list", "status", "seeders", "fetch", "seed")
        for call in model.calls[command]
        if call.node == absence.node and absence.start <= call.start <= absence.end
        if call.arguments != ["status"] and "--offline" not in call.arguments
    ]


def _is_stale(call: Call, absence: Event) -> bool:
    saved_id, retracted_id = absence.details["saved_id"], absence.details["retracted_id"]
    if call.command == "list":
        return call.is_success and call.list_file_ids() & {saved_id, retracted_id} != {saved_id}
    if call.operand == retracted_id:
        return call.is_success and call.command in ("fetch", "seed")
    return call.operand == saved_id and call.exit_code == ExitCode.UNKNOWN_FILE
