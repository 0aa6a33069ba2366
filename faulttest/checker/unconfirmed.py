"""I13: an unconfirmed entry is marked, and never delivers a file, resolves a name or deletes a copy."""

import math
from collections import Counter
from collections.abc import Iterator
from typing import Any

from faulttest.checker.model import Model, Violation, list_subject_ids
from faulttest.history import ExitCode, Phase


def check_unconfirmed_deliveries(model: Model) -> Iterator[Violation]:
    """A name, an ID prefix or a subscription delivers a late share only after `confirm`. A subscription then must."""
    late_ids = {file_id for theft in model.events["theft"] for file_id in theft.details["late_ids"]}
    for delivery in model.events["delivery"]:
        selector, stage, contents = (delivery.details[key] for key in ("selector", "stage", "contents"))
        shares = {key: share.get_selected_content(selector) for key, share in model.select_shares(selector).items()}
        if stage == "confirm":
            expected_ids = shares.keys() & late_ids
            if sorted(contents) != sorted(shares[file_id] for file_id in expected_ids):
                yield Violation(delivery, f"{selector} delivered {contents} after confirm, expected {expected_ids}")
        elif set(contents) - {shares[file_id] for file_id in shares.keys() - late_ids}:
            yield Violation(delivery, f"{selector} delivered {contents}, which no valid share has, in stage {stage}")


def check_unconfirmed_names(model: Model) -> Iterator[Violation]:
    """A withdrawn file keeps its name ambiguous. Without faults, each refusal says that an entry is unconfirmed."""
    ambiguous_names = {theft.details["ambiguous_name"] for theft in model.events["theft"]}
    for delivery in model.events["delivery"]:
        if delivery.details["contents"] and (name := delivery.details["selector"]) in ambiguous_names:
            yield Violation(delivery, f"an unconfirmed retraction made {name} select the file of another member")
    for call in model.calls["fetch_by_selector"]:
        if call.phase == Phase.RESOLVE and (
            call.exit_code != ExitCode.UNKNOWN_FILE or "unconfirmed" not in call.stderr
        ):
            yield Violation(call, f"fetch {call.operand} exited {call.exit_code}, expected a refusal: {call.stderr}")


def check_unconfirmed_deletions(model: Model) -> Iterator[Violation]:
    """Cache survives a retraction that is unconfirmed, or that its device cannot yet know to be so."""
    for audit in model.events["cache_audit"]:
        file_id, hashes = audit.details["file_id"], audit.details["hashes"]
        if None in hashes.values():
            yield Violation(audit, f"a removed device's retraction deleted a cached copy of {file_id}: {hashes}")


def check_unconfirmed_marks(model: Model) -> Iterator[Violation]:
    """Lists mark the shares that `unconfirmed` reports, and only shares of removed devices. Admins are warned."""
    for call in model.distinct_lists:
        for file in call.reply["files"]:
            share = model.shares.get(file["file_id"])
            if file.get("is_unconfirmed") and share and not model.may_be_removed(share.call.device, 0, call.end):
                yield Violation(call, f"{file['file_id']} is marked as unconfirmed, but its sharer was never removed")
    changes = [call for command in ("remove", "confirm", "reject", "restore") for call in model.calls[command]]
    for listing in model.calls["unconfirmed"]:
        convergence = next((item for item in reversed(model.convergences) if item.event.end <= listing.start), None)
        if not convergence or not (agreed_list := convergence.get_agreed_list()):
            continue
        if not any(convergence.event.start < call.end and call.start < listing.end for call in changes):
            unmarked_ids = {file["file_id"] for file in agreed_list.reply["files"] if not file.get("is_unconfirmed")}
            for file_id in unmarked_ids & list_subject_ids(listing, "share"):
                yield Violation(agreed_list, f"the unconfirmed share {file_id} is listed without a mark")
    for call in model.calls["status"]:
        if call.context.get("has_unconfirmed_files") and "unconfirmed" not in " ".join(call.reply.get("warnings", [])):
            yield Violation(call, "the admin's status does not warn of unconfirmed entries")


def count_theft_events(model: Model) -> dict[str, Any]:
    late_ids = [file_id for theft in model.events["theft"] for file_id in theft.details["late_ids"]]
    return {
        "decisions": Counter(theft.details["decision"] for theft in model.events["theft"]),
        "saved_late_share_count": sum(model.shares[file_id].saved_time < math.inf for file_id in late_ids),
        "selector_exit_codes": Counter(sorted(str(call.exit_code) for call in model.calls["fetch_by_selector"])),
    }
