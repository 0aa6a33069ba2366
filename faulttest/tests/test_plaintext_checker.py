"""The checks of seeded outputs and staged plaintext fail on a history that breaks their promise."""

from typing import Any

from faulttest.history import ABSENT, Phase
from faulttest.tests.builder import DEVICES, FILE_ID, SIZE_BYTES, CheckerTestCase, HistoryBuilder, get_content

NODE = 2
CONTENT = get_content(FILE_ID)
STAGING_NAME = ".reelswarm-staging-1"


class PlaintextTests(CheckerTestCase):
    def assert_event_fails(self, expected: list[str], kind: str, duration_s: float = 0, **details: Any) -> None:
        self.history = HistoryBuilder()
        start = self.history.time + 1
        self.history.time += duration_s
        self.history.add_event(kind, NODE, start, **{"case": "unmount/idle", "file_id": FILE_ID} | details)
        self.assert_failed_checks(*expected)

    def test_seeder_is_listed_or_withdrawn_late(self) -> None:
        for should_be_listed in (True, False):
            details = {"should_be_listed": should_be_listed, "has_sealed_copy": False}
            self.assert_event_fails([], "seeding", 60, is_observed=True, **details)
            self.assert_event_fails(["output_seeders"], "seeding", 61, is_observed=True, **details)
            self.assert_event_fails(["output_seeders"], "seeding", 1, is_observed=False, **details)

    def test_sealed_copy_excuses_only_a_missing_withdrawal(self) -> None:
        details = {"is_observed": False, "has_sealed_copy": True}
        self.assert_event_fails([], "seeding", 1, should_be_listed=False, **details)
        self.assert_event_fails(["output_seeders"], "seeding", 1, should_be_listed=True, **details)

    def test_idle_daemon_blocks_an_unmount(self) -> None:
        self.assert_event_fails([], "unmount", 5)
        self.assert_event_fails([], "unmount", 6, case="unmount/served")
        for case in ("unmount/idle", "job/unmount", "command/unmount"):
            self.assert_event_fails(["unmounts"], "unmount", 6, case=case)

    def test_expiry_changes_the_output_or_keeps_its_record(self) -> None:
        self.assert_event_fails([], "kept_output", has_record=False, content=CONTENT)
        self.assert_event_fails(["kept_outputs"], "kept_output", has_record=True, content=CONTENT)
        self.assert_event_fails(["kept_outputs"], "kept_output", has_record=False, content=ABSENT)

    def test_output_yields_too_few_or_different_copies(self) -> None:
        for hashes, expected in ((["a", "a"], []), (["a"], ["last_pins"]), (["b", "b"], ["last_pins"])):
            self.assert_event_fails(expected, "last_pin", hashes=hashes, isolated_hashes=["a", "a"])

    def test_staging_remains(self) -> None:
        details = {"expected_output": "absent", "content": ABSENT}
        self.assert_event_fails([], "staging", 10, names=[], **details)
        self.assert_event_fails(["stagings"], "staging", 11, names=[], **details)
        self.assert_event_fails(["stagings"], "staging", 1, names=[STAGING_NAME], **details)

    def test_interrupted_fetch_has_the_wrong_output(self) -> None:
        valid_contents = {"absent": [ABSENT], "optional": [ABSENT, CONTENT], "complete": [CONTENT]}
        for expected_output, contents in valid_contents.items():
            for content in (ABSENT, CONTENT, "prefix"):
                expected = [] if content in contents else ["stagings"]
                self.assert_event_fails(expected, "staging", names=[], expected_output=expected_output, content=content)

    def test_resumed_fetch_downloads_everything_again(self) -> None:
        self.assert_event_fails([], "resumption", staged_bytes=2, received_bytes=SIZE_BYTES - 2)
        self.assert_event_fails(["resumptions"], "resumption", staged_bytes=2, received_bytes=SIZE_BYTES)

    def test_quota_refuses_a_fetch(self) -> None:
        for command, expected in (("seed", []), ("fetch", ["quotas"]), ("recover", ["quotas"])):
            self.history = HistoryBuilder()
            self.history.add_call(NODE, f"{command} {FILE_ID} --output /a", exit_code=7, stderr="exceeds the quota")
            self.assert_failed_checks(*expected)

    def test_unrecorded_staging_outlives_the_next_staging_in_its_directory(self) -> None:
        cases = [("/", False, ["output_directories"]), ("/other/", False, []), ("/", True, [])]
        for directory, has_later_restart, expected in cases:
            self.history = HistoryBuilder()
            self.history.destroy_disk(NODE)
            path = self.history.fetch_file(NODE, phase=Phase.VERIFY)
            if has_later_restart:
                self.history.add_event("fault", NODE, name="kill", device=DEVICES[NODE], is_destructive=False)
            self.history.add_event("output_directory", NODE, contents={path: CONTENT, directory + STAGING_NAME: "a"})
            self.assert_failed_checks(*expected)

    def test_loss_of_the_store_excuses_a_staging_only_in_its_round(self) -> None:
        self.history.destroy_disk(NODE)
        self.history.add_event("output_directory", NODE, contents={})
        self.history.add_event("output_directory", NODE, contents={f"/{STAGING_NAME}": "prefix"})
        self.assert_failed_checks("output_directories")
