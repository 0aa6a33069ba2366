"""Histories in which `delivery` reports a device as verified, with and without an output."""

from faulttest.tests.builder import FILE_ID, CheckerTestCase


class DeliveryTests(CheckerTestCase):
    def add_delivery(self, node: int, state: str = "verified") -> None:
        self.history.add_call(0, f"delivery {FILE_ID}", {"devices": [{"device_id": f"id{node}", "state": state}]})

    def test_only_a_device_with_an_output_may_be_verified(self) -> None:
        self.add_delivery(1)
        self.add_delivery(2, "unknown")
        self.assert_failed_checks()
        self.history.add_call(2, f"seed {FILE_ID}")
        self.history.fetch_file(2, exit_codes=(3,))
        self.add_delivery(2)
        self.assert_failed_checks("verified_deliveries")

    def test_later_fetch_is_no_evidence(self) -> None:
        self.add_delivery(2)
        self.history.fetch_file(2)
        self.assert_failed_checks("verified_deliveries")

    def test_fetch_without_a_reply_may_have_written_the_output(self) -> None:
        self.history.fetch_file(2, exit_codes=(None,))
        self.add_delivery(2)
        self.assert_failed_checks()

    def test_device_that_has_fetched_the_file_is_verified_or_silent(self) -> None:
        self.add_delivery(1, "unknown")
        self.assert_failed_checks()
        self.add_delivery(1, "lacks_inbox")
        self.assert_failed_checks("missed_deliveries")

    def test_device_that_has_lost_its_disk_may_forget_its_fetch(self) -> None:
        self.history.destroy_disk(1)
        self.add_delivery(1, "lacks_inbox")
        self.assert_failed_checks()

    def test_watched_delivery_follows_the_output(self) -> None:
        for audits, is_valid in [
            ([("fetching", False, False), ("unknown", True, False), ("verified", True, True)], True),
            ([("verified", False, False)], False),
            ([("verified", True, False), ("unknown", True, False)], False),
            ([("fetching", False, True)], False),
        ]:
            with self.subTest(audits):
                self.setUp()
                for state, has_output, is_final in audits:
                    details = {"states": {"id2": state}, "has_output": {"id2": has_output}, "is_final": is_final}
                    self.history.add_event("delivery_audit", None, None, file_id=FILE_ID, exit_code=0, **details)
                self.assert_failed_checks(*([] if is_valid else ["watched_deliveries"]))

    def test_new_storage_device_needs_its_share(self) -> None:
        self.history.add_event("balance", 2, pinned_bytes={"0": 11, "1": 11, "2": 8})
        self.assert_failed_checks()
        self.history.add_event("balance", 2, pinned_bytes={"0": 12, "1": 11, "2": 7})
        self.assert_failed_checks("balance")
