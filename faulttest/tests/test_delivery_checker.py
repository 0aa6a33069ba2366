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
