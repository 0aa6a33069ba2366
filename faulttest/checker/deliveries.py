"""`delivery` calls a device `verified` exactly if that device has written the right output."""

import math
from collections.abc import Iterator

from faulttest.checker.model import Model, Violation
from faulttest.history import Call, ExitCode

# Without a reply, the daemon may have published the output after the driver has looked at its path.
UNANSWERED_EXIT_CODES = (None, ExitCode.DAEMON_NOT_RUNNING)


def check_verified_deliveries(model: Model) -> Iterator[Violation]:
    """The evidence is an output that the driver has read. `seed`, a failed fetch and a cancelled job are none."""
    devices = {call.reply.get("device_id"): device for device, call in model.joins.items()}
    start_times = _index_output_times(model)
    watched_ids = {audit.details["file_id"] for audit in model.events["delivery_audit"]}
    for call in (call for call in model.calls["delivery"] if call.operand not in watched_ids):
        for row in call.reply.get("devices", []):
            device = devices.get(row["device_id"])
            if row["state"] == "verified" and device and start_times.get((device, call.operand), math.inf) > call.end:
                yield Violation(call, f"{device} is verified for {call.operand}, but has written no output of it")


def check_missed_deliveries(model: Model) -> Iterator[Violation]:
    """Once a `fetch` of a whole file has succeeded, its device is `verified` or silent, unless it loses its disk."""
    fetches: dict[tuple[str, str], Call] = {}
    for call in model.calls["fetch"]:
        if call.is_success and "--include" not in call.arguments and call.device in model.joins:
            fetches.setdefault((model.joins[call.device].reply["device_id"], call.operand), call)
    for call in model.calls["delivery"]:
        for row in call.reply.get("devices", []):
            fetch = fetches.get((row["device_id"], call.operand))
            if not fetch or fetch.end > call.start or row["state"] in ("verified", "unknown"):
                continue
            # A clone runs under the same device ID, and is a destructive fault too.
            has_lost_disk = any(
                fault.details["device"] == fetch.device and fetch.start <= fault.end and fault.start <= call.end
                for fault in model.destructive_faults
            )
            if not (has_lost_disk or model.may_be_removed(fetch.device, fetch.start, call.end)):
                yield Violation(call, f"{fetch.device} is {row['state']} after its fetch of {call.operand} succeeded")


def check_watched_deliveries(model: Model) -> Iterator[Violation]:
    """The driver has read each recipient's output right after the reply."""
    verified: set[tuple[str, str]] = set()
    for audit in model.events["delivery_audit"]:
        file_id, states, has_output = (audit.details[key] for key in ("file_id", "states", "has_output"))
        if audit.details["exit_code"] != 0:
            yield Violation(audit, f"`delivery` exited with {audit.details['exit_code']} on a running sharer")
        elif states.keys() != has_output.keys():
            yield Violation(audit, f"`delivery` lists {sorted(states)}, expected {sorted(has_output)}")
        for device_id, state in states.items():
            if state == "verified":
                verified.add((file_id, device_id))
                if not has_output.get(device_id):
                    yield Violation(audit, f"{device_id} is verified for {file_id}, but its output is missing or wrong")
            elif audit.details["is_final"] or (file_id, device_id) in verified:
                yield Violation(audit, f"{device_id} is {state} for {file_id}, expected verified")


def _index_output_times(model: Model) -> dict[tuple[str, str], float]:
    """Maps a device and a file ID to the start of the first request that has, or may have, written the file."""
    outputs = {event.details["path"]: event.details for event in model.events["output"]}
    requests = [
        (fetch.request, fetch.file_id)
        for fetch in model.background_fetches
        if fetch.output_paths or model.may_be_lost(fetch.request)
    ]
    for call in model.calls["fetch"]:
        output, share = outputs.get(call.get_option("--output"), {}), model.shares.get(call.operand)
        is_written = share and share.content in (output.get("first"), output.get("final"))
        if is_written or call.is_success or call.exit_code in UNANSWERED_EXIT_CODES:
            requests.append((call, call.operand))
    requests.sort(key=lambda request: -request[0].start)
    return {(call.device, file_id): call.start for call, file_id in requests}
