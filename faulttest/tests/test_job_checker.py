"""The checks of subscriptions, queued jobs and watches fail on a history that breaks their promise."""

from typing import Any

from faulttest.history import ABSENT, Phase
from faulttest.tests.builder import FILE_ID, TAG, CheckerTestCase, HistoryBuilder, build_list, get_content

NODE = 2
PATH = "/round/incoming/f2.mov"
ALTERNATIVE_PATH = "/round/incoming/f2_2027-01-08_143005Z.mov"
CONTENT = get_content("f2")


class JobTestCase(CheckerTestCase):
    def finish_round(
        self, contents: dict[str, str], *jobs: dict[str, Any], existing: dict[str, str] | None = None
    ) -> None:
        """`jobs` are the successive states of the job for PATH."""
        for listed_jobs in [[{"file_id": "f2", "path": PATH} | job] for job in jobs] or [[]]:
            self.history.add_call(NODE, "jobs", {"jobs": listed_jobs}, phase=Phase.RESOLVE)
        self.history.add_event("job_directory", NODE, root="/round", contents=contents, existing=existing or {})


class SubscriptionTests(JobTestCase):
    def start_round(self, options: str = f"--tag {TAG}") -> None:
        self.history = HistoryBuilder()
        self.history.add_call(NODE, f"subscribe /round/incoming {options}")
        self.history.share_file("f2")

    def test_output_is_missing_wrong_repeated_or_older_than_the_rule(self) -> None:
        cases: list[tuple[dict[str, str], list[str]]] = [
            ({PATH: CONTENT}, []),
            ({}, ["subscriptions"]),
            ({PATH: "prefix"}, ["job_outputs"]),
            ({PATH: CONTENT, ALTERNATIVE_PATH: CONTENT}, ["job_outputs"]),
            ({PATH: CONTENT, f"/round/incoming/{FILE_ID}.mov": get_content(FILE_ID)}, ["job_outputs"]),
            ({PATH: CONTENT, "/round/incoming/.reelswarm-staging-1": "prefix"}, ["job_outputs"]),
        ]
        for contents, expected in cases:
            self.start_round()
            self.finish_round(contents)
            self.assert_failed_checks(*expected)

    def test_marker_is_missing_or_unexpected(self) -> None:
        cases: list[tuple[list[str], list[str]]] = [
            ([PATH], []),
            ([], ["job_outputs"]),
            ([PATH, "/round/incoming/other"], ["job_outputs"]),
        ]
        for marked, expected in cases:
            self.start_round()
            self.finish_round({PATH: CONTENT})
            self.history.add_event(
                "job_directory",
                NODE,
                root="/round",
                contents={PATH: CONTENT},
                existing={},
                directories=[PATH],
                marked=marked,
            )
            self.assert_failed_checks(*expected)

    def test_output_lacks_the_time_of_its_share(self) -> None:
        for offset_s, expected in ((-2, ["output_times"]), (-1, []), (1, ["output_times"])):
            self.start_round()
            mtimes = {PATH: self.history.time + offset_s}
            self.history.add_event("job_output", NODE, path=PATH, content=CONTENT, mtimes=mtimes)
            self.finish_round({})
            self.assert_failed_checks(*expected)

    def test_filter_is_ignored(self) -> None:
        for options in ("--tag other", "--pattern *3.mov", "--sharer bob", "--pattern *2.mov", "--sharer ann"):
            self.start_round(options)
            self.finish_round({PATH: CONTENT})
            self.assert_failed_checks(*([] if options.endswith(("2.mov", "ann")) else ["job_outputs"]))

    def test_existing_file_is_replaced(self) -> None:
        self.start_round()
        self.finish_round({PATH: "user", ALTERNATIVE_PATH: CONTENT}, existing={PATH: "user"})
        self.assert_failed_checks()
        self.start_round()
        self.finish_round({PATH: CONTENT}, existing={PATH: "user"})
        self.assert_failed_checks("job_outputs", "subscriptions")

    def test_completed_output_is_absent_or_returns_after_its_deletion(self) -> None:
        cases: list[tuple[str, dict[str, str], list[str]]] = [
            (CONTENT, {}, []),
            (ABSENT, {}, ["job_outputs"]),
            (CONTENT, {PATH: CONTENT}, ["job_outputs"]),
        ]
        for deleted_content, contents, expected in cases:
            self.start_round()
            self.history.add_event("job_output", NODE, path=PATH, content=deleted_content)
            self.finish_round(contents)
            self.assert_failed_checks(*expected)

    def test_job_is_not_retried(self) -> None:
        for state, expected in (("queued", []), ("failed", ["subscriptions"])):
            self.start_round()
            self.finish_round({PATH: CONTENT}, {"state": state, "reason": "no space left"}, {"state": "completed"})
            self.assert_failed_checks(*expected)

    def test_job_fails_again_without_faults(self) -> None:
        for reason in ("exceeds the quota", "no space left"):
            self.start_round()
            self.finish_round({}, {"state": "queued", "reason": reason})
            self.assert_failed_checks("subscriptions")

    def test_rule_may_be_lost_with_its_disk(self) -> None:
        self.start_round()
        self.history.destroy_disk(NODE)
        self.finish_round({})
        self.assert_failed_checks()


class QueueTests(JobTestCase):
    def start_round(self) -> None:
        self.history = HistoryBuilder()
        self.history.share_file("f2")
        self.history.add_call(NODE, f"fetch f2 --output {PATH} --no-wait")

    def test_job_is_lost(self) -> None:
        self.start_round()
        self.finish_round({PATH: CONTENT})
        self.assert_failed_checks()
        self.start_round()
        self.finish_round({})
        self.assert_failed_checks("queued_jobs")

    def test_job_fails_for_another_reason_than_space(self) -> None:
        for reason, expected in (("no space left", []), ("connection reset", ["queued_jobs"])):
            self.start_round()
            self.finish_round({PATH: CONTENT}, {"state": "failed", "reason": reason}, {"state": "completed"})
            self.assert_failed_checks(*expected)

    def test_cancelled_job_writes_its_output(self) -> None:
        for contents, expected in (({}, []), ({PATH: CONTENT}, ["queued_jobs"])):
            self.start_round()
            self.history.add_call(NODE, "jobs cancel 1", {"state": "cancelled"}, path=PATH)
            self.finish_round(contents)
            self.assert_failed_checks(*expected)

    def test_pause_is_forgotten(self) -> None:
        for state, expected in (("paused", []), ("running", ["queued_jobs"])):
            self.start_round()
            self.history.add_call(NODE, "jobs pause 1", {"state": "paused"}, path=PATH)
            self.finish_round({PATH: CONTENT}, {"state": state}, {"state": "completed"})
            self.assert_failed_checks(*expected)


class WatchTests(CheckerTestCase):
    def test_export_is_shared_never_early_or_twice(self) -> None:
        cases = [
            (build_list("f2", name="export"), []),
            (build_list(), ["watches"]),
            (build_list("f2", name="export", size_bytes=2), ["listed_files"]),
            (build_list("f2", "f3", name="export"), ["listed_files"]),
        ]
        for reply, expected in cases:
            self.history = HistoryBuilder()
            source = next(call.context["source"] for call in self.history.calls if call.command == "share")
            self.history.add_event("export", 0, device="ann", source=source | {"name": "export"})
            self.history.add_call(0, "list --sharer ann", reply)
            self.history.add_repair()
            self.assert_failed_checks(*expected)
