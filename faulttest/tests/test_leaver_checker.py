"""Each check of the `leavers` scenario fails on a history that breaks its promise."""

from faulttest.history import Phase
from faulttest.tests.builder import DEVICES, FILE_ID, CheckerTestCase


class LeaverTests(CheckerTestCase):
    def adopt_file(self, file_id: str) -> None:
        source = next(call for call in self.history.calls if call.command == "share").context["source"]
        self.history.add_event("adoption", 1, device=DEVICES[1], source=source, file_id=file_id, original_id=FILE_ID)

    def discard_file(self, adoption_id: str | None, phase: Phase = Phase.LOAD) -> None:
        reply = {"files": [{"file_id": FILE_ID, "adoption_id": adoption_id}]}
        self.history.add_call(2, "discard --from ann", reply, phase=phase, retracted_ids=[FILE_ID])

    def test_file_has_one_adoption(self) -> None:
        self.adopt_file("a1")
        self.assert_failed_checks()
        self.adopt_file("a2")
        self.assert_failed_checks("adoptions")

    def test_successful_adopt_leaves_no_file_without_a_saved_adoption(self) -> None:
        self.discard_file(None, Phase.VERIFY)
        self.assert_failed_checks("adoptions")

    def test_adoption_that_a_discard_calls_saved_needs_its_copies(self) -> None:
        self.adopt_file("a1")
        self.discard_file("a1")
        self.history.add_event("copy_audit", trigger="discard", copies={"a1": {"1": "a"}})
        self.assert_failed_checks("copy_counts")

    def test_discarded_file_stays_hidden(self) -> None:
        self.discard_file(None)
        self.history.agree_on_list()
        self.assert_failed_checks()
        self.history.agree_on_list(FILE_ID)
        self.assert_failed_checks("discards")

    def test_closed_project_takes_no_share(self) -> None:
        self.history.add_event("wrap", requests=[], file_count=0, share_exit_code=5)
        self.assert_failed_checks()
        self.history.add_event("wrap", requests=[], file_count=0, share_exit_code=0)
        self.assert_failed_checks("wraps")

    def test_run_without_adoptions_is_no_evidence(self) -> None:
        self.history.events[0].details["scenario"] = "leavers"
        self.assert_failed_checks("leaver_coverage")
