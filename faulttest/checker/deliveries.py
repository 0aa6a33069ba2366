"""`delivery` calls a device `verified` only after that device has written the right output."""

import math
from collections.abc import Iterator

from faulttest.checker.model import Model, Violation
from faulttest.history import ExitCode

# Without a reply, the daemon may have published the output after the driver has looked at its path.
UNANSWERED_EXIT_CODES = (None, ExitCode.DAEMON_NOT_RUNNING)


def check_verified_deliveries(model: Model) -> Iterator[Violation]:
    """The evidence is an output that the driver has read. `seed`, a failed fetch and a cancelled job are none."""
    devices = {call.reply.get("device_id"): device for device, call in model.joins.items()}
    start_times = _index_output_times(model)
    for call in model.calls["delivery"]:
        for row in call.reply.get("devices", []):
            device = devices.get(row["device_id"])
            if row["state"] == "verified" and device and start_times.get((device, call.operand), math.inf) > call.end:
                yield Violation(call, f"{device} is verified for {call.operand}, but has written no output of it")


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
