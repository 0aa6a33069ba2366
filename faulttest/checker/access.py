"""P2: members speak only for themselves, and exactly the entitled members can decrypt."""

import math
from collections import defaultdict
from collections.abc import Iterator

from faulttest.checker.model import Model, Violation
from faulttest.history import Call, Event, ExitCode, get_member_name


def check_foreign_retractions(model: Model) -> Iterator[Violation]:
    for call in model.calls["retract"]:
        if call.is_success and (share := model.shares.get(call.operand)) and share.call.member != call.member:
            yield Violation(call, f"{call.member} retracted {call.operand}, which {share.call.member} shared")


def check_seeders(model: Model) -> Iterator[Violation]:
    """An agreed seeder has itself shared, fetched, seeded or rescued the file, and has not unseeded it since."""
    requests = defaultdict(list)
    for call in model.decryptions + model.calls["seed"] + model.calls["unseed"]:
        if call.command != "recover":
            requests[call.device, call.operand].append(call)
    devices = {call.reply["device_id"]: device for device, call in model.joins.items()}
    for convergence in model.convergences:
        for query, (call, *_) in convergence.identical_sweeps.items():
            for seeder in call.reply.get("seeders", []) if query[0] == "seeders" else []:
                device = devices.get(seeder["device_id"], "")
                if get_member_name(device) != seeder["member"]:
                    yield Violation(call, f"seeder {seeder} of {call.operand} is no device of that member")
                elif not _may_seed(model, device, call.operand, requests[device, call.operand], convergence.event):
                    yield Violation(call, f"{device} is listed as a seeder of {call.operand} against its requests")


def check_tokens(model: Model) -> Iterator[Violation]:
    first_joins: dict[str, Call] = {}
    for call in model.calls["join"]:
        if call.is_success and (first := first_joins.setdefault(call.operand, call)) is not call:
            yield Violation(call, f"the token that admitted node {first.node} admitted a second device")


def check_enrollments(model: Model) -> Iterator[Violation]:
    """A member has exactly its own machines: no lost slot, no second device of one machine, and none of the admin's."""
    events, start = model.events["enrollment"], model.events["start"][0]
    for event in events:
        if event.details["listed_ids"] != event.details["expected_ids"] or event.details["kept_tokens"]:
            yield Violation(event, f"the enrolment of a member ended with {event.details}")
    if start.details["scenario"] == "enrollment" and not any(event.details["has_impostor_asked"] for event in events):
        yield Violation(start, "no machine asked with the admin's copy of a token")


def check_late_joiners(model: Model) -> Iterator[Violation]:
    reshares = model.index_reshares()
    for call in model.decryptions:
        if call.is_success and (share := model.shares.get(call.operand)):
            invitation_time = model.get_request_time("invite", call.member)
            # The daemon may execute a request after its client was killed.
            may_be_granted = any(
                reshare.start < call.end and (reshare.end > invitation_time or reshare.exit_code is None)
                for reshare in reshares[call.operand]
            )
            if share.saved_time < invitation_time < math.inf and not may_be_granted:
                yield Violation(call, f"{call.member} decrypted {call.operand}, which was saved before its invitation")


def check_removed_members(model: Model) -> Iterator[Violation]:
    for call in model.decryptions + model.calls["seed"]:
        if not call.is_success or not (share := model.shares.get(call.operand)):
            continue
        for removal in model.removals[call.device]:
            # The driver repeats `remove` until the device is gone, so the last request for a device took effect.
            is_known_to_all = model.get_propagation_time(removal.requests[-1].end) < share.call.start
            # Until then, an uninformed device may serve the ciphertext, but the remover itself wraps no key.
            is_known_to_sharer = call.command != "seed" and any(
                request.is_success
                and request.device == share.call.device
                and request.end < share.call.start
                and not model.may_be_lost(request)
                for request in removal.requests
            )
            is_reinstated = removal.reinstatement and removal.reinstatement.start < call.end
            if (is_known_to_all or is_known_to_sharer) and not is_reinstated:
                yield Violation(call, f"{call.device} received {call.operand}, which was shared after its removal")


def check_refusals(model: Model) -> Iterator[Violation]:
    """A fetch of a saved file may time out, but must not claim that the file or the member's key does not exist."""
    reshares = model.index_reshares()
    for call in model.calls["fetch"]:
        share = model.shares.get(call.operand)
        if call.exit_code not in (ExitCode.UNKNOWN_FILE, ExitCode.NOT_PERMITTED) or not share:
            continue
        if not share.must_exist_during(call) or model.may_be_removed(call.device, call.start, call.end):
            continue
        if call.exit_code == ExitCode.UNKNOWN_FILE:
            is_wrong = not model.may_be_voided(call.operand, call)
        else:
            admission_time = model.get_admission_time(call.device)
            is_wrong = model.must_have_key(call.device, share) or any(
                reshare.is_success
                and admission_time < reshare.start
                and model.must_be_on_roster(share.project, call.member, reshare.start, reshare.end)
                and model.get_propagation_time(reshare.end) < call.start
                and not model.may_be_lost(reshare)
                and not model.may_be_rejected(reshare, call.end)
                and not (
                    model.may_be_removed(call.device, reshare.start, reshare.end) and model.may_leave_group(reshare)
                )
                for reshare in reshares[call.operand]
            )
        if is_wrong:
            yield Violation(call, f"fetch of saved file {call.operand} exited {call.exit_code}: {call.stderr}")


def _may_seed(model: Model, device: str, file_id: str, requests: list[Call], interval: Event) -> bool:
    """`requests` are the `fetch`, `seed` and `unseed` calls of `device` for `file_id`."""
    seed_times = [
        math.inf if call.exit_code is None else call.end
        for call in requests
        if call.command != "unseed" and call.start < interval.end
    ]
    if model.shares[file_id].call.device == device:
        seed_times.append(model.shares[file_id].saved_time)
    seed_times += [
        rescue.start
        for rescue in model.events["rescue"]
        if (rescue.node, rescue.details["file_id"]) == (model.joins[device].node, file_id)
        and model.joins[device].end < rescue.start < interval.end
    ]
    if not seed_times:
        return False
    # A restored or cloned disk brings back the state from before an `unseed`.
    faults = [fault for fault in model.destructive_faults if fault.details["device"] == device]
    latest_time = max(seed_times + [fault.end for fault in faults if fault.start < interval.end])
    unseeds = [call for call in requests if call.command == "unseed" and call.is_success]
    return not any(latest_time < call.start and call.end < interval.start for call in unseeds)
