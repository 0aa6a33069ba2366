"""I9: a device seeds its output only while that is intact, and staged plaintext lasts only as long as its job."""

import math
from collections import Counter, defaultdict
from collections.abc import Iterator
from typing import Any

from faulttest.checker.model import Model, Violation
from faulttest.history import ABSENT, Event

MAX_SEEDING_DELAY_S = 60
# An idle volume may be busy for a moment: during a check of its outputs, or while this tool forks.
MAX_UNMOUNT_DELAY_S = 5
MAX_CLEANUP_DELAY_S = 10
# Packet headers, signed hashes, control messages and duplicate requests.
TRAFFIC_OVERHEAD_FACTOR = 1.1


def check_output_seeders(model: Model) -> Iterator[Violation]:
    """A fetcher is listed, also after a restart or remount. It withdraws an altered output unless it has a copy."""
    for event in model.events["seeding"]:
        details, duration_s = event.details, _measure_seeding_delay_s(event)
        may_stay_listed = details["has_sealed_copy"] and not details["should_be_listed"]
        if duration_s > MAX_SEEDING_DELAY_S and not may_stay_listed:
            yield Violation(
                event,
                f"the {'listing' if details['should_be_listed'] else 'withdrawal'} of the seeder took "
                f"{duration_s:.1f} s, expected at most {MAX_SEEDING_DELAY_S} s: {details}",
            )


def check_unmounts(model: Model) -> Iterator[Violation]:
    """An idle seeder and a waiting fetch keep no file open. An upload may, so a `served` case is exempt."""
    for event in model.events["unmount"]:
        duration_s = event.end - event.start
        if duration_s > MAX_UNMOUNT_DELAY_S and not event.details["case"].endswith("/served"):
            yield Violation(event, f"the volume was busy for {duration_s:.1f} s: {event.details}")


def check_kept_outputs(model: Model) -> Iterator[Violation]:
    """`gc` and the end of the grace period delete the record of an output, and leave the output unchanged."""
    for event in model.events["kept_output"]:
        if event.details["has_record"] or event.details["content"] != model.shares[event.details["file_id"]].content:
            yield Violation(event, f"expected the shared content without a record: {event.details}")


def check_last_pins(model: Model) -> Iterator[Violation]:
    """With every pin out of reach, an output restores the required copies, with the same ciphertext."""
    for event in model.events["last_pin"]:
        hashes, share = event.details["hashes"], model.shares[event.details["file_id"]]
        if len(hashes) < share.copy_count or len({*hashes, *event.details["isolated_hashes"]}) > 1:
            yield Violation(event, f"expected {share.copy_count} new copies with the old ciphertext: {event.details}")


def check_stagings(model: Model) -> Iterator[Violation]:
    """An ended fetch leaves no staging. A resumed job publishes its output, and a stopped fetch does not."""
    for event in model.events["staging"]:
        details, duration_s = event.details, event.end - event.start
        if details["names"] or duration_s > MAX_CLEANUP_DELAY_S:
            yield Violation(event, f"staged plaintext remained for {duration_s:.1f} s: {details}")
        content = model.shares[details["file_id"]].content
        allowed_contents = {"absent": [ABSENT], "optional": [ABSENT, content], "complete": [content]}
        if details["content"] not in allowed_contents[details["expected_output"]]:
            yield Violation(event, f"the output of an interrupted fetch is wrong: {details}")


def check_resumptions(model: Model) -> Iterator[Violation]:
    """A resumed or repeated fetch reuses its pieces. Half of them suffice, as the link also carries other traffic."""
    for event in model.events["resumption"]:
        size_bytes = model.shares[event.details["file_id"]].size_bytes
        max_bytes = round(TRAFFIC_OVERHEAD_FACTOR * (size_bytes - event.details["staged_bytes"] / 2))
        if event.details["staged_bytes"] and event.details["received_bytes"] > max_bytes:
            yield Violation(event, f"expected at most {max_bytes} received bytes of {size_bytes}: {event.details}")


def count_output_events(model: Model) -> dict[str, Any]:
    withdrawals = defaultdict(list)
    for event in model.events["seeding"]:
        if not (event.details["should_be_listed"] or event.details["has_sealed_copy"]):
            withdrawals[event.details["case"]].append(_measure_seeding_delay_s(event))
    ratios = [
        event.details["received_bytes"] / missing_bytes
        for event in model.events["resumption"]
        if (missing_bytes := model.shares[event.details["file_id"]].size_bytes - event.details["staged_bytes"])
    ]
    return {
        "alterations": Counter(sorted(event.details["name"] for event in model.events["alteration"])),
        "counts": {kind: len(model.events[kind]) for kind in ("unmount", "last_pin", "staging", "resumption")},
        "withdrawal_count": sum(map(len, withdrawals.values())),
        "max_withdrawal_s": {
            case: round(max(delays), 1) if max(delays) < math.inf else None for case, delays in withdrawals.items()
        },
        "max_s": {
            kind: round(max((event.end - event.start for event in model.events[kind]), default=0), 1)
            for kind in ("unmount", "last_pin", "staging")
        },
        "max_received_per_missing_byte": round(max(ratios, default=0), 2),
    }


def _measure_seeding_delay_s(event: Event) -> float:
    return event.end - event.start if event.details["is_observed"] else math.inf
