"""Subscriptions, queued jobs and watches do their work exactly once, whatever happens to the daemon meanwhile."""

from collections.abc import Iterator
from typing import Any

from faulttest.checker.fetches import may_leave_staging
from faulttest.checker.model import BackgroundFetch, Model, Violation
from faulttest.history import ABSENT, Call, Event

# The time of a share is rounded down to a second.
MTIME_RESOLUTION_S = 1


def check_job_outputs(model: Model) -> Iterator[Violation]:
    """Each output is the complete content of a requested file, is there once, and has replaced nothing."""
    fetches_by_path = {path: fetch for fetch in model.background_fetches for path in fetch.paths}
    for inspection in model.events["job_directory"]:
        contents, existing = inspection.details["contents"], inspection.details["existing"]
        for path in contents.keys() | existing.keys():
            fetch = fetches_by_path.get(path)
            expected = existing.get(path) or (fetch.expected_content if fetch else ABSENT)
            if contents.get(path, ABSENT) != expected and not may_leave_staging(model, inspection, path):
                yield Violation(inspection, f"{path} is {contents.get(path, ABSENT)}, expected {expected}")
        yield from _check_markers(inspection, fetches_by_path)
    for output in model.events["job_output"]:
        path, content = output.details["path"], output.details["content"]
        if path not in fetches_by_path or content != fetches_by_path[path].expected_content:
            yield Violation(output, f"the job for {path} is completed, but the output is {content}")
    for fetch in model.background_fetches:
        if len(fetch.output_paths) > 1:
            yield Violation(fetch.request, f"{fetch.file_id} was written more than once: {fetch.output_paths}")


def check_output_times(model: Model) -> Iterator[Violation]:
    """The mtime of a subscription's output is the time of its share."""
    fetches_by_path = {path: fetch for fetch in model.background_fetches for path in fetch.output_paths}
    for event in model.events["job_directory"] + model.events["job_output"]:
        for path, mtime in event.details.get("mtimes", {}).items():
            if (fetch := fetches_by_path.get(path)) and fetch.request.command == "subscribe":
                call, time = fetch.share.call, mtime - model.events["start"][0].details["unix_time"]
                # Without a reply, the daemon may have started the share at any later time.
                if not call.start - MTIME_RESOLUTION_S <= time <= (call.end if "file_id" in call.reply else event.end):
                    yield Violation(event, f"{path} has mtime {time:.1f} s, but was shared at {call.start:.1f} s")


def check_subscriptions(model: Model) -> Iterator[Violation]:
    """Every matching saved share arrives. Its job is retried after a lack of space."""
    for fetch in model.background_fetches:
        if fetch.request.command == "subscribe":
            yield from _check_completion(model, fetch)


def check_queued_jobs(model: Model) -> Iterator[Violation]:
    """An acknowledged job, pause or cancellation survives restarts and power loss."""
    stops = {call.context["path"]: call for call in reversed(model.calls["jobs"]) if "path" in call.context}
    for fetch in model.background_fetches:
        if fetch.request.command != "queue" or not fetch.request.is_success or model.may_be_lost(fetch.request):
            continue
        stop = stops.get(fetch.paths[0])
        if not (stop and fetch.listings and stop.start < fetch.listings[0].start):
            stop = None
        if stop and stop.reply.get("state") == "cancelled" and fetch.output_paths:
            yield Violation(stop, f"a cancelled job wrote {fetch.paths[0]}")
        is_paused = stop and stop.reply.get("state") == "paused"
        if is_paused and (job := _find_job(fetch, fetch.listings[0])).get("state") != "paused":
            yield Violation(fetch.request, f"the paused job for {fetch.paths[0]} has become {job}")
        if not stop or stop.operand != "cancel":
            yield from _check_completion(model, fetch)


def check_watches(model: Model) -> Iterator[Violation]:
    """`check_listed_files` finds an export that is shared twice or before it is complete."""
    shared_names = {share.name for share in model.shares.values()}
    for export in model.events["export"]:
        is_round_finished = any(repair.start > export.end for repair in model.events["repair"])
        if is_round_finished and (name := export.details["source"]["name"]) not in shared_names:
            yield Violation(export, f"the finished export {name} was never shared")


def _check_markers(inspection: Event, fetches_by_path: dict[str, BackgroundFetch]) -> Iterator[Violation]:
    """Each directory that a subscription has delivered has a marker. That can precede and outlast its directory."""
    marked, directories = (set(inspection.details.get(key, [])) for key in ("marked", "directories"))
    for path in sorted(marked | directories):
        is_subscribed = path in fetches_by_path and fetches_by_path[path].request.command == "subscribe"
        if (path in marked) != is_subscribed:
            yield Violation(inspection, f"{path} has {'no' if is_subscribed else 'an unexpected'} marker")


def _check_completion(model: Model, fetch: BackgroundFetch) -> Iterator[Violation]:
    """The driver resumes each failed job after the first listing, when no fault is active."""
    request, share = fetch.request, fetch.share
    if not fetch.listings or model.may_be_lost(request) or not model.must_have_key(request.device, share):
        return
    if not share.must_exist_during(fetch.listings[-1]):
        return
    first_job, last_job = _find_job(fetch, fetch.listings[0]), _find_job(fetch, fetch.listings[-1])
    may_fail = request.command == "queue" and "space" in (first_job.get("reason") or "")
    if first_job.get("state") == "failed" and not may_fail:
        yield Violation(request, f"the job for saved file {fetch.file_id} failed: {first_job['reason']}")
    elif not fetch.output_paths:
        yield Violation(request, f"saved file {fetch.file_id} never arrived at {fetch.paths[0]}; its job: {last_job}")


def _find_job(fetch: BackgroundFetch, listing: Call) -> dict[str, Any]:
    jobs = listing.reply.get("jobs", [])
    return next((job for job in jobs if job["file_id"] == fetch.file_id and job["path"] in fetch.paths), {})
