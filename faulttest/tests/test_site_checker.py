"""The check of sites fails on a history that breaks its promise."""

from faulttest.tests.builder import CheckerTestCase, HistoryBuilder


class SiteTests(CheckerTestCase):
    def test_earlier_limit_wins_or_devices_disagree(self) -> None:
        cases: list[tuple[int, list[dict[str, int]], list[str]]] = [
            (0, [{}, {}], []),
            (0, [{"limit": 5}, {"limit": 5}], ["sites"]),
            (0, [{}, {"limit": 5}], ["sites"]),
            (0, [{"SITE1": 5}, {"SITE1": 5}], ["sites"]),
            (8, [{"limit": 5}, {"limit": 5}], []),
        ]
        for exit_code, settings, expected in cases:
            self.history = HistoryBuilder()
            self.history.add_call(0, "site limit site1 5B/s", key="limit", value=5)
            self.history.time += 5
            self.history.add_call(1, "site limit site1 unlimited", exit_code=exit_code, key="limit", value=None)
            self.history.add_event("site_audit", settings=dict(enumerate(settings)))
            self.assert_failed_checks(*expected)
