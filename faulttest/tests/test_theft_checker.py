"""Histories that break, and that only just keep, the promises about unconfirmed entries."""

from faulttest.history import Phase
from faulttest.tests.builder import DEVICES, FILE_ID, TAG, CheckerTestCase, build_list, get_content

LATE_ID = "f2"


class TheftTests(CheckerTestCase):
    def setUp(self) -> None:
        """Node 1 removes node 0, which then shares LATE_ID."""
        super().setUp()
        self.history.add_call(1, "remove ann --force", devices=[DEVICES[0]])
        self.history.current_nodes.remove(0)
        self.history.share_file(LATE_ID)
        self.history.add_event("theft", 0, late_ids=[LATE_ID], ambiguous_name=f"{FILE_ID}.mov", decision="reject")

    def add_delivery(self, selector: str, stage: str, *file_ids: str) -> None:
        contents = list(map(get_content, file_ids))
        self.history.add_event("delivery", 1, device=DEVICES[1], selector=selector, stage=stage, contents=contents)

    def test_late_share_is_delivered_exactly_after_confirm(self) -> None:
        for selector in (f"{LATE_ID}.mov", LATE_ID, TAG):
            for stage in ("unconfirmed", "reject", "confirm"):
                for file_ids in ([], [LATE_ID]):
                    self.setUp()
                    self.add_delivery(selector, stage, *file_ids)
                    is_expected = bool(file_ids) == (stage == "confirm")
                    self.assert_failed_checks(*([] if is_expected else ["unconfirmed_deliveries"]))

    def test_ambiguous_name_selects_a_file(self) -> None:
        self.add_delivery(f"{FILE_ID}.mov", "unconfirmed", FILE_ID)
        self.assert_failed_checks("unconfirmed_names")

    def test_refusal_lacks_the_reason(self) -> None:
        for stderr, expected in (("that entry is unconfirmed", []), ("no such file", ["unconfirmed_names"])):
            self.history.add_call(1, "fetch f2.mov", exit_code=6, phase=Phase.RESOLVE, stderr=stderr, has_selector=True)
            self.assert_failed_checks(*expected)

    def test_cached_copy_is_deleted(self) -> None:
        for copy_hash, expected in (("a", []), (None, ["unconfirmed_deletions"])):
            self.history.add_event("cache_audit", file_id=FILE_ID, hashes={"1": "a", "2": copy_hash})
            self.assert_failed_checks(*expected)

    def test_unconfirmed_share_is_not_marked(self) -> None:
        for is_marked, expected in ((True, []), (False, ["unconfirmed_marks"])):
            self.setUp()
            files = build_list(FILE_ID)["files"] + build_list(LATE_ID, is_unconfirmed=is_marked)["files"]
            self.history.add_convergence(("list", [{"files": files}] * len(DEVICES)))
            self.history.add_call(1, "unconfirmed", {"effects": [{"kind": "share", "subject_id": LATE_ID}]})
            self.assert_failed_checks(*expected)

    def test_share_of_a_current_device_is_marked(self) -> None:
        super().setUp()
        self.history.add_call(1, "list", build_list(FILE_ID, is_unconfirmed=True))
        self.assert_failed_checks("unconfirmed_marks")

    def test_admin_is_not_warned(self) -> None:
        for warnings, expected in ((["unconfirmed entries"], []), ([], ["unconfirmed_marks"])):
            self.history.add_call(1, "status", {"warnings": warnings}, has_unconfirmed_files=True)
            self.assert_failed_checks(*expected)
