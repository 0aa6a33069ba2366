"""The checks of mounts fail on a history that breaks their promise."""

from typing import Any

from faulttest.history import Phase
from faulttest.tests.builder import FILE_ID, CheckerTestCase

MOUNTED_ID = "f2"


class MountTests(CheckerTestCase):
    def setUp(self) -> None:
        super().setUp()
        self.history.share_file(MOUNTED_ID)
        self.history.agree_on_list(FILE_ID, MOUNTED_ID)

    def add_read(self, error: str | None, phase: Phase, **overrides: Any) -> None:
        details = {"actual": "range", "expected": "range", "was_open": False} | overrides
        self.history.add_event("mount_read", 1, None, file_id=MOUNTED_ID, error=error, phase=phase, **details)

    def test_read_has_wrong_bytes(self) -> None:
        self.add_read("EIO", Phase.LOAD, actual="zeros")
        self.assert_failed_checks("mounted_bytes")

    def test_only_a_fault_excuses_an_error(self) -> None:
        self.add_read("EIO", Phase.LOAD)
        self.add_read(None, Phase.VERIFY)
        self.assert_failed_checks()
        self.add_read("EIO", Phase.VERIFY)
        self.assert_failed_checks("mounted_paths")

    def test_descriptor_outlasts_a_retraction(self) -> None:
        self.history.add_call(0, f"retract {MOUNTED_ID}")
        self.history.agree_on_list(FILE_ID)
        self.add_read("ENOENT", Phase.VERIFY)
        self.add_read("EIO", Phase.VERIFY, was_open=True)
        self.assert_failed_checks()
        self.add_read(None, Phase.VERIFY, was_open=True)
        self.assert_failed_checks("mounted_paths")

    def test_run_without_reads_is_no_evidence(self) -> None:
        self.history.events[0].details["scenario"] = "mounts"
        self.assert_failed_checks("mount_coverage")
