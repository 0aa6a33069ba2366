"""Daemons and clients keep working, and the run itself is valid evidence."""

import math
from collections.abc import Iterator

from faulttest.checker.model import Model, Violation
from faulttest.history import ExitCode, Phase

# A removal can reach its target before that signs anything, so a short run may have no unconfirmed entry.
MAX_REMOVAL_COUNT_WITHOUT_EFFECTS = 3
# More than the messages of a few seconds.
MIN_FORWARDED_BYTES = 2_000_000


def check_availability(model: Model) -> Iterator[Violation]:
    """Without faults every request succeeds. This includes the final fetch of every saved file."""
    for call in model.all_calls:
        if call.phase == Phase.VERIFY and not call.is_success:
            yield Violation(
                call, f"{call.command} {call.operand} exited {call.exit_code} without faults: {call.stderr}"
            )


def check_crashes(model: Model) -> Iterator[Violation]:
    for crash in model.events["crash"]:
        yield Violation(crash, f"daemon failure: {crash.details['message']}")


def check_reply_formats(model: Model) -> Iterator[Violation]:
    """The driver sends only valid commands, so a usage error is as wrong as an undocumented exit code."""
    valid_exit_codes = {None, *range(ExitCode.DAEMON_NOT_RUNNING + 1)} - {ExitCode.USAGE}
    for call in model.all_calls:
        if call.exit_code not in valid_exit_codes or "malformed_stdout" in call.reply:
            yield Violation(call, f"{call.command} exited {call.exit_code} with {call.reply}: {call.stderr}")


def check_run_validity(model: Model) -> Iterator[Violation]:
    start = model.events["start"][0]
    if not model.events["finish"]:
        yield Violation(start, "the run ended before its final verification")
    if not any(call.phase == Phase.VERIFY for call in model.calls["fetch"]):
        yield Violation(start, "no saved file was verified")
    if start.details["scenario"] == "turnover":
        if not any(event.details["evicted_bytes"] for event in model.events["space_request"]):
            yield Violation(start, "no fetch or share evicted a copy from a small volume")
        if not model.events["absence"]:
            yield Violation(start, "no device missed a share and a retraction")
        has_effects = any(call.reply.get("effects") for call in model.calls["unconfirmed"])
        if len(model.events["removal"]) > MAX_REMOVAL_COUNT_WITHOUT_EFFECTS and not has_effects:
            yield Violation(start, "no removal missed an entry of its target")
    crowds = model.events["relayed_crowd"]
    if start.details["scenario"] == "relays" and not any(crowd.details["failed_relays"] for crowd in crowds):
        yield Violation(start, "no fault hit a device that was relaying a crowd's pieces")
    has_forwarded = any(loss.details["forwarded_bytes"] > MIN_FORWARDED_BYTES for loss in model.events["gateway_loss"])
    if start.details["scenario"] == "gateways" and not has_forwarded:
        yield Violation(start, "no fault hit a gateway that was forwarding pieces")
    if start.details["scenario"] == "outputs":
        if all(event.details["has_sealed_copy"] for event in model.events["seeding"]):
            yield Violation(start, "no device seeded from an output alone")
        if not any(event.details["staged_bytes"] for event in model.events["resumption"]):
            yield Violation(start, "no fetch was interrupted in mid-transfer")
    has_damaged_staging = any(fault.details["name"].startswith("staging_") for fault in model.events["fault"])
    if start.details["scenario"] == "volumes" and not has_damaged_staging:
        yield Violation(start, "no staging was damaged in mid-transfer")
    for theft in model.events["theft"]:
        if any(model.shares[file_id].saved_time == math.inf for file_id in theft.details["late_ids"]):
            yield Violation(theft, "a late share of the removed device was never saved")
    for control in model.events["control_file"]:
        if not control.details["is_reverted"]:
            yield Violation(control, "the power loss did not drop the unsynced write to the control file")
