"""Histories that break, and that only just keep, the promises about removals, absences and small volumes."""

from dataclasses import replace
from typing import Any

from faulttest.history import Phase
from faulttest.tests.builder import DEVICES, FILE_ID, CheckerTestCase, HistoryBuilder, build_list

ISOLATION_WARNING = "warning: this device is isolated"
NO_CHANGE_ERROR = "error: nothing was changed"
MEGABYTE = 1_000_000


def build_members(*nodes: int) -> dict[str, Any]:
    return {"members": [{"devices": [{"device_id": f"id{node}"}]} for node in nodes]}


class RemovalTests(CheckerTestCase):
    def setUp(self) -> None:
        super().setUp()
        self.history.agree_on_list(FILE_ID)

    def remove_device(self, admin: int, node: int) -> None:
        self.history.add_call(admin, f"remove {DEVICES[node]} --force", devices=[DEVICES[node]])
        self.history.current_nodes.remove(node)

    def reject_sharer(self, kind: str = "", file_id: str = FILE_ID, **context: Any) -> None:
        effects = [{"kind": kind, "subject_id": file_id}] if kind else []
        self.history.add_call(1, "reject --device id0", {"effects": effects}, device=DEVICES[0], **context)

    def decide_entries(self, admin: int, command: str, node: int, exit_code: int, effects: list[Any]) -> None:
        result = ({"effects": effects}, exit_code, Phase.RESOLVE, NO_CHANGE_ERROR if exit_code else "")
        self.history.add_call(admin, f"{command} --device id{node}", *result, device=DEVICES[node])

    def agree_on_members(self, *nodes: int) -> None:
        self.history.add_convergence(("members", [build_members(*nodes)] * len(DEVICES)))

    def test_acknowledged_removal_is_lost(self) -> None:
        self.remove_device(1, 2)
        self.agree_on_members(0, 1)
        self.assert_failed_checks()
        self.agree_on_members(0, 1, 2)
        self.assert_failed_checks("removals")

    def test_removal_is_undone_by_the_removal_of_its_author(self) -> None:
        for witnessed_nodes, expected in (((0, 1, 2), []), ((0, 1), ["removals"])):
            self.setUp()
            self.remove_device(0, 2)
            self.history.add_call(1, "members", build_members(*witnessed_nodes))
            self.remove_device(1, 0)
            self.agree_on_members(1, 2)
            self.assert_failed_checks(*expected)

    def test_reinstated_device_has_access_again(self) -> None:
        self.remove_device(0, 2)
        self.remove_device(1, 0)
        self.agree_on_members(1)
        self.reject_sharer(reinstated_devices=[DEVICES[2]])
        self.history.current_nodes.append(2)
        self.agree_on_members(1, 2)
        self.history.fetch_file(2)
        self.assert_failed_checks()
        self.history.fetch_file(2, exit_codes=(5,))
        self.assert_failed_checks("refusals")

    def test_only_a_removed_sharer_excuses_a_key_that_a_suspension_withheld(self) -> None:
        for sharer_node, expected in ((0, []), (1, ["refusals"])):
            self.setUp()
            self.remove_device(0, 2)
            self.history.share_file("f2")
            self.history.calls[-1] = replace(self.history.calls[-1], node=sharer_node, device=DEVICES[sharer_node])
            self.remove_device(1, 0)
            self.agree_on_members(1)
            self.reject_sharer(reinstated_devices=[DEVICES[2]])
            self.history.current_nodes.append(2)
            self.agree_on_members(1, 2)
            self.history.fetch_file(2, "f2", exit_codes=(5,))
            self.assert_failed_checks(*expected)

    def test_reshare_is_void_only_if_unconfirmed_and_rejected(self) -> None:
        for is_agreed, is_rejected in ((False, True), (False, False), (True, True)):
            self.setUp()
            self.history.join_group(3)
            self.history.current_nodes.append(3)
            self.history.agree_on_list(FILE_ID)
            self.history.add_call(0, f"reshare {FILE_ID}")
            if is_agreed:
                self.history.agree_on_list(FILE_ID)
            self.remove_device(1, 0)
            self.history.agree_on_list(FILE_ID)
            if is_rejected:
                self.reject_sharer()
            self.history.fetch_file(3, exit_codes=(5,))
            self.assert_failed_checks(*([] if is_rejected and not is_agreed else ["refusals"]))

    def test_remover_wraps_a_key_for_its_target(self) -> None:
        for admin, expected in ((1, []), (0, ["removed_members"])):
            self.setUp()
            self.remove_device(admin, 2)
            self.history.share_file("f2")
            self.history.fetch_file(2, "f2")
            self.assert_failed_checks(*expected)

    def test_cut_off_admin_removes_without_force(self) -> None:
        for exit_code, expected in ((1, []), (0, ["unforced_removals"])):
            self.history.add_call(1, "remove cy", exit_code=exit_code, devices=["cy"], is_cut_off=True)
            self.assert_failed_checks(*expected)

    def test_removal_hides_a_saved_share(self) -> None:
        self.remove_device(1, 0)
        self.history.share_file("f2")
        self.history.agree_on_list(FILE_ID, trigger="heal")
        self.assert_failed_checks("saved_files_listed")

    def test_missed_share_is_awaited_and_never_unknown(self) -> None:
        self.remove_device(1, 0)
        self.history.share_file("f2")
        self.history.fetch_file(1, "f2", exit_codes=(3,))
        self.assert_failed_checks()
        self.history.fetch_file(1, "f2", exit_codes=(6,))
        self.assert_failed_checks("refusals")

    def test_removal_undoes_a_retraction(self) -> None:
        for witnessed_ids, expected in (([FILE_ID], []), ([], ["retractions"])):
            self.setUp()
            self.history.add_call(0, f"retract {FILE_ID}")
            self.history.add_call(2, "list", build_list(*witnessed_ids))
            self.remove_device(1, 0)
            self.history.agree_on_list(FILE_ID)
            self.assert_failed_checks(*expected)

    def test_late_retraction_cannot_be_undone(self) -> None:
        for kind, is_listed in (("retraction", True), ("retraction", False), ("", False)):
            self.setUp()
            self.remove_device(1, 0)
            self.history.add_call(0, f"retract {FILE_ID}")
            self.history.agree_on_list()
            self.reject_sharer(kind)
            self.history.agree_on_list(*([FILE_ID] if is_listed else []), trigger="restoration")
            self.assert_failed_checks(*([] if is_listed else ["rejections"]))

    def test_second_removal_excuses_a_late_retraction_only_without_a_remaining_pin(self) -> None:
        for pinned_ids, expected in (([], []), ([FILE_ID], ["rejections"])):
            self.setUp()
            self.remove_device(1, 0)
            self.remove_device(1, 2)
            self.history.add_call(0, f"retract {FILE_ID}")
            self.history.agree_on_list()
            self.history.add_event("remaining_pins", file_ids=pinned_ids)
            self.reject_sharer()
            self.history.agree_on_list(trigger="restoration")
            self.assert_failed_checks(*expected)

    def test_sibling_retracts_a_file_again_after_the_rejection(self) -> None:
        for exit_code, expected in ((0, []), (6, ["rejections"])):
            self.setUp()
            self.remove_device(1, 0)
            self.history.add_call(0, f"retract {FILE_ID}")
            self.reject_sharer()
            self.history.add_call(4, f"retract {FILE_ID}", exit_code=exit_code)
            self.history.agree_on_list(trigger="restoration")
            self.assert_failed_checks(*expected)

    def test_rejection_undoes_an_agreed_retraction(self) -> None:
        self.history.add_call(0, f"retract {FILE_ID}")
        self.history.agree_on_list()
        self.remove_device(1, 0)
        self.reject_sharer("retraction")
        self.assert_failed_checks("rejections")

    def test_rejection_voids_an_agreed_share(self) -> None:
        self.remove_device(1, 0)
        self.reject_sharer("share")
        self.assert_failed_checks("rejections")

    def test_rejected_share_is_not_restored(self) -> None:
        for listed_ids, expected in (([FILE_ID, "f2"], []), ([FILE_ID], ["rejections"])):
            self.setUp()
            self.remove_device(1, 0)
            self.history.share_file("f2")
            self.history.agree_on_list(FILE_ID, "f2")
            self.reject_sharer("share", "f2")
            self.history.agree_on_list(FILE_ID)
            self.history.add_call(1, "restore f2")
            self.history.agree_on_list(*listed_ids, trigger="restoration")
            self.assert_failed_checks(*expected)

    def test_decision_ends_other_effects_than_those_of_its_device(self) -> None:
        effects = [{"device_id": f"id{node}", "kind": "share", "subject_id": f"f{node}"} for node in (0, 4)]
        for first_index, expected in ((0, ["decisions"]), (1, []), (2, ["decisions"])):
            self.setUp()
            self.history.add_call(1, "unconfirmed", {"effects": effects})
            self.history.add_call(1, "confirm --device id0", {"effects": effects[:1]})
            self.history.agree_on_list(FILE_ID)
            self.history.add_call(1, "unconfirmed", {"effects": effects[first_index:]})
            self.assert_failed_checks(*expected)

    def test_decision_fails_exactly_if_it_changes_nothing(self) -> None:
        effect = {"effect_id": "e1", "device_id": "id2", "kind": "share", "subject_id": "f2"}
        cases: list[tuple[str, list[dict[str, str]], list[dict[str, str]], int, bool]] = [
            ("confirm", [effect], [effect], 0, True),
            ("confirm", [], [], 1, True),
            ("confirm", [effect], [], 1, False),
            ("confirm", [], [], 0, False),
            ("confirm", [], [effect], 0, False),
            ("confirm", [effect], [effect | {"device_id": "id0"}], 0, False),
            ("confirm", [effect], [effect | {"effect_id": "e2", "kind": "retraction"}], 0, False),
            ("reject", [], [], 0, True),
            ("reject", [], [], 1, False),
        ]
        for command, shown_effects, effects, exit_code, is_correct in cases:
            self.setUp()
            self.remove_device(1, 2)
            self.history.add_call(1, "unconfirmed", {"effects": shown_effects})
            self.decide_entries(1, command, 2, exit_code, effects)
            self.assert_failed_checks(*([] if is_correct else ["decision_results"]))

    def test_decision_fails_for_another_reason(self) -> None:
        self.remove_device(1, 2)
        self.history.add_call(1, "unconfirmed", {"effects": []})
        self.history.add_call(1, "confirm --device id2", {}, 1, Phase.RESOLVE, "error: database is locked")
        self.assert_failed_checks("decision_results")

    def test_repeated_rejection_succeeds_without_effects(self) -> None:
        for admin, is_converged, is_correct in ((1, False, False), (0, False, True), (0, True, False)):
            self.setUp()
            self.remove_device(1, 2)
            for node in (0, 1):
                self.history.add_call(node, "unconfirmed", {"effects": []})
            self.decide_entries(1, "reject", 2, 0, [])
            if is_converged:
                self.history.agree_on_list(FILE_ID)
            self.decide_entries(admin, "reject", 2, 0, [])
            self.assert_failed_checks(*([] if is_correct else ["decision_results"]))

    def test_rejection_covers_an_admitted_sibling(self) -> None:
        for inviter, expected in ((0, []), (1, ["decision_results"])):
            self.setUp()
            self.history.add_call(inviter, "invite --device", {"token": "token4"})
            self.history.join_group(4)
            self.history.add_call(1, "remove ann --force", devices=[DEVICES[0], DEVICES[4]])
            self.history.add_call(1, "unconfirmed", {"effects": []})
            for node, exit_code in ((0, 0), (4, 1)):
                self.decide_entries(1, "reject", node, exit_code, [])
            self.assert_failed_checks(*expected)

    def test_removal_of_a_device_ends_its_member(self) -> None:
        for exit_code, stderr, is_correct in ((1, "would have no device left", True), (1, "", False), (0, "", False)):
            self.setUp()
            command = "remove --device id2 --force"
            self.history.add_call(1, command, exit_code=exit_code, stderr=stderr, devices=[], ends_member=True)
            self.assert_failed_checks(*([] if is_correct else ["unforced_removals"]))

    def test_only_the_receiver_of_a_rescued_copy_seeds_it(self) -> None:
        for node, file_id, expected in ((2, FILE_ID, []), (1, FILE_ID, ["seeders"]), (2, "f2", ["seeders"])):
            self.setUp()
            self.history.add_event("rescue", node, file_id=file_id)
            self.history.agree_on_seeder(2)
            self.assert_failed_checks(*expected)


class AbsenceTests(CheckerTestCase):
    def setUp(self) -> None:
        """Node 2 misses the share of f2 and the retraction of FILE_ID."""
        super().setUp()
        self._start = self.history.time
        self.history.share_file("f2")
        self.history.add_call(0, f"retract {FILE_ID}")

    def finish_absence(self, name: str, is_cut_off: bool = False) -> None:
        file_ids = {"saved_id": "f2", "retracted_id": FILE_ID}
        self.history.add_event("absence", 2, self._start, name=name, is_cut_off=is_cut_off, **file_ids)

    def test_list_lacks_a_change(self) -> None:
        for file_ids, expected in ((["f2"], []), ([], ["stale_answers"]), ([FILE_ID, "f2"], ["stale_answers"])):
            self.setUp()
            self.history.add_call(2, "list", build_list(*file_ids))
            self.finish_absence("pause")
            self.assert_failed_checks(*expected)

    def test_saved_file_is_unknown(self) -> None:
        for exit_code, expected in ((3, []), (6, ["stale_answers"])):
            self.setUp()
            self.history.add_call(2, "seeders f2", exit_code=exit_code)
            self.finish_absence("kill")
            self.assert_failed_checks(*expected)

    def test_retracted_file_is_fetched(self) -> None:
        for exit_code, expected in ((6, []), (0, ["stale_answers"])):
            self.setUp()
            self.history.fetch_file(2, exit_codes=(exit_code,))
            self.finish_absence("old_disk")
            self.assert_failed_checks(*expected)

    def test_stale_list_needs_isolation_and_a_warning(self) -> None:
        for is_cut_off, stderr in ((True, ISOLATION_WARNING), (True, ""), (False, ISOLATION_WARNING)):
            self.setUp()
            self.history.add_call(2, "list", build_list(FILE_ID), stderr=stderr)
            self.finish_absence("pause", is_cut_off)
            self.assert_failed_checks(*([] if is_cut_off and stderr else ["stale_answers"]))

    def test_started_device_answers_without_the_group(self) -> None:
        for command, expected in (("list --offline", []), ("status", []), ("list", ["unreconciled_answers"])):
            self.setUp()
            self.history.add_call(2, command, build_list("f2"), stderr=ISOLATION_WARNING)
            self.finish_absence("empty_disk", is_cut_off=True)
            self.assert_failed_checks(*expected)

    def test_started_device_seeds_without_the_group(self) -> None:
        for exit_code, expected in ((0, []), (6, ["stale_answers", "unreconciled_answers"])):
            self.setUp()
            self.history.add_call(2, "seed f2", exit_code=exit_code)
            self.finish_absence("kill", is_cut_off=True)
            self.assert_failed_checks(*expected)

    def test_started_device_saves_a_share_without_the_group(self) -> None:
        for state, exit_code, expected in (("pending", 3, []), ("saved", 0, ["unreconciled_answers"])):
            self.setUp()
            self.history.share_file("f3", state, exit_code, "unreachable")
            self.history.calls[-1] = replace(self.history.calls[-1], node=2)
            self.finish_absence("kill", is_cut_off=True)
            self.assert_failed_checks(*expected)

    def test_doctor_does_not_answer(self) -> None:
        self.history.add_call(2, "doctor", {"checks": [{"severity": "error"}]}, exit_code=1)
        self.assert_failed_checks()
        self.history.add_call(2, "doctor", exit_code=3)
        self.assert_failed_checks("unreconciled_answers")


class SpaceTests(CheckerTestCase):
    def test_volume_is_filled(self) -> None:
        for free_bytes, expected in ((5, []), (4, ["free_space"])):
            self.history.add_event("free_space", 2, min_free_bytes=free_bytes, total_bytes=1000)
            self.assert_failed_checks(*expected)

    def test_cache_holds_the_missing_space(self) -> None:
        cases = (("fetch", 4, 30), ("share", 34, 0), ("reserve", 4, 12))
        for purpose, free_megabytes, max_cache_megabytes in cases:
            self.history = HistoryBuilder()
            space = {"free_bytes": free_megabytes * MEGABYTE, "total_bytes": 100 * MEGABYTE}
            for excess_bytes, expected in ((0, []), (1, ["evictions"])):
                space |= {"needed_bytes": 20 * MEGABYTE, "cache_bytes": max_cache_megabytes * MEGABYTE + excess_bytes}
                self.history.add_event("space_shortage", 2, None, purpose=purpose, **space)
                self.assert_failed_checks(*expected)

    def test_vacuous_run(self) -> None:
        self.history.events[0].details["scenario"] = "turnover"
        self.history.add_event("absence", 2, name="pause", is_cut_off=False, saved_id="f2", retracted_id="f3")
        self.assert_failed_checks("run_validity")
        self.history.add_event("space_request", 2, purpose="fetch", evicted_bytes=1)
        self.assert_failed_checks()
        for _ in range(4):
            self.history.add_event("removal")
        self.assert_failed_checks("run_validity")
