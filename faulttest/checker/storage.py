"""A store respects its quota, a drain persists, and a retracted file is kept for the grace period and no longer."""

from collections import defaultdict
from collections.abc import Iterator

from faulttest.checker.model import Model, Violation
from faulttest.history import ExitCode, Phase


def check_quotas(model: Model) -> Iterator[Violation]:
    for audit in model.events["quota_audit"]:
        stored_bytes, quota_bytes = audit.details["stored_bytes"], audit.details["quota_bytes"]
        if stored_bytes > quota_bytes:
            yield Violation(audit, f"the store has {stored_bytes} bytes of ciphertext, expected at most {quota_bytes}")


def check_drains(model: Model) -> Iterator[Violation]:
    """`check_availability` requires that the drain ends, and `check_copy_counts` that the copies are elsewhere."""
    is_draining: dict[str, bool] = {}
    for call in model.all_calls:
        if call.command == "drain" and call.is_success:
            is_draining[call.device] = "--cancel" not in call.arguments
        elif call.phase == Phase.VERIFY and is_draining.get(call.device) and call.reply.get("is_draining") is False:
            yield Violation(call, "the device has forgotten an acknowledged drain")


def check_recoveries(model: Model) -> Iterator[Violation]:
    """When every device runs `recover` during the grace period, each pinned copy is decrypted or lacks the key."""
    calls_by_file = defaultdict(list)
    for call in model.calls["recover"]:
        if call.phase == Phase.RESOLVE:
            calls_by_file[call.operand].append(call)
    for file_id, calls in calls_by_file.items():
        share = model.shares[file_id]
        holder_count = sum(
            call.is_success
            or (call.exit_code == ExitCode.NOT_PERMITTED and not model.must_have_key(call.device, share))
            for call in calls
        )
        if holder_count < share.copy_count and all(map(share.must_be_stored_during, calls)):
            yield Violation(calls[0], f"{holder_count} devices could recover {file_id}, expected {share.copy_count}")


def check_expiry(model: Model) -> Iterator[Violation]:
    for expiry in model.events["expiry"]:
        for node, file_ids in expiry.details["copies"].items():
            yield Violation(expiry, f"node {node} keeps {len(file_ids)} retracted files, such as {file_ids[0]}")
