"""A leaver's file is adopted at most once, a discard hides it for good, and a wrap leaves no file in its project.

The other checks treat an adoption like any share, and a discard like a retraction.
"""

from collections import Counter
from collections.abc import Iterator

from faulttest.checker.model import Model, Violation
from faulttest.history import ExitCode, Phase


def check_adoptions(model: Model) -> Iterator[Violation]:
    counts = Counter(event.details["original_id"] for event in model.events["adoption"])
    for event in model.events["adoption"]:
        if counts[original_id := event.details["original_id"]] > 1:
            yield Violation(event, f"{original_id} has {counts[original_id]} listed adoptions, expected 1")
    # Without faults, such a discard follows an `adopt` of the same files that has exited 0.
    for call in model.calls["discard"]:
        for file in call.reply.get("files", []) if call.phase == Phase.VERIFY else []:
            if not file["adoption_id"]:
                yield Violation(call, f"{file['file_id']} has no saved adoption after a successful adopt")


def check_discards(model: Model) -> Iterator[Violation]:
    discards = [call for call in model.calls["discard"] if call.is_success and "--dry-run" not in call.arguments]
    for convergence in model.convergences:
        if agreed_list := convergence.get_agreed_list():
            for call in discards:
                if call.end < convergence.event.start and (
                    file_ids := call.list_file_ids() & agreed_list.list_file_ids()
                ):
                    yield Violation(call, f"{min(file_ids)} was discarded but is listed at {agreed_list.end:.1f} s")


def check_wraps(model: Model) -> Iterator[Violation]:
    for wrap in model.events["wrap"]:
        actual = [wrap.details[name] for name in ("requests", "file_count", "share_exit_code")]
        if actual != [[], 0, ExitCode.NOT_PERMITTED]:
            yield Violation(wrap, f"after its wrap, a project has (requests, files, exit code of a share) {actual}")


def check_leaver_coverage(model: Model) -> Iterator[Violation]:
    if (start := model.events["start"][0]).details["scenario"] == "leavers":
        for name, count in count_leaver_events(model).items():
            if not count and name != "refused_discard_count":
                yield Violation(start, f"{name} is 0")


def count_leaver_events(model: Model) -> dict[str, int]:
    discards = [call for call in model.calls["discard"] if "retracted_ids" in call.context]
    return {
        "adoption_count": len(model.events["adoption"]),
        "interrupted_adopt_count": sum(call.exit_code == ExitCode.DAEMON_NOT_RUNNING for call in model.calls["adopt"]),
        "discarded_file_count": sum(call.reply.get("file_count", 0) for call in discards),
        "refused_discard_count": sum("not saved yet" in call.stderr for call in discards),
        "wrap_count": len(model.events["wrap"]),
    }
