"""The check of interrupted seals fails on a history that breaks its promise."""

from faulttest.tests.builder import CheckerTestCase, HistoryBuilder


class SealTests(CheckerTestCase):
    def test_state_and_fetches_have_to_match_the_case(self) -> None:
        for expected_state, state, exit_codes, is_valid in [
            ("saved", "saved", [0, 0], True),
            ("failed", "failed", [6, 6], True),
            ("saved", "failed", [6, 6], False),
            ("saved", "pending", [0, 0], False),
            ("saved", "saved", [0, 6], False),
            ("failed", "saved", [0, 0], False),
            ("failed", "failed", [6, 3], False),
        ]:
            self.history = HistoryBuilder()
            details = {"case": "crash", "is_sealing": True, "state": state, "exit_codes": exit_codes}
            self.history.add_event(
                "interrupted_seal", 0, self.history.time, expected_states=[expected_state], **details
            )
            self.assert_failed_checks(*([] if is_valid else ["resumed_shares"]))

    def test_run_without_resumed_shares_is_no_evidence(self) -> None:
        self.history.events[0].details["scenario"] = "seals"
        self.assert_failed_checks("seal_coverage")
