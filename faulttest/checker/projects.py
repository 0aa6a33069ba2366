"""Only the members of a project get the keys and the names of its files."""

from collections.abc import Iterator

from faulttest.checker.model import Model, Violation
from faulttest.history import Call, Event, ExitCode, get_member_name


def check_project_keys(model: Model) -> Iterator[Violation]:
    entitlements = _Entitlements(model)
    for call in model.decryptions:
        if call.is_success and not entitlements.may_read(call.member, call.operand, call):
            yield Violation(call, f"{call.member} decrypted {call.operand} outside its project")


def check_project_names(model: Model) -> Iterator[Violation]:
    """A listed or stored private name is the right one, on a device that may have the key."""
    entitlements, checked_pairs = _Entitlements(model), set()
    for call in model.calls["list"]:
        for file in call.reply.get("files", []):
            if "private_name" not in file or (call.member, file["file_id"]) in checked_pairs:
                continue
            checked_pairs.add((call.member, file["file_id"]))
            share, actual = model.shares.get(file["file_id"]), (file["private_name"], file["private_tags"])
            if not share or actual != (share.name, [share.tag]):
                yield Violation(call, f"{file['file_id']} is listed with the private name and tags {actual}")
            elif not entitlements.may_read(call.member, file["file_id"], call):
                yield Violation(call, f"{call.member} lists {share.name} outside its project")
    file_ids = {share.name: file_id for file_id, share in model.shares.items()}
    for audit in model.events["name_audit"]:
        member = get_member_name(audit.details["device"])
        for name in audit.details["names"]:
            if name in file_ids and not entitlements.may_read(member, file_ids[name], audit):
                yield Violation(audit, f"{member} stores the name {name} outside its project")


def check_project_sharers(model: Model) -> Iterator[Violation]:
    """A share in a project is accepted from exactly its members."""
    for call in model.calls["share"]:
        if (project := call.context["source"].get("project")) and not model.may_be_lost(call):
            if "file_id" in call.reply and not model.may_be_on_roster(project, call.member, call, call.end):
                yield Violation(call, f"{call.member} shared in {project} without being in it")
            is_refused = call.exit_code == ExitCode.NOT_PERMITTED and not model.may_be_removed(
                call.device, call.start, call.end
            )
            is_closed = any(
                it.arguments[1:] == ["close", project] and it.start < call.end for it in model.calls["project"]
            )
            if is_refused and not is_closed and model.must_be_on_roster(project, call.member, call.start, call.end):
                yield Violation(call, f"{call.member} was refused in its project {project}: {call.stderr}")


def check_project_coverage(model: Model) -> Iterator[Violation]:
    if (start := model.events["start"][0]).details["scenario"] == "projects":
        for name, count in count_project_events(model).items():
            if not count:
                yield Violation(start, f"{name} is 0")


def count_project_events(model: Model) -> dict[str, int]:
    entitlements, file_ids = _Entitlements(model), {file_id for file_id, share in model.shares.items() if share.project}
    fetches = [call for call in model.calls["fetch"] if call.operand in file_ids]
    return {
        "share_count": len(file_ids),
        "roster_change_count": sum(call.is_success for call in model.calls["project"]),
        "accepted_request_count": sum(call.is_success and call.operand == "accept" for call in model.calls["requests"]),
        "fetch_count": sum(call.is_success for call in fetches),
        "outsider_fetch_count": sum(not entitlements.may_read(call.member, call.operand, call) for call in fetches),
        "stored_name_count": sum(len(audit.details["names"]) for audit in model.events["name_audit"]),
    }


class _Entitlements:
    def __init__(self, model: Model) -> None:
        self._model, self._reshares = model, model.index_reshares()

    def may_read(self, member: str, file_id: str, use: Call | Event) -> bool:
        """Returns whether `member` may have been on the sharer's roster at a wrap of the key before `use` ended."""
        share = self._model.shares.get(file_id)
        if not share or not share.project or share.call.member == member:
            return True
        # The daemon may execute a request after its client was killed.
        wraps = [(call, use.end if call.exit_code is None else call.end) for call in self._reshares[file_id]]
        return any(
            call.start < use.end and self._model.may_be_on_roster(share.project, member, call, min(end, use.end))
            for call, end in [(share.call, share.saved_time), *wraps]
        )
