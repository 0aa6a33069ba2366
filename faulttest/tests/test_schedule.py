"""The schedule is reproducible, contains every fault, and destroys data on one machine per round."""

import itertools
import unittest

from faulttest.faults import INJECTORS
from faulttest.schedule import DESTRUCTIVE_FAULTS, PARTITIONS, Round, plan_rounds


def list_rounds(seed: int, node_count: int) -> list[Round]:
    return list(itertools.islice(plan_rounds(seed, node_count), 16))


class ScheduleTests(unittest.TestCase):
    def test_seed_determines_the_schedule(self) -> None:
        self.assertEqual(list_rounds(1, 6), list_rounds(1, 6))
        self.assertNotEqual(list_rounds(1, 6), list_rounds(2, 6))

    def test_every_fault_occurs(self) -> None:
        rounds = list_rounds(1, 36)
        self.assertEqual(
            {fault.name for plan in rounds for fault in plan.node_faults}, INJECTORS.keys() - {"damage_recipes"}
        )
        self.assertEqual({plan.partition.name for plan in rounds}, set(PARTITIONS))
        self.assertGreater(max(plan.partition.duration_s for plan in rounds), 180)

    def test_crowds_lose_fetchers_and_sharers(self) -> None:
        crowds = [plan.crowd for plan in list_rounds(1, 36)]
        self.assertGreaterEqual(min(len(crowd.peak_faults) for crowd in crowds), 9)
        self.assertTrue(any(fault.nodes == (crowd.sharer,) for crowd in crowds for fault in crowd.peak_faults))
        self.assertEqual({crowd.is_directory for crowd in crowds}, {False, True})

    def test_one_machine_loses_data_per_round(self) -> None:
        for seed in range(20):
            for plan in list_rounds(seed, 6):
                targets = {fault.nodes for fault in plan.node_faults if fault.name in DESTRUCTIVE_FAULTS}
                self.assertEqual(targets, {plan.destructive_fault.nodes}, f"seed={seed}")
                for first, second in itertools.combinations(plan.node_faults + plan.crowd.peak_faults, 2):
                    self.assertFalse(first.overlaps(second), f"seed={seed}")
