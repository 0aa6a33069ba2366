"""All devices agree on the networks and limits of sites, and the latest command decides each."""

from collections.abc import Iterator

from faulttest.checker.model import Model, Violation
from faulttest.history import Call

# Changes are ordered by a clock in whole seconds, which a change may raise by one.
CLOCK_TOLERANCE_S = 2


def check_sites(model: Model) -> Iterator[Violation]:
    """A setting is a network or the limit. Its value is `None` if the setting is absent."""
    for audit in model.events["site_audit"]:
        settings, *others = audit.details["settings"].values()
        if any(other != settings for other in others):
            yield Violation(audit, f"devices list different sites: {audit.details['settings']}")
        changes = [call for call in model.calls["site"] if "key" in call.context and call.start < audit.start]
        for key in sorted({call.context["key"] for call in changes} | settings.keys()):
            expected = _list_possible_values(model, [call for call in changes if call.context["key"] == key])
            if settings.get(key) not in expected:
                yield Violation(audit, f"{key} is {settings.get(key)}, expected one of {expected}")


def _list_possible_values(model: Model, changes: list[Call]) -> list[object]:
    """A command that has failed may still take effect until the group converges."""
    durable_times = [call.start for call in changes if call.is_success and not model.may_be_lost(call)]
    if not durable_times:
        return [None, *(call.context["value"] for call in changes)]
    min_end = max(durable_times) - CLOCK_TOLERANCE_S
    return [
        call.context["value"]
        for call in changes
        if (call.end if call.is_success else model.get_propagation_time(call.end)) >= min_end
    ]
