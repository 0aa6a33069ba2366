"""P4: a fetch publishes the right bytes or nothing, and never overwrites."""

import os
from collections import defaultdict
from collections.abc import Iterator

from faulttest.checker.model import Model, Violation
from faulttest.history import ABSENT, STAGING_DIRECTORY_PREFIX, Call, Event, ExitCode, Phase

# With these exit codes the client did not receive the result, so the daemon may have published the output.
INDETERMINATE_EXIT_CODES = (None, ExitCode.DAEMON_NOT_RUNNING)
# A partition can keep a crowd from starting, so a short run may interrupt none.
MAX_UNINTERRUPTED_CROWD_COUNT = 3
# A daemon keeps running during these faults, and so still knows the stagings whose records it has lost.
FAULTS_WITHOUT_RESTART = {
    "pause",
    "offline",
    "change_address",
    "full_disk",
    "corrupt_store",
    "damage_recipes",
    "cloned_disk",
}


def check_fetched_bytes(model: Model) -> Iterator[Violation]:
    for output, calls in _list_outputs(model):
        for call in calls:
            if call.is_success:
                actual = (output.details["final"], call.reply["size_bytes"], call.reply["digest"])
                (expected,) = _list_expected_results(model, call)
                if actual != expected:
                    yield Violation(call, f"{call.operand} has (content, size, digest) {actual}, expected {expected}")


def check_overwrites(model: Model) -> Iterator[Violation]:
    for output, calls in _list_outputs(model):
        path, existing, final = (output.details[key] for key in ("path", "existing", "final"))
        writer_count = sum(call.is_success for call in calls) + (existing != ABSENT)
        if writer_count > 1:
            yield Violation(output, f"{writer_count} writers created {path}, expected at most 1")
        elif any(content not in (ABSENT, final) for content in (existing, output.details["first"])):
            yield Violation(output, f"the content of {path} changed: {output.details}")
        elif final == ABSENT and all(call.exit_code == ExitCode.OUTPUT_EXISTS for call in calls):
            yield Violation(output, f"every fetch reported that {path} exists, but it does not")


def check_partial_outputs(model: Model) -> Iterator[Violation]:
    for output, calls in _list_outputs(model):
        allowed_contents = {ABSENT, output.details["existing"], *_list_publishable_contents(model, calls)}
        if not {output.details["first"], output.details["final"]} <= allowed_contents:
            exit_codes = [call.exit_code for call in calls]
            yield Violation(output, f"fetches with exit codes {exit_codes} wrote {output.details}")


def check_output_directories(model: Model) -> Iterator[Violation]:
    """At the end of a round, outputs are unchanged by power loss and retraction, and no staging file remains."""
    outputs_by_node = defaultdict(list)
    for output, calls in _list_outputs(model):
        outputs_by_node[output.node].append((output, calls))
    previous_times: dict[int | None, float] = defaultdict(float)
    for inspection in model.events["output_directory"]:
        contents = dict(inspection.details["contents"])
        for output, calls in outputs_by_node[inspection.node]:
            if previous_times[inspection.node] < output.end <= inspection.start:
                path, expected = output.details["path"], output.details["final"]
                actual = contents.pop(path, ABSENT)
                is_published_late = expected == ABSENT and actual in _list_publishable_contents(model, calls)
                # Only an output that no client was told about may be lost in a power loss.
                is_acknowledged = output.details["existing"] != ABSENT or any(call.is_success for call in calls)
                may_be_absent = not (is_acknowledged and output.details["is_retained"])
                if actual != expected and not is_published_late and not (actual == ABSENT and may_be_absent):
                    yield Violation(output, f"{path} is {actual} at {inspection.end:.1f} s, expected {expected}")
        for path in contents:
            if not may_leave_staging(model, inspection, path):
                yield Violation(inspection, f"{path} was left behind and is the output of no fetch")
        previous_times[inspection.node] = inspection.end


def check_crowds(model: Model) -> Iterator[Violation]:
    """Faults have hit a crowd in mid-transfer, and each fetcher that repeats its fetch afterwards gets the file."""
    if len(crowds := model.events["crowd"]) > MAX_UNINTERRUPTED_CROWD_COUNT and not any(
        map(count_interrupted_fetchers, crowds)
    ):
        yield Violation(crowds[0], "no fault hit a fetcher of a crowd in mid-transfer")
    for call in model.calls["fetch"]:
        is_failed_retry = call.phase == Phase.RESOLVE and not call.is_success
        if is_failed_retry and model.must_have_key(call.device, model.shares[call.operand]):
            yield Violation(call, f"fetch of {call.operand} exited {call.exit_code} without faults: {call.stderr}")


def count_interrupted_fetchers(crowd: Event) -> int:
    return sum(0 < fraction < 1 for fraction in crowd.details["fractions"].values())


def may_leave_staging(model: Model, inspection: Event, path: str) -> bool:
    """A device that has lost the record of a staging removes it only when it next stages in the same directory."""
    if not os.path.basename(path).startswith(STAGING_DIRECTORY_PREFIX):
        return False
    if inspection.node == model.events["start"][0].details["node_count"]:
        return True  # A clone was discarded while it ran.
    inspections = [event for event in model.events[inspection.kind] if event.node == inspection.node]
    start = max((event.end for event in inspections if event.end < inspection.start), default=0)
    faults = [
        fault
        for fault in model.events["fault"]
        if (fault.node == inspection.node or fault.details["name"] == "group_power_loss")
        and start <= fault.start < inspection.start
        and fault.details["name"] not in FAULTS_WITHOUT_RESTART
    ]
    if not (losses := [fault for fault in faults if fault.details["is_destructive"]]):
        return False
    device, restart_time = losses[-1].details["device"], max(fault.end for fault in faults)
    # A removed device is erased while it runs.
    return model.may_be_removed(device, restart_time, inspection.start) or not any(
        call.is_success
        and call.device == device
        and restart_time < call.start < inspection.start
        and os.path.dirname(call.get_option("--output")) == os.path.dirname(path)
        for call in model.calls["fetch"]
    )


def _list_outputs(model: Model) -> list[tuple[Event, list[Call]]]:
    calls_by_path = defaultdict(list)
    for command in ("fetch", "fetch_latest", "fetch_items", "recover"):
        for call in model.calls[command]:
            calls_by_path[call.get_option("--output")].append(call)
    return [(output, calls_by_path[output.details["path"]]) for output in model.events["output"]]


def _list_publishable_contents(model: Model, calls: list[Call]) -> set[str]:
    publishers = [call for call in calls if call.is_success or call.exit_code in INDETERMINATE_EXIT_CODES]
    return {content for call in publishers for content, _, _ in _list_expected_results(model, call)}


def _list_expected_results(model: Model, call: Call) -> Iterator[tuple[str, int, str]]:
    """Yields the content, size and digest of each output that `call` may write."""
    for file_id in model.list_fetched_ids(call):
        share = model.shares[file_id]
        content, size_bytes = call.context.get("selection", (share.content, share.size_bytes))
        yield content, size_bytes, share.digest
