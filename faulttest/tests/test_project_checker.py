"""Histories that break, and that only just keep, the promises about projects."""

from faulttest.tests.builder import FILE_ID, TAG, CheckerTestCase, build_list

PRIVATE_ID = "f2"
NOT_PERMITTED = (5,)


class ProjectTests(CheckerTestCase):
    def setUp(self) -> None:
        """Nodes 0 and 1 are in the project."""
        super().setUp()
        self.history.add_call(0, "project add alpha ann bob")
        self.history.agree_on_list(FILE_ID)

    def share_private_file(self) -> None:
        self.history.share_file(PRIVATE_ID)
        self.history.calls[-1].context["source"]["project"] = "alpha"

    def list_private_file(self, node: int, **fields: object) -> None:
        reply = build_list(FILE_ID)
        reply["files"] += build_list(PRIVATE_ID, name=f"project-file-{PRIVATE_ID}", project="alpha", **fields)["files"]
        self.history.add_call(node, "list", reply)

    def test_member_fetches_and_outsider_is_refused(self) -> None:
        self.share_private_file()
        self.history.fetch_file(1, PRIVATE_ID)
        self.history.fetch_file(2, PRIVATE_ID, NOT_PERMITTED)
        self.list_private_file(1, private_name="f2.mov", private_tags=[TAG])
        self.list_private_file(2)
        self.assert_failed_checks()
        self.history.fetch_file(1, PRIVATE_ID, NOT_PERMITTED)
        self.assert_failed_checks("refusals")

    def test_added_member_gets_an_earlier_key_only_with_a_reshare(self) -> None:
        for has_reshare in (False, True):
            self.setUp()
            self.share_private_file()
            self.history.add_call(0, "project add alpha cy")
            if has_reshare:
                self.history.add_call(0, f"reshare {PRIVATE_ID}")
            self.history.fetch_file(2, PRIVATE_ID)
            self.assert_failed_checks(*([] if has_reshare else ["project_keys"]))

    def test_removal_counts_once_the_sharer_knows_it(self) -> None:
        for admin, is_propagated, is_known in [(0, False, True), (2, False, False), (2, True, True)]:
            self.setUp()
            self.history.add_call(admin, "project remove alpha bob")
            if is_propagated:
                self.history.agree_on_list(FILE_ID)
            self.share_private_file()
            self.history.fetch_file(1, PRIVATE_ID)
            self.assert_failed_checks(*(["project_keys"] if is_known else []))

    def test_name_is_neither_listed_nor_stored_by_an_outsider(self) -> None:
        for add_leak in (
            lambda: self.list_private_file(2, private_name="f2.mov", private_tags=[TAG]),
            lambda: self.list_private_file(1, private_name="other.mov", private_tags=[TAG]),
            lambda: self.history.add_event("name_audit", 2, device="cy", names=["f2.mov"]),
        ):
            self.setUp()
            self.share_private_file()
            add_leak()
            self.assert_failed_checks("project_names")

    def test_former_member_cannot_share(self) -> None:
        self.history.add_call(0, "project remove alpha ann")
        self.share_private_file()
        self.assert_failed_checks("project_sharers")

    def test_run_without_project_files_is_no_evidence(self) -> None:
        self.history.events[0].details["scenario"] = "projects"
        self.assert_failed_checks("project_coverage")
