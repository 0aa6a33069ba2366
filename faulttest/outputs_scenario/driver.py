"""Repeats seeding, staging and last-pin rounds on machines that fetch to an external volume."""

import itertools
import random
from collections.abc import Iterator

from bench.concurrency import map_concurrently
from faulttest.driver import RoundDriver, RoundResult
from faulttest.outputs_scenario.seeding import SeedingRound
from faulttest.outputs_scenario.staging import StagingRound
from faulttest.settings import MachineProfile, select_profile_without_quota


def select_profile(node_index: int) -> MachineProfile:
    """A short `scrub_interval` would make a daemon check its outputs more often than it does by default."""
    settings = select_profile_without_quota(node_index).settings | {"scrub_interval": "10m"}
    return MachineProfile(settings, has_external_volume=True)


class OutputDriver(RoundDriver):
    def iterate_rounds(self) -> Iterator[RoundResult]:
        group, workload, recovery = self._group, self._workload, self._recovery
        for index in itertools.count():
            rng = random.Random(f"{self._seed}/{index}")
            fault_count = StagingRound(group, workload, rng).run_round()
            fault_count += SeedingRound(group, workload, recovery, rng).run_round(should_lose_pins=index % 2 == 0)
            recovery.restore_group()
            map_concurrently(workload.outputs.inspect_directory, group.machines, 2)
            yield RoundResult(f"round {index}", fault_count)
