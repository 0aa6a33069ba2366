"""Each check fails on a history that breaks its promise, and accepts the nearest history that does not."""

import io
import json
import tempfile
from contextlib import closing, redirect_stderr, redirect_stdout
from pathlib import Path

from faulttest.checker.report import CHECKS, report_history
from faulttest.history import ABSENT, HISTORY_FILE_NAME, HistoryWriter, Phase
from faulttest.tests.builder import FILE_ID, CheckerTestCase, HistoryBuilder, build_list, build_status, get_content

CONTENT = get_content(FILE_ID)


class ListTests(CheckerTestCase):
    def test_slow_convergence(self) -> None:
        self.history.add_convergence(("list", [build_list(FILE_ID)] * 3), delay_s=27)
        self.assert_failed_checks()
        self.history.add_convergence(("list", [build_list(FILE_ID)] * 3), delay_s=28)
        self.assert_failed_checks("convergence")

    def test_divergent_lists(self) -> None:
        self.history.add_convergence(("list", [build_list(FILE_ID), build_list(FILE_ID), build_list()]))
        self.assert_failed_checks("convergence")

    def test_sweep_that_omits_a_member(self) -> None:
        self.history.add_convergence(("list", [build_list(FILE_ID)] * 2))
        self.assert_failed_checks("convergence")

    def test_equal_digests_on_isolated_nodes(self) -> None:
        self.history.add_convergence(("status", [build_status("d1", "isolated")] * 3))
        self.assert_failed_checks("convergence")

    def test_different_lists_at_one_digest(self) -> None:
        lists = [("list", [build_list(FILE_ID), build_list(), build_list()]), ("list", [build_list(FILE_ID)] * 3)]
        first_status, second_status = (("status", [build_status(digest)] * 3) for digest in ("d1", "d2"))
        self.history.add_convergence(first_status, *lists, second_status)
        self.assert_failed_checks()
        self.history = HistoryBuilder()
        self.history.add_convergence(first_status, *lists, first_status)
        self.assert_failed_checks("index_digests")

    def test_invented_or_altered_file(self) -> None:
        for reply in (build_list("f9"), build_list(FILE_ID, sharer="bob"), build_list(FILE_ID, is_conflicted=True)):
            self.history = HistoryBuilder()
            self.history.add_call(1, "list", reply)
            self.assert_failed_checks("listed_files")

    def test_stale_list_without_offline_option(self) -> None:
        self.history.agree_on_list(FILE_ID)
        self.history.add_call(2, "list --offline", build_list())
        self.assert_failed_checks()
        self.history.add_call(2, "list", build_list(), stderr="warning: this device is isolated")
        self.assert_failed_checks("stale_lists")

    def test_retracted_file_is_listed_again(self) -> None:
        self.history.agree_on_list(FILE_ID)
        self.history.add_call(0, f"retract {FILE_ID}")
        self.history.agree_on_list()
        self.assert_failed_checks()
        self.history.add_call(2, "list", build_list(FILE_ID))
        self.assert_failed_checks("stale_lists")

    def test_lost_retraction(self) -> None:
        self.history.add_call(0, f"retract {FILE_ID}", exit_code=8)
        self.history.agree_on_list(FILE_ID)
        self.assert_failed_checks()
        self.history.add_call(0, f"retract {FILE_ID}")
        self.history.agree_on_list(FILE_ID)
        self.assert_failed_checks("retractions")

    def test_retracted_file_is_served(self) -> None:
        self.history.add_call(0, f"retract {FILE_ID}")
        self.history.fetch_file(2)
        self.history.agree_on_list()
        self.assert_failed_checks()
        self.history.fetch_file(2)
        self.assert_failed_checks("retractions")

    def test_retraction_of_a_sibling_device_is_ignored(self) -> None:
        self.history.add_call(4, f"retract {FILE_ID}")
        self.history.agree_on_list(FILE_ID)
        self.assert_failed_checks("retractions")

    def test_retraction_may_be_lost_with_its_disk(self) -> None:
        self.history.add_call(0, f"retract {FILE_ID}")
        self.history.destroy_disk(0)
        self.history.agree_on_list(FILE_ID)
        self.assert_failed_checks()


class AccessTests(CheckerTestCase):
    def admit_late_joiner(self) -> None:
        self.history.add_call(0, "invite dee")
        self.history.current_nodes.append(3)
        self.history.agree_on_list(FILE_ID)

    def test_foreign_retraction(self) -> None:
        self.history.add_call(1, f"retract {FILE_ID}", exit_code=5)
        self.assert_failed_checks()
        self.history.add_call(1, f"retract {FILE_ID}")
        self.assert_failed_checks("foreign_retractions")

    def test_seeder_without_request(self) -> None:
        self.history.agree_on_seeder(1)
        self.assert_failed_checks()
        self.history.agree_on_seeder(2)
        self.assert_failed_checks("seeders")

    def test_seeder_is_a_sibling_of_the_requesting_device(self) -> None:
        self.history.join_group(4)
        self.history.agree_on_seeder(0)
        self.assert_failed_checks()
        self.history.agree_on_seeder(4)
        self.assert_failed_checks("seeders")

    def test_token_is_used_twice(self) -> None:
        self.history.add_call(3, "join token2", exit_code=5)
        self.assert_failed_checks()
        self.history.add_call(3, "join token2")
        self.assert_failed_checks("tokens")

    def test_enrollment_adds_a_device_loses_one_or_keeps_a_token(self) -> None:
        outcome = {"expected_ids": ["a", "b"], "listed_ids": ["a", "b"], "kept_tokens": [], "has_impostor_asked": True}
        self.history.add_event("enrollment", None, **outcome)
        self.assert_failed_checks()
        for change in ({"listed_ids": ["a", "b", "c"]}, {"listed_ids": ["a"]}, {"kept_tokens": [4]}):
            self.history = HistoryBuilder()
            self.history.add_event("enrollment", None, **outcome | change)
            self.assert_failed_checks("enrollments")

    def test_new_device_lacks_an_earlier_key_of_its_member(self) -> None:
        self.history.agree_on_list(FILE_ID)
        self.history.join_group(4)
        self.history.fetch_file(4)
        self.assert_failed_checks()
        self.history.fetch_file(4, exit_codes=(5,))
        self.assert_failed_checks("refusals")

    def test_seeder_after_unseed(self) -> None:
        self.history.add_call(1, f"unseed {FILE_ID}")
        self.history.agree_on_seeder(1)
        self.assert_failed_checks("seeders")

    def test_late_joiner_decrypts_earlier_file(self) -> None:
        self.history.add_call(0, f"reshare {FILE_ID}")
        self.admit_late_joiner()
        self.history.fetch_file(3, exit_codes=(5,))
        self.assert_failed_checks()
        self.history.fetch_file(3)
        self.assert_failed_checks("late_joiners")

    def test_late_joiner_is_refused_after_reshare(self) -> None:
        self.admit_late_joiner()
        self.history.add_call(0, f"reshare {FILE_ID}")
        self.history.agree_on_list(FILE_ID)
        self.history.fetch_file(3)
        self.assert_failed_checks()
        self.history.fetch_file(3, exit_codes=(5,))
        self.assert_failed_checks("refusals")

    def test_removed_member_decrypts_later_file(self) -> None:
        self.history.add_call(0, "remove cy", devices=["cy"])
        self.history.current_nodes.remove(2)
        self.history.agree_on_list(FILE_ID)
        self.history.share_file("f2")
        self.history.fetch_file(2, "f2", exit_codes=(5,))
        self.assert_failed_checks()
        self.history.fetch_file(2, "f2")
        self.assert_failed_checks("removed_members")

    def test_saved_file_is_refused(self) -> None:
        for exit_code, expected in ((3, []), (5, ["refusals"]), (6, ["refusals"])):
            self.history = HistoryBuilder()
            self.history.fetch_file(2, exit_codes=(exit_code,))
            self.assert_failed_checks(*expected)


class DurabilityTests(CheckerTestCase):
    def test_saved_file_is_not_listed(self) -> None:
        self.history.share_file("f2", "pending", 3, "needs 1 more copy")
        self.history.agree_on_list(FILE_ID)
        self.assert_failed_checks()
        self.history.add_call(0, "status f2", {"file_id": "f2", "state": "saved"})
        self.history.agree_on_list(FILE_ID)
        self.assert_failed_checks("saved_files_listed")

    def test_second_copy_is_missing_or_differs(self) -> None:
        for hashes in ({"0": "a"}, {"0": "a", "1": "b"}):
            self.history = HistoryBuilder()
            self.history.audit_copies(hashes | {"2": "a"})
            self.assert_failed_checks()
            self.history.audit_copies(hashes)
            self.assert_failed_checks("copy_counts")

    def test_third_copy_is_missing(self) -> None:
        self.history = HistoryBuilder(copy_count=3)
        self.history.audit_copies({"0": "a", "1": "a"})
        self.assert_failed_checks("copy_counts")

    def test_one_copy_suffices_only_until_the_repair(self) -> None:
        self.history.destroy_disk(1)
        self.history.audit_copies({"0": "a"})
        self.history.add_repair()
        self.assert_failed_checks()
        self.history.audit_copies({"0": "a"})
        self.assert_failed_checks("copy_counts")

    def test_only_copy_is_on_the_damaged_node(self) -> None:
        self.history.destroy_disk(1)
        self.history.audit_copies({"1": "a"})
        self.assert_failed_checks("copy_counts")

    def test_damaged_node_succeeds_the_last_holder(self) -> None:
        self.history.destroy_disk(1)
        self.history.audit_copies({"0": "a"})
        self.history.audit_copies({"1": "a"})
        self.assert_failed_checks()
        self.history.audit_copies({})
        self.assert_failed_checks("copy_counts")

    def test_audit_that_skips_the_damaged_node_shows_no_loss(self) -> None:
        self.history.destroy_disk(1)
        self.history.audit_copies({"0": "a", "2": "a"})
        self.history.audit_copies({"1": "a"})
        self.assert_failed_checks("copy_counts")

    def test_copy_is_deleted_during_the_grace_period(self) -> None:
        for delay_s, expected in ((18, ["copy_counts"]), (19, [])):
            self.history = HistoryBuilder()
            self.history.add_call(0, f"retract {FILE_ID}")
            self.history.time += delay_s
            self.history.audit_copies({"0": "a"})
            self.assert_failed_checks(*expected)

    def test_full_volume_does_not_end_the_grace_period(self) -> None:
        self.history.add_call(0, f"retract {FILE_ID}")
        self.history.add_event("filled_volume", 1, file_ids=[FILE_ID])
        self.history.audit_copies({"0": "a"})
        self.assert_failed_checks("copy_counts")

    def test_entry_at_one_other_member(self) -> None:
        self.history.add_event("entry_audit", members={FILE_ID: ["bob", "cy"]})
        self.assert_failed_checks()
        self.history.add_event("entry_audit", members={FILE_ID: ["ann", "bob"]})
        self.assert_failed_checks("entry_counts")

    def test_incomplete_repair(self) -> None:
        cases = {"copies": {FILE_ID: {"0": "a"}}, "at_risk": [FILE_ID], "false_holdings": {"2": [FILE_ID]}}
        for key, value in cases.items():
            self.history = HistoryBuilder()
            self.history.add_repair(**{key: value})
            self.assert_failed_checks("repairs")

    def test_pending_share_lacks_reason_or_exits_zero(self) -> None:
        for exit_code, reason in ((3, None), (0, "needs 1 more copy")):
            self.history = HistoryBuilder()
            self.history.share_file("f2", "pending", exit_code, reason)
            self.assert_failed_checks("pending_shares")

    def test_only_a_destroyed_disk_excuses_a_forgotten_share(self) -> None:
        self.history.share_file("f2", "pending", 3, "needs 1 more copy")
        self.history.add_call(0, "status f2", exit_code=6, phase=Phase.RESOLVE)
        self.assert_failed_checks("pending_shares")
        self.history.destroy_disk(0)
        self.assert_failed_checks()

    def test_unsaved_file_is_neither_repaired_nor_reported(self) -> None:
        for file_ids, expected in (([], []), (["f2"], ["pending_shares"])):
            self.history.add_event("unsaved_audit", file_ids=file_ids)
            self.assert_failed_checks(*expected)

    def test_machine_is_retired_without_enough_other_copies(self) -> None:
        for trigger, nodes in (("remove", [1]), ("erasure", [1, 2])):
            self.setUp()
            self.history.add_event("retirement_audit", trigger=trigger, holders={FILE_ID: nodes})
            self.assert_failed_checks()
            self.history.add_event("retirement_audit", trigger=trigger, holders={FILE_ID: nodes[1:]})
            self.assert_failed_checks("retirements")

    def test_removed_machine_never_becomes_safe_to_erase(self) -> None:
        self.history.add_event("retirement", unsafe_nodes=[2])
        self.assert_failed_checks("retirements")

    def test_share_stays_pending(self) -> None:
        reply = {"file_id": "f2", "state": "pending", "reason": "needs 1 more copy"}
        self.history.add_call(0, "status f2", reply, phase=Phase.RESOLVE)
        self.assert_failed_checks("pending_shares")
        self.history.add_call(0, "status f2", reply | {"state": "saved"}, phase=Phase.RESOLVE)
        self.assert_failed_checks()


class StorageTests(CheckerTestCase):
    def test_store_exceeds_its_quota(self) -> None:
        self.history.add_event("quota_audit", 2, stored_bytes=100, quota_bytes=100)
        self.assert_failed_checks()
        self.history.add_event("quota_audit", 2, stored_bytes=101, quota_bytes=100)
        self.assert_failed_checks("quotas")

    def test_drain_is_forgotten(self) -> None:
        for option, expected in (("--cancel", []), ("--no-wait", ["drains"])):
            self.history.add_call(1, f"drain {option}")
            self.history.add_call(1, "status", {"is_draining": False}, phase=Phase.VERIFY)
            self.assert_failed_checks(*expected)

    def test_holder_cannot_recover_a_retracted_file(self) -> None:
        for exit_code, expected in ((0, []), (5, ["recoveries"]), (6, ["recoveries"])):
            self.history = HistoryBuilder()
            self.history.add_call(0, f"retract {FILE_ID}")
            self.history.fetch_file(0, command="recover", phase=Phase.RESOLVE)
            self.history.fetch_file(1, command="recover", exit_codes=(exit_code,), phase=Phase.RESOLVE)
            self.assert_failed_checks(*expected)

    def test_key_holder_without_a_copy_cannot_recover(self) -> None:
        self.history.add_call(0, f"retract {FILE_ID}")
        for node, exit_code in enumerate((0, 0, 6)):
            self.assert_failed_checks(*(["recoveries"] if node == 1 else []))
            self.history.fetch_file(node, command="recover", exit_codes=(exit_code,), phase=Phase.RESOLVE)
        self.assert_failed_checks("recoveries")

    def test_recovery_writes_wrong_bytes(self) -> None:
        self.history.fetch_file(0, command="recover", final="other")
        self.assert_failed_checks("fetched_bytes", "partial_outputs")

    def test_retracted_copy_is_never_deleted(self) -> None:
        self.history.add_event("expiry", copies={})
        self.assert_failed_checks()
        self.history.add_event("expiry", copies={"1": [FILE_ID]})
        self.assert_failed_checks("expiry")


class FetchTests(CheckerTestCase):
    def test_no_relay_fails(self) -> None:
        self.history.events[0].details["scenario"] = "relays"
        for failed_relays, expected in (([], ["run_validity"]), ([2], [])):
            self.history.add_event("relayed_crowd", 0, relays=[2], failed_relays=failed_relays)
            self.assert_failed_checks(*expected)

    def test_wrong_bytes(self) -> None:
        self.history.fetch_file(2, final="other")
        self.assert_failed_checks("fetched_bytes", "partial_outputs")

    def test_wrong_digest(self) -> None:
        self.history.fetch_file(2, digest="other")
        self.assert_failed_checks("fetched_bytes")

    def test_success_without_output(self) -> None:
        self.history.fetch_file(2, final=ABSENT)
        self.assert_failed_checks("fetched_bytes")

    def test_existing_file_is_replaced(self) -> None:
        self.history.fetch_file(2, exit_codes=(4,), existing="user", final="user")
        self.assert_failed_checks()
        self.history.fetch_file(2, exit_codes=(8,), existing="user", final=CONTENT)
        self.assert_failed_checks("overwrites")

    def test_race_has_exactly_one_winner(self) -> None:
        for exit_codes, expected in (((0, 4), []), ((0, 0), ["overwrites"]), ((4, 4), ["overwrites"])):
            self.history = HistoryBuilder()
            self.history.fetch_file(2, exit_codes=exit_codes)
            self.assert_failed_checks(*expected)

    def test_output_is_visible_before_it_is_complete(self) -> None:
        self.history.fetch_file(2, first="prefix")
        self.assert_failed_checks("partial_outputs", "overwrites")

    def test_failed_fetch_writes_output(self) -> None:
        self.history.fetch_file(2, exit_codes=(None,), final=CONTENT)
        self.assert_failed_checks()
        self.history.fetch_file(2, exit_codes=(3,), final=CONTENT)
        self.assert_failed_checks("partial_outputs")

    def test_output_is_lost_or_staging_file_remains(self) -> None:
        path = self.history.verified_path
        self.history.add_event("output_directory", 1, contents={path: CONTENT})
        self.assert_failed_checks()
        for contents in ({}, {path: "zeros"}, {path: CONTENT, "/.staging": "prefix"}):
            self.history = HistoryBuilder()
            self.history.add_event("output_directory", 1, contents=contents)
            self.assert_failed_checks("output_directories")

    def test_staging_directory_remains_only_if_the_store_was_lost(self) -> None:
        for damaged_node, expected in ((2, []), (1, ["output_directories"])):
            self.history = HistoryBuilder()
            self.history.destroy_disk(damaged_node)
            self.history.add_event("output_directory", 2, contents={"/.reelswarm-staging-1": "prefix"})
            self.assert_failed_checks(*expected)

    def test_no_fault_hits_a_crowd_in_mid_transfer(self) -> None:
        for _ in range(4):
            self.history.add_event("crowd", 0, fractions={"1": 0.0, "2": 1.0})
        self.assert_failed_checks("crowds")
        self.history.add_event("crowd", 0, fractions={"1": 0.3})
        self.assert_failed_checks()

    def test_fetcher_of_a_crowd_fails_without_faults(self) -> None:
        self.history.fetch_file(2, phase=Phase.RESOLVE)
        self.assert_failed_checks()
        self.history.fetch_file(2, exit_codes=(3,), phase=Phase.RESOLVE)
        self.assert_failed_checks("crowds")


class ProcessTests(CheckerTestCase):
    def test_saved_file_cannot_be_fetched(self) -> None:
        self.history.fetch_file(1, exit_codes=(3,), phase=Phase.VERIFY)
        self.assert_failed_checks("availability")

    def test_daemon_crash(self) -> None:
        self.history.add_event("crash", 1, message="exit status 101")
        self.assert_failed_checks("crashes")

    def test_undocumented_exit_code(self) -> None:
        self.history.add_call(1, "gc", exit_code=101)
        self.assert_failed_checks("reply_formats")

    def test_power_loss_keeps_unsynced_write(self) -> None:
        self.history.add_event("control_file", 1, is_reverted=True)
        self.assert_failed_checks()
        self.history.add_event("control_file", 1, is_reverted=False)
        self.assert_failed_checks("run_validity")

    def test_unfinished_run(self) -> None:
        self.history.events = [event for event in self.history.events if event.kind != "finish"]
        self.assert_failed_checks("run_validity")


class ReportTests(CheckerTestCase):
    def test_violation_survives_the_history_file(self) -> None:
        self.history.add_call(1, f"retract {FILE_ID}")
        directory = Path(self.enterContext(tempfile.TemporaryDirectory()))
        with closing(HistoryWriter(directory / HISTORY_FILE_NAME)) as writer:
            writer.record_event("start", scenario="random", seed=1, node_count=3)
            for call in self.history.calls:
                writer.record_call(call)
            writer.record_event("finish")
        with redirect_stdout(io.StringIO()) as stdout, redirect_stderr(io.StringIO()):
            self.assertEqual(report_history(directory), 1)
        self.assertEqual(json.loads(stdout.getvalue())["violations"], {"foreign_retractions": 1})

    def test_every_check_is_documented_and_expected_by_a_test(self) -> None:
        tests = "".join(path.read_text() for path in Path(__file__).parent.glob("test_*checker.py"))
        promises = (Path(__file__).parents[1] / "PROMISES.md").read_text()
        for name in (check.__name__.removeprefix("check_") for check in CHECKS):
            self.assertTrue(f'"{name}"' in tests, f"no test expects {name} to fail")
            self.assertTrue(f"`{name}`" in promises, f"PROMISES.md does not mention {name}")
