"""Each round damages the stagings of running fetches, and then the copies of a storage device."""

import itertools
import random
from collections.abc import Iterator

from bench.concurrency import map_concurrently
from faulttest.driver import RoundDriver, RoundResult
from faulttest.outputs_scenario import driver as outputs
from faulttest.settings import MachineProfile
from faulttest.volumes import holders
from faulttest.volumes.stagings import damage_stagings


def select_profile(node_index: int) -> MachineProfile:
    """No scrub finds the damage. A failed store is noticed within a minute, and replaced after these delays."""
    settings = outputs.select_profile(node_index).settings | {"repair_delay": "30s", "storage_repair_delay": "30s"}
    return MachineProfile(settings, has_external_volume=True)


class VolumeDriver(RoundDriver):
    def iterate_rounds(self) -> Iterator[RoundResult]:
        group, workload, recovery = self._group, self._workload, self._recovery
        for index in itertools.count():
            rng, case = random.Random(f"{self._seed}/{index}"), holders.CASES[(self._seed + index) % len(holders.CASES)]
            fault_count = damage_stagings(group, workload, rng)
            holders.HolderRound(group, workload, recovery, rng).run_round(case)
            recovery.verify_files(is_exhaustive=False)
            map_concurrently(workload.outputs.inspect_directory, group.machines, 2)
            yield RoundResult(f"round {index} ({case})", fault_count + 1)
