"""The checks of versions, playback and partial fetches fail on a history that breaks their promise."""

from typing import Any

from faulttest.history import ABSENT, Phase
from faulttest.tests.builder import FILE_ID, SIZE_BYTES, CheckerTestCase, get_content

NEXT_ID = "f2"


class VersionTests(CheckerTestCase):
    def setUp(self) -> None:
        super().setUp()
        self.history.share_file(NEXT_ID)
        self.history.agree_on_list(FILE_ID, NEXT_ID)

    def retract_next_version(self) -> None:
        self.history.add_call(0, f"retract {NEXT_ID}")
        self.history.agree_on_list(FILE_ID)

    def add_fetch(self, option: str, file_id: str, content: str, exit_code: int = 0, **context: Any) -> None:
        reply = {"file_id": file_id, "size_bytes": SIZE_BYTES, "digest": "digest"}
        self.history.add_call(1, f"fetch {FILE_ID} {option} --output /cut", reply, exit_code, **context)
        self.history.add_event("output", 1, path="/cut", is_retained=True, existing=ABSENT, first=ABSENT, final=content)

    def add_read(self, status: int | None, phase: Phase = Phase.LOAD, **overrides: Any) -> None:
        details = {"actual": "range", "expected": "range", "requested_bytes": 2, "received_bytes": 2} | overrides
        self.history.add_event("range_read", 1, None, file_id=NEXT_ID, status=status, phase=phase, **details)

    def test_versions_are_reordered_missing_or_retracted(self) -> None:
        for file_ids, is_retracted, expected in (
            ([FILE_ID, NEXT_ID], False, []),
            ([NEXT_ID, FILE_ID], False, ["version_lists"]),
            ([FILE_ID], False, ["version_lists"]),
            ([FILE_ID], True, []),
            ([FILE_ID, NEXT_ID], True, ["version_lists"]),
        ):
            self.setUp()
            if is_retracted:
                self.retract_next_version()
            versions = [
                {"name": f"{file_id}.mov", "is_latest": file_id == file_ids[-1], "is_sealing": False}
                for file_id in file_ids
            ]
            self.history.add_call(1, f"versions {FILE_ID}", {"versions": versions})
            self.assert_failed_checks(*expected)

    def test_latest_selects_an_old_version_or_writes_its_base(self) -> None:
        for file_id, content_id, expected in (
            (NEXT_ID, NEXT_ID, []),
            (FILE_ID, FILE_ID, ["latest_versions"]),
            (NEXT_ID, FILE_ID, ["fetched_bytes", "partial_outputs"]),
        ):
            self.setUp()
            self.add_fetch("--latest", file_id, get_content(content_id))
            self.assert_failed_checks(*expected)

    def test_latest_selects_a_retracted_version(self) -> None:
        self.retract_next_version()
        self.add_fetch("--latest", NEXT_ID, get_content(NEXT_ID))
        self.assert_failed_checks("latest_versions")

    def test_partial_fetch_writes_other_items_or_fails_with_an_output(self) -> None:
        for content, exit_code, expected in (
            ("items", 0, []),
            (get_content(FILE_ID), 0, ["fetched_bytes", "partial_outputs"]),
            ("items", 3, ["partial_outputs"]),
        ):
            self.setUp()
            self.add_fetch("--include frames", FILE_ID, content, exit_code, selection=["items", SIZE_BYTES])
            self.assert_failed_checks(*expected)

    def test_version_is_transferred_whole(self) -> None:
        details: dict[str, Any] = {"file_id": NEXT_ID, "nodes": [1, 2, 3], "received_bytes": [1, 1, SIZE_BYTES]}
        self.history.add_event("delta", 0, **details, other_stored_bytes=[0, 0, SIZE_BYTES])
        self.assert_failed_checks()
        self.history.add_event("delta", 0, **details, other_stored_bytes=[0, 0, 0])
        self.assert_failed_checks("deltas")

    def test_range_has_wrong_bytes(self) -> None:
        self.add_read(206, actual="other range", received_bytes=1)
        self.assert_failed_checks("played_bytes")

    def test_only_a_fault_excuses_a_short_reply(self) -> None:
        self.add_read(None)
        self.add_read(206, received_bytes=1)
        self.assert_failed_checks()
        self.add_read(206, Phase.VERIFY, received_bytes=1)
        self.assert_failed_checks("playback_addresses")

    def test_address_of_a_live_file_ends(self) -> None:
        self.add_read(410)
        self.assert_failed_checks("playback_addresses")

    def test_address_outlasts_a_retraction(self) -> None:
        self.retract_next_version()
        self.add_read(410, Phase.VERIFY)
        self.assert_failed_checks()
        self.add_read(206)
        self.assert_failed_checks("playback_addresses")

    def test_plaintext_is_stored(self) -> None:
        self.history.add_event("plaintext_audit", 1, paths=["/data/cache"], output_count=1)
        self.assert_failed_checks("stored_plaintext")

    def test_run_without_deltas_is_no_evidence(self) -> None:
        self.history.events[0].details["scenario"] = "versions"
        self.assert_failed_checks("version_coverage")
