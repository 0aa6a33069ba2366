"""A store respects its quota and its volume, a drain persists, and a retracted file is kept for the grace period."""

from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import replace
from typing import Any

from faulttest.checker.model import Model, Violation
from faulttest.history import ExitCode, Phase
from faulttest.settings import FLOOR_FRACTION, MIN_BALANCE_RATIO

QUOTA_MESSAGE = "exceeds the quota"
MIN_FREE_FRACTION = FLOOR_FRACTION / 4
# One handover or upload of the largest file may end, and so create cache, between a request and the following `gc`.
CACHE_TOLERANCE_BYTES = 12_000_000


def check_quotas(model: Model) -> Iterator[Violation]:
    for audit in model.events["quota_audit"]:
        stored_bytes, quota_bytes = audit.details["stored_bytes"], audit.details["quota_bytes"]
        if stored_bytes > quota_bytes:
            yield Violation(audit, f"the store has {stored_bytes} bytes of ciphertext, expected at most {quota_bytes}")
    for call in model.calls["fetch"] + model.calls["recover"]:
        if call.exit_code == ExitCode.NO_SPACE and QUOTA_MESSAGE in call.stderr:
            yield Violation(call, f"the quota refused {call.command}, which stores no copy: {call.stderr}")


def check_free_space(model: Model) -> Iterator[Violation]:
    for samples in model.events["free_space"]:
        free_bytes, total_bytes = samples.details["min_free_bytes"], samples.details["total_bytes"]
        if free_bytes < MIN_FREE_FRACTION * total_bytes:
            yield Violation(samples, f"the daemon left {free_bytes} of {total_bytes} bytes free")


def check_evictions(model: Model) -> Iterator[Violation]:
    """When a request exits 7 or the reserve stays in use, cache does not hold the missing space."""
    for shortage in model.events["space_shortage"]:
        details = shortage.details
        missing_bytes = details["needed_bytes"] + FLOOR_FRACTION * details["total_bytes"] - details["free_bytes"]
        # Nothing is evicted for a request that cannot fit, but the reserve takes whatever cache there is.
        if details["cache_bytes"] - CACHE_TOLERANCE_BYTES > (0 if details["purpose"] == "reserve" else missing_bytes):
            yield Violation(shortage, f"the space was free or held by cache: {details}")


def check_drains(model: Model) -> Iterator[Violation]:
    """`check_availability` requires that the drain ends, and `check_copy_counts` that the copies are elsewhere."""
    is_draining: dict[str, bool] = {}
    for call in model.all_calls:
        if call.command == "drain" and call.is_success:
            is_draining[call.device] = "--cancel" not in call.arguments
        elif call.phase == Phase.VERIFY and is_draining.get(call.device) and call.reply.get("is_draining") is False:
            yield Violation(call, "the device has forgotten an acknowledged drain")


def check_recoveries(model: Model) -> Iterator[Violation]:
    """Without faults, every device that has the key recovers a file during its grace period."""
    calls_by_file = defaultdict(list)
    for call in model.calls["recover"]:
        if call.phase == Phase.RESOLVE:
            calls_by_file[call.operand].append(call)
    for file_id, calls in calls_by_file.items():
        share = model.shares[file_id]
        failures = [
            call
            for call in calls
            if not call.is_success
            and not (call.exit_code == ExitCode.NOT_PERMITTED and not model.must_have_key(call.device, share))
        ]
        for call in filter(share.must_be_stored_during, failures):
            yield Violation(call, f"recover of {file_id} exited {call.exit_code} in its grace period: {call.stderr}")
        # A transfer may outlast the grace period, but the holders read their own copies.
        is_timely = all(share.must_be_stored_during(replace(call, end=call.start)) for call in calls)
        if is_timely and (count := len(calls) - len(failures)) < share.copy_count:
            yield Violation(calls[0], f"{count} devices could recover {file_id}, expected {share.copy_count}")


def check_expiry(model: Model) -> Iterator[Violation]:
    for expiry in model.events["expiry"]:
        for node, file_ids in expiry.details["copies"].items():
            yield Violation(expiry, f"node {node} keeps {len(file_ids)} retracted files, such as {file_ids[0]}")


def count_space_events(model: Model) -> dict[str, Any]:
    samples, requests = ([event.details for event in model.events[kind]] for kind in ("free_space", "space_request"))
    free_fractions = [round(details["min_free_bytes"] / details["total_bytes"], 4) for details in samples]
    return {
        "sample_count": sum(details["sample_count"] for details in samples),
        "min_free_fraction": min(free_fractions, default=None),
        "requests": Counter(details["purpose"] for details in requests),
        "evicting_requests": Counter(details["purpose"] for details in requests if details["evicted_bytes"]),
        "evicted_bytes": sum(details["evicted_bytes"] for details in requests),
        "shortages": Counter(event.details["purpose"] for event in model.events["space_shortage"]),
    }


def check_balance(model: Model) -> Iterator[Violation]:
    for event in model.events["balance"]:
        pinned_bytes = event.details["pinned_bytes"]
        if pinned_bytes[str(event.node)] < MIN_BALANCE_RATIO * sum(pinned_bytes.values()) / len(pinned_bytes):
            yield Violation(event, f"the new storage device lacks its share; pinned bytes by node: {pinned_bytes}")
