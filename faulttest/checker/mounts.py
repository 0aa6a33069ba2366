"""A mount gives the shared bytes or an error, and ends a file with its retraction."""

from collections import Counter
from collections.abc import Iterator
from typing import Any

from faulttest.checker.model import Model, Violation
from faulttest.checker.versions import is_known_retracted
from faulttest.history import Phase


def check_mounted_bytes(model: Model) -> Iterator[Violation]:
    """A read without an error has the whole range. One with an error has a prefix of it."""
    for event in model.events["mount_read"]:
        if event.details["actual"] != event.details["expected"]:
            yield Violation(event, f"a read has wrong or missing bytes: {event.details}")


def check_mounted_paths(model: Model) -> Iterator[Violation]:
    """Without faults, a live file is readable. A retracted one has no path, and its descriptors fail."""
    for event in model.events["mount_read"]:
        details, expected = event.details, None
        if is_known_retracted(model, details["file_id"], event):
            expected = "EIO" if details["was_open"] else "ENOENT"
        if details["phase"] == Phase.VERIFY and details["error"] != expected:
            yield Violation(event, f"the error of a read is {details['error']}, expected {expected}: {details}")


def check_mount_coverage(model: Model) -> Iterator[Violation]:
    """A `mounts` run is evidence only if each of these occurred."""
    if (start := model.events["start"][0]).details["scenario"] == "mounts":
        for name, count in _count_required_events(model).items():
            if not count:
                yield Violation(start, f"{name} is 0, expected at least 1")


def count_mount_events(model: Model) -> dict[str, Any]:
    errors = (
        str(event.details["error"]) for event in model.events["mount_read"] if event.details["phase"] == Phase.LOAD
    )
    return _count_required_events(model) | {"errors_under_load": Counter(sorted(errors))}


def _count_required_events(model: Model) -> dict[str, int]:
    reads = [event.details for event in model.events["mount_read"]]
    return {
        "loaded_read_count": sum(read["phase"] == Phase.LOAD and not read["error"] for read in reads),
        "ended_descriptor_count": sum(read["was_open"] and read["error"] == "EIO" for read in reads),
        "restart_count": len(model.events["mount_restart"]),
        "damaged_cache_bytes": sum(event.details["size_bytes"] for event in model.events["mount_damage"]),
        "searched_cache_bytes": sum(event.details["size_bytes"] for event in model.events["mount_cache"]),
    }
