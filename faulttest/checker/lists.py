"""P1: members converge on identical lists, and no list is stale or invented."""

import math
from collections import defaultdict
from collections.abc import Iterator

from faulttest.checker.model import Model, Violation
from faulttest.history import Call, Phase, get_public_name

MAX_CONVERGENCE_S = 30


def check_convergence(model: Model) -> Iterator[Violation]:
    for convergence in model.convergences:
        if (duration_s := convergence.compute_duration_s()) > MAX_CONVERGENCE_S:
            details = convergence.event.details
            divergent = [query for query in details["queries"] if tuple(query) not in convergence.identical_sweeps]
            yield Violation(
                convergence.event,
                f"identical replies took {duration_s:.1f} s after {details['trigger']}, "
                f"expected at most {MAX_CONVERGENCE_S} s; never identical: {divergent[:3]}",
            )


def check_index_digests(model: Model) -> Iterator[Violation]:
    """A query between two `status` replies with one digest must have the same reply wherever that digest occurs."""
    digests: dict[int, str | None] = {}
    queries: dict[int, list[Call]] = defaultdict(list)
    first_calls: dict[tuple[str, ...], Call] = {}
    for call in model.all_calls:
        if call.phase != Phase.SWEEP:
            continue
        if call.command in ("list", "seeders") and call.is_success:
            queries[call.node].append(call)
        elif call.command == "status":
            digest = call.reply.get("index_digest")
            for query in queries.pop(call.node, []):
                if digest and digest == digests.get(call.node):
                    first = first_calls.setdefault((digest, *query.arguments), query)
                    if first.compute_public_hash() != query.compute_public_hash():
                        yield Violation(query, f"{query.arguments} differs from node {first.node} at digest {digest}")
            digests[call.node] = digest


def check_listed_files(model: Model) -> Iterator[Violation]:
    reported_ids = set()
    for call in model.distinct_lists:
        for file in call.reply["files"]:
            share = model.shares.get(file["file_id"])
            name = share and get_public_name(file["file_id"], share.name, share.project)
            expected = share and (name, share.size_bytes, share.call.member, False, share.project)
            actual = (file["name"], file["size_bytes"], file["sharer"], file["is_conflicted"], file.get("project", ""))
            if actual != expected and file["file_id"] not in reported_ids:
                reported_ids.add(file["file_id"])
                yield Violation(call, f"{file['file_id']} is listed as {actual}, expected {expected}")


def check_stale_lists(model: Model) -> Iterator[Violation]:
    """What all members once agreed on holds in every later list, unless the caller passes `--offline`."""
    listing_times: dict[str, float] = {}
    deletion_times: dict[str, float] = {}
    for convergence in model.convergences:
        if agreed_list := convergence.get_agreed_list():
            file_ids = agreed_list.list_file_ids() & model.shares.keys()
            for file_id in file_ids:
                listing_times.setdefault(file_id, convergence.event.end)
            for file_id in listing_times.keys() - file_ids:
                if model.shares[file_id].retraction_time < agreed_list.end:
                    deletion_times.setdefault(file_id, convergence.event.end)
    for call in model.calls["list"]:
        if call.arguments != ["list"] or not call.is_success:
            continue
        file_ids = call.list_file_ids()
        missing_ids = [
            file_id
            for file_id in listing_times.keys() - file_ids
            if listing_times[file_id] < call.start
            and call.end < model.shares[file_id].retraction_time
            and not model.may_be_voided(file_id, call)
        ]
        if missing_ids:
            yield Violation(call, f"list omits {len(missing_ids)} live files, such as {min(missing_ids)}")
        revived_ids = [
            file_id
            for file_id in file_ids
            if deletion_times.get(file_id, math.inf) < call.start and call.end < model.get_rejection_time(file_id)
        ]
        if revived_ids:
            yield Violation(call, f"list has {len(revived_ids)} retracted files, such as {min(revived_ids)}")


def check_retractions(model: Model) -> Iterator[Violation]:
    """An acknowledged retraction survives crashes, reaches every member and ends all fetching.

    That of a device which is being removed does so if a remaining device has applied it, until an admin rejects it.
    """
    retractions = [
        call
        for call in model.calls["retract"]
        if call.is_success
        and (is_witnessed(model, call) if model.may_be_unconfirmed(call) else not model.may_be_lost(call))
    ]
    rejection_times = {call.operand: model.get_rejection_time(call.operand) for call in retractions}
    for convergence in model.convergences:
        if agreed_list := convergence.get_agreed_list():
            file_ids = agreed_list.list_file_ids()
            for call in retractions:
                if call.end < convergence.event.start < rejection_times[call.operand] and call.operand in file_ids:
                    yield Violation(call, f"{call.operand} was retracted but is listed at {agreed_list.end:.1f} s")
    propagation_times = {call.operand: model.get_propagation_time(call.end) for call in reversed(retractions)}
    for call in model.calls["fetch"] + model.calls["seed"]:
        is_late = propagation_times.get(call.operand, math.inf) < call.start < rejection_times[call.operand]
        if call.is_success and is_late and not model.may_be_removed(call.device, call.start, call.start):
            yield Violation(call, f"{call.operand} was fetched after every member knew of its retraction")


def is_witnessed(model: Model, retraction: Call) -> bool:
    """Returns whether a remaining device, which had listed the file, omitted it before the end of the next heal."""
    share, end = model.shares.get(retraction.operand), model.get_propagation_time(retraction.end)
    if not share or model.get_propagation_time(share.saved_time) > retraction.start:
        return False
    return any(
        retraction.operand not in call.list_file_ids()
        and not (model.may_be_unconfirmed(call) or model.may_be_lost(call))
        for call in model.calls["list"]
        if retraction.end < call.start < end and call.arguments == ["list"] and call.is_success
    )
