"""A share survives an interruption of its sealing together with its fetches, unless its source has changed."""

from collections import Counter
from collections.abc import Iterator

from faulttest.checker.model import Model, Violation
from faulttest.history import ExitCode


def check_resumed_shares(model: Model) -> Iterator[Violation]:
    for event in model.events["interrupted_seal"]:
        state, exit_codes = event.details["state"], set(event.details["exit_codes"])
        if state not in event.details["expected_states"]:
            yield Violation(event, f"the share has the wrong state: {event.details}")
        elif event.details["lacks_sync"]:
            yield Violation(event, f"the daemon did not sync the source: {event.details}")
        elif exit_codes != {0 if state == "saved" else ExitCode.UNKNOWN_FILE}:
            yield Violation(event, f"the fetches contradict the state of the share: {event.details}")


def check_seal_coverage(model: Model) -> Iterator[Violation]:
    start = model.events["start"][0]
    if start.details["scenario"] == "seals" and not any(key.endswith("/saved") for key in count_outcomes(model)):
        yield Violation(start, "no share was saved after an interruption of its sealing")
    # A daemon that syncs only after sealing would pass every round without an interruption.
    cases = {event.details["case"] for event in model.events["interrupted_seal"] if event.details["awaits_sync"]}
    for case in sorted(cases):
        if not any(key.startswith(f"{case}/") for key in count_outcomes(model)):
            yield Violation(start, f"each sealing of the case {case} ended before the sync of its source")


def count_outcomes(model: Model) -> Counter[str]:
    seals = (event.details for event in model.events["interrupted_seal"])
    return Counter(sorted(f"{seal['case']}/{seal['state']}" for seal in seals if seal["is_sealing"]))
