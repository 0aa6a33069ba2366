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
            details |= {"awaits_sync": False, "lacks_sync": False}
            self.history.add_event(
                "interrupted_seal",
                0,
                self.history.time,
                expected_states=[expected_state],
                **details,
            )
            self.assert_failed_checks(*([] if is_valid else ["resumed_shares"]))

    def test_source_is_synced_during_sealing(self) -> None:
        for is_sealing, lacks_sync, failed_checks in [
            (True, False, []),
            (True, True, ["resumed_shares"]),
            (False, False, ["seal_coverage"]),
        ]:
            self.history = HistoryBuilder()
            details = {"case": "power_loss", "is_sealing": is_sealing, "state": "saved", "exit_codes": [0]}
            details |= {"awaits_sync": True, "lacks_sync": lacks_sync}
            self.history.add_event("interrupted_seal", 0, self.history.time, expected_states=["saved"], **details)
            self.assert_failed_checks(*failed_checks)

    def test_run_without_resumed_shares_is_no_evidence(self) -> None:
        self.history.events[0].details["scenario"] = "seals"
        self.assert_failed_checks("seal_coverage")
