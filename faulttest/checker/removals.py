"""I13: a removal outlives its author, and `reject` undoes exactly what a removal may have missed."""

import itertools
from collections import Counter
from collections.abc import Iterator
from typing import Any

from faulttest.checker.lists import is_witnessed
from faulttest.checker.model import Model, Removal, Violation, list_subject_ids
from faulttest.history import Call, ExitCode, Phase, get_member_name


def check_removals(model: Model) -> Iterator[Violation]:
    """Once a remaining device has applied a removal, the target is in no agreed member list until its reinstatement."""
    for device, removals in list(model.removals.items()):
        for removal in removals:
            if not (acceptance := _find_acceptance(model, device, removal)):
                continue
            for convergence in model.convergences:
                for call in convergence.identical_sweeps.get(("members",), [])[:1]:
                    is_reinstated = removal.reinstatement and removal.reinstatement.start < call.end
                    if acceptance.end < call.start and not is_reinstated and _is_member(model, device, call):
                        yield Violation(call, f"{device} is a member, but node {acceptance.node} applied its removal")


def check_unforced_removals(model: Model) -> Iterator[Violation]:
    for call in model.calls["remove"]:
        if call.is_success and call.context.get("is_cut_off") and "--force" not in call.arguments:
            yield Violation(call, "a device that reached nobody removed a member without --force")
        if call.context.get("ends_member") and not _is_refusal(call, "would have no device left"):
            yield Violation(call, f"remove --device of all of a member exited {call.exit_code}: {call.stderr}")


def check_decisions(model: Model) -> Iterator[Violation]:
    """`confirm` and `reject` end the listed effects of their device, and no others."""
    decisions = model.calls["confirm"] + model.calls["reject"]
    listings = [call for call in model.calls["unconfirmed"] if call.is_success]
    for earlier, later in itertools.combinations(listings, 2):
        started_decisions = [call for call in decisions if call.start < later.end]
        for effect in earlier.reply["effects"]:
            own_decisions = [call for call in started_decisions if call.get_option("--device") == effect["device_id"]]
            if effect in later.reply["effects"]:
                if any(
                    earlier.end < call.start and model.get_propagation_time(call.end) < later.start
                    for call in own_decisions
                ):
                    yield Violation(later, f"{effect} is still unconfirmed after a decision about its device")
            elif not own_decisions and not any(
                effect["subject_id"] in list_subject_ids(call) for call in started_decisions
            ):
                yield Violation(later, f"{effect} was decided by no command that selected or reported it")


def check_decision_results(model: Model) -> Iterator[Violation]:
    """Without faults, a decision fails exactly if it changes nothing. `confirm` applies only to what was shown."""
    decisions = [call for call in model.all_calls if call.command in ("confirm", "reject")]
    devices = {join.reply["device_id"]: device for device, join in model.joins.items()}

    def list_covered_ids(call: Call) -> set[str]:
        covered_devices = model.list_covered_devices(devices[call.get_option("--device")], call.start)
        return {device_id for device_id, device in devices.items() if device in covered_devices}

    for index, call in enumerate(decisions):
        if call.phase != Phase.RESOLVE:
            continue
        earlier_calls = [earlier for earlier in decisions[:index] if earlier.is_success]
        listings = [item for item in model.calls["unconfirmed"] if item.node == call.node and item.end <= call.start]
        covered_ids, effects = list_covered_ids(call), call.reply.get("effects", [])
        shown_effects = [effect for effect in listings[-1].reply["effects"] if effect["device_id"] in covered_ids]
        shown_ids = {effect["effect_id"] for effect in shown_effects}
        open_ids = shown_ids.difference(*map(_list_effect_ids, earlier_calls))
        rejections = [
            earlier
            for earlier in earlier_calls
            if call.command == earlier.command == "reject" and covered_ids <= list_covered_ids(earlier)
        ]
        # The first rejection of a device also voids the entries that have yet to arrive.
        is_first_rejection = call.command == "reject" and not rejections
        if not call.is_success and (open_ids or is_first_rejection or not _is_refusal(call, "nothing was")):
            yield Violation(call, f"{call.command} exited {call.exit_code} without faults: {call.stderr}")
        # Another admin's rejection may still be in transit.
        is_known_as_rejected = any(
            earlier.node == call.node or model.get_propagation_time(earlier.end) < call.start for earlier in rejections
        )
        if call.is_success and is_known_as_rejected and not effects:
            yield Violation(call, "reject exited 0 without effects, although its target was already rejected")
        unseen_ids = _list_effect_ids(call) - shown_ids
        if call.is_success and call.command == "confirm" and (unseen_ids or not effects):
            yield Violation(call, f"confirm exited 0 with {effects}, after `unconfirmed` showed {shown_effects}")
        if any(effect["device_id"] not in covered_ids for effect in effects):
            yield Violation(call, f"{call.command} decided {effects}, expected only entries of {covered_ids}")


def check_rejections(model: Model) -> Iterator[Violation]:
    """After `reject` and `restore`, the files that the device withdrew or shared are listed. No other one returns."""
    for rejection in model.calls["reject"]:
        device, withdrawn_ids = rejection.context["device"], list_subject_ids(rejection, "retraction")
        for call in model.calls["retract"]:
            if call.operand in withdrawn_ids and call.is_success and not model.may_be_unconfirmed(call):
                yield Violation(rejection, f"reject undid the retraction of {call.operand}, which no removal missed")
        for file_id in list_subject_ids(rejection, "share"):
            share = model.shares[file_id]
            if not model.may_be_removed(
                share.call.device, share.call.start, model.get_propagation_time(share.saved_time)
            ):
                yield Violation(rejection, f"reject voided {file_id}, which every member had before the removal")
        expected_ids = withdrawn_ids | list_subject_ids(rejection, "share")
        expected_ids |= {call.operand for call in _list_late_retractions(model, device)}
        restorations = [item for item in model.convergences if item.event.details["trigger"] == "restoration"]
        for convergence in restorations:
            if rejection.end < convergence.event.start and (agreed_list := convergence.get_agreed_list()):
                expected_ids -= {
                    call.operand
                    for call in model.calls["retract"]
                    if call.is_success and rejection.end < call.start < agreed_list.end and call.device != device
                }
                for file_id in expected_ids - agreed_list.list_file_ids():
                    yield Violation(rejection, f"{file_id} is not listed after the rejection of {device} and `restore`")
                expected_ids &= agreed_list.list_file_ids()


def count_removal_events(model: Model) -> dict[str, Any]:
    def count_effects(command: str) -> Counter[str]:
        effects = [effect for call in model.calls[command] for effect in call.reply.get("effects", [])]
        return Counter(sorted(effect["kind"] for effect in effects))

    def classify_request(call: Call) -> str:
        mode = "forced" if "--force" in call.arguments else "cut_off" if call.context.get("is_cut_off") else "unforced"
        return f"{mode}_exit_{call.exit_code}"

    retractions = [call for call in model.calls["retract"] if call.is_success and model.may_be_unconfirmed(call)]
    rejections = model.calls["reject"]
    return {
        "cases": Counter(event.details["case"] for event in model.events["removal"]),
        "requests": Counter(classify_request(call) for call in model.calls["remove"] if call.phase == Phase.LOAD),
        "confirmed_effects": count_effects("confirm"),
        "rejected_effects": count_effects("reject"),
        "witnessed_retraction_count": sum(is_witnessed(model, call) for call in retractions),
        "rejected_late_retraction_count": sum(
            len(_list_late_retractions(model, call.context["device"])) for call in rejections
        ),
        "reinstated_device_count": sum(len(call.context.get("reinstated_devices", [])) for call in rejections),
        "rescued_copy_count": len(model.events["rescue"]),
    }


def _is_refusal(call: Call, reason: str) -> bool:
    return call.exit_code == ExitCode.OTHER and reason in call.stderr


def _list_effect_ids(call: Call) -> set[str]:
    return {effect["effect_id"] for effect in call.reply.get("effects", [])}


def _is_member(model: Model, device: str, call: Call) -> bool:
    device_ids = {item["device_id"] for member in call.reply["members"] for item in member["devices"]}
    return model.joins[device].reply["device_id"] in device_ids


def _find_acceptance(model: Model, device: str, removal: Removal) -> Call | None:
    """Returns the first reply with which a remaining device acknowledged or showed the removal."""
    queries = [
        call
        for call in model.calls["members"]
        if call.is_success and removal.requests[0].start < call.start and not _is_member(model, device, call)
    ]
    calls = sorted([call for call in removal.requests if call.is_success] + queries, key=lambda call: call.end)
    return next((call for call in calls if not (model.may_be_unconfirmed(call) or model.may_be_lost(call))), None)


def _list_late_retractions(model: Model, device: str) -> list[Call]:
    """Returns the retractions of agreed files that `device` signed after an admin had acknowledged its removal.

    Only a remaining holder can republish a share. If a second member was removed meanwhile, the file needs such a pin.
    """
    request = next((call for call in model.removals[device][-1].requests if call.is_success), None)
    if not request:
        return []
    end = model.get_propagation_time(request.end)
    concurrent_requests = [call for call in model.calls["remove"] if model.get_propagation_time(call.end) == end]
    members = {get_member_name(name) for call in concurrent_requests for name in call.context["devices"]}
    audits = (event for event in model.events["remaining_pins"] if event.start > request.end)
    pinned_ids: list[str] = next((audit.details["file_ids"] for audit in audits), [])
    return [
        call
        for call in model.calls["retract"]
        if call.device == device and call.is_success and request.end < call.start
        if (share := model.shares.get(call.operand)) and share.retraction_time == call.start
        if model.get_propagation_time(share.saved_time) < request.start
        if len(members) == 1 or call.operand in pinned_ids
    ]
