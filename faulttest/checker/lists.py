"""P1: members converge on identical lists, and no list is stale or invented."""

import math
from collections import defaultdict
from collections.abc import Iterator

from faulttest.checker.model import Model, Violation
from faulttest.history import Call, Phase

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
                    if first.reply_hash != query.reply_hash:
                        yield Violation(query, f"{query.arguments} differs from node {first.node} at digest {digest}")
            digests[call.node] = digest


def check_listed_files(model: Model) -> Iterator[Violation]:
    reported_ids = set()
    for call in model.distinct_lists:
        for file in call.reply["files"]:
            share = model.shares.get(file["file_id"])
            expected = share and (share.name, share.size_bytes, share.call.member, False)
            actual = (file["name"], file["size_bytes"], file["sharer"], file["is_conflicted"])
            if actual != expected and file["file_id"] not in reported_ids:
                reported_ids.add(file["file_id"])
                yield Violation(call, f"{file['file_id']} is listed as {actual}, expected {expected}")


def check_stale_lists(model: Model) -> Iterator[Violation]:
    """What all members once agreed on holds in every later list, unless the node says that it is isolated."""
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
        if call.arguments != ["list"] or not call.is_success or "isolated" in call.stderr:
            continue
        file_ids = call.list_file_ids()
        missing_ids = [
            file_id
            for file_id in listing_times.keys() - file_ids
            if listing_times[file_id] < call.start and call.end < model.shares[file_id].retraction_time
        ]
        if missing_ids:
            yield Violation(call, f"list omits {len(missing_ids)} live files, such as {min(missing_ids)}")
        if revived_ids := [file_id for file_id in file_ids if deletion_times.get(file_id, math.inf) < call.start]:
            yield Violation(call, f"list has {len(revived_ids)} retracted files, such as {min(revived_ids)}")


def check_retractions(model: Model) -> Iterator[Violation]:
    """An acknowledged retraction survives crashes, reaches every member and ends all fetching."""
    retractions = [call for call in model.calls["retract"] if call.is_success and not model.may_be_lost(call)]
    for convergence in model.convergences:
        if agreed_list := convergence.get_agreed_list():
            file_ids = agreed_list.list_file_ids()
            for call in retractions:
                if call.end < convergence.event.start and call.operand in file_ids:
                    yield Violation(call, f"{call.operand} was retracted but is listed at {agreed_list.end:.1f} s")
    propagation_times = {call.operand: model.get_propagation_time(call.end) for call in reversed(retractions)}
    for call in model.calls["fetch"] + model.calls["seed"]:
        is_late = propagation_times.get(call.operand, math.inf) < call.start < model.get_removal_time(call.device)
        if call.is_success and is_late and "isolated" not in call.stderr:
            yield Violation(call, f"{call.operand} was fetched after every member knew of its retraction")
