"""P3: a saved share has two copies and three entries, keeps them, and regains them after a loss."""

from collections import Counter
from collections.abc import Iterable, Iterator

from faulttest.checker.model import Model, Violation
from faulttest.history import ExitCode, Phase, get_member_name

REQUIRED_OTHER_MEMBER_COUNT = 2
# The intact copies on other running machines that an unforced `remove`, and "safe to erase", have to be based on.
REQUIRED_COPY_COUNTS = {"remove": 1, "erasure": 2}


def check_saved_files_listed(model: Model) -> Iterator[Violation]:
    reported_ids: set[str] = set()
    for convergence in model.convergences:
        if agreed_list := convergence.get_agreed_list():
            for file_id in model.shares.keys() - agreed_list.list_file_ids() - reported_ids:
                event = convergence.event
                if model.shares[file_id].must_exist_during(event) and not model.may_be_voided(file_id, event):
                    reported_ids.add(file_id)
                    yield Violation(agreed_list, f"saved file {file_id} is listed by no member")


def check_copy_counts(model: Model) -> Iterator[Violation]:
    """The machine that a fault has damaged is assumed to have held a copy; the other copies must exist.

    Once an audit after the fault has found that machine without a pin of a file, it can take one like any other.
    """
    lost_pins: set[tuple[float, str]] = set()
    for audit in model.events["copy_audit"]:
        fault = model.find_unrepaired_fault(audit)
        # The audit of a drain leaves out a machine.
        shows_loss = fault and fault.end < audit.start and audit.details["trigger"] != "drain"
        for file_id, hashes in audit.details["copies"].items():
            expected_count = model.shares[file_id].copy_count - bool(fault)
            # An audit reads the damaged machine last, and stops once it has found enough copies.
            has_read_all = _count_equal_copies(hashes.values()) < model.shares[file_id].copy_count
            if fault and shows_loss and has_read_all and str(fault.node) not in hashes:
                lost_pins.add((fault.start, file_id))
            ignored_node = fault.node if fault and (fault.start, file_id) not in lost_pins else None
            count = _count_equal_copies(value for node, value in hashes.items() if int(node) != ignored_node)
            if count < expected_count and model.shares[file_id].must_be_stored_during(audit):
                yield Violation(
                    audit,
                    f"saved file {file_id} has {count} intact pins after {audit.details['trigger']}, "
                    f"expected {expected_count}; ciphertext hashes by node: {hashes}",
                )


def check_entry_counts(model: Model) -> Iterator[Violation]:
    for audit in model.events["entry_audit"]:
        fault = model.find_unrepaired_fault(audit)
        damaged_members = {get_member_name(fault.details["device"])} if fault else set()
        for file_id, members in audit.details["members"].items():
            share = model.shares[file_id]
            other_members = (set(members) | damaged_members) - {share.call.member}
            if len(other_members) < REQUIRED_OTHER_MEMBER_COUNT and share.must_exist_during(audit):
                yield Violation(audit, f"after a power loss the entry of saved file {file_id} is only at {members}")


def check_repairs(model: Model) -> Iterator[Violation]:
    for repair in model.events["repair"]:
        suffix = f"after {repair.end - repair.start:.0f} s without faults"
        for file_id, hashes in repair.details["copies"].items():
            if (count := _count_equal_copies(hashes.values())) < model.shares[file_id].copy_count:
                yield Violation(repair, f"saved file {file_id} has {count} intact pins {suffix}: {hashes}")
        for file_id in repair.details["at_risk"]:
            yield Violation(repair, f"saved file {file_id} is still at risk {suffix}")
        for node, file_ids in repair.details["false_holdings"].items():
            for file_id in file_ids:
                yield Violation(repair, f"node {node} announces {file_id} without an intact copy {suffix}")


def check_retirements(model: Model) -> Iterator[Violation]:
    """A device is removed without `--force`, or called safe to erase, only if other machines have its files."""
    for audit in model.events["retirement_audit"]:
        trigger = audit.details["trigger"]
        for file_id, nodes in audit.details["holders"].items():
            if len(nodes) < (expected_count := REQUIRED_COPY_COUNTS[trigger]):
                yield Violation(audit, f"{file_id} is intact on nodes {nodes} at {trigger}, expected {expected_count}")
    for retirement in model.events["retirement"]:
        if nodes := retirement.details["unsafe_nodes"]:
            yield Violation(retirement, f"the removed nodes {nodes} never became safe to erase")


def check_pending_shares(model: Model) -> Iterator[Violation]:
    for call in model.calls["share"] + model.calls["status"]:
        if call.reply.get("state") == "pending" and not call.reply.get("reason"):
            yield Violation(call, f"{call.reply['file_id']} is pending without a reason")
    for call in model.calls["share"]:
        if call.is_success and "--no-wait" not in call.arguments and call.reply.get("state") != "saved":
            yield Violation(call, f"share exited 0 in state {call.reply.get('state')}, expected saved")
    last_polls = {call.operand: call for call in model.calls["status"] if call.phase == Phase.RESOLVE}
    for file_id, call in last_polls.items():
        if call.reply.get("state") == "pending":
            yield Violation(call, f"{file_id} stays pending without faults: {call.reply.get('reason')}")
        elif call.exit_code == ExitCode.UNKNOWN_FILE and (share := model.shares.get(file_id)):
            may_be_gone = model.may_be_lost(share.call) or model.may_be_voided(file_id, call)
            if call.end < share.retraction_time and not may_be_gone:
                yield Violation(call, f"the sharer has forgotten its pending share {file_id}: {call.stderr}")
    for audit in model.events["unsaved_audit"]:
        for file_id in audit.details["file_ids"]:
            yield Violation(audit, f"the listed, unsaved file {file_id} lacks pins and is not in `at-risk`")


def _count_equal_copies(hashes: Iterable[str]) -> int:
    return max(Counter(hashes).values(), default=0)
