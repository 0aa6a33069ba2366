"""Repeats a removal round, an absence round and a space round on machines without a quota."""

import itertools
from collections.abc import Iterator

from bench.concurrency import map_concurrently
from faulttest.driver import RoundDriver, RoundResult
from faulttest.group import Group
from faulttest.schedule import ROUND_DURATION_S, TRANSIENT_FAULTS, Fault, Round, plan_rounds
from faulttest.settings import COMMON_SETTINGS, LARGE_IMAGE_BYTES, MachineProfile, has_storage_role
from faulttest.turnover.absences import run_absence_round
from faulttest.turnover.removals import RemovalRounds
from faulttest.turnover.space import run_space_round, sample_free_space

# It outlasts a partition and the convergence after it, so each unconfirmed retraction can be undone.
GRACE_PERIOD_S = 75
# These images have about 105 MB and 235 MB for files.
SMALL_IMAGE_BYTES = 128 << 20
SMALL_STORAGE_IMAGE_BYTES = 256 << 20
SPACE_ROUND_PERIOD = 2


def select_profile(node_index: int) -> MachineProfile:
    """A third of the machines, and every second storage device, have a small volume."""
    settings = COMMON_SETTINGS | {"grace_period": f"{GRACE_PERIOD_S}s"}
    if has_storage_role(node_index):
        image_bytes = SMALL_STORAGE_IMAGE_BYTES if node_index % 12 == 9 else LARGE_IMAGE_BYTES
        return MachineProfile(settings | {"storage_role": "storage"}, image_bytes)
    return MachineProfile(settings, SMALL_IMAGE_BYTES if node_index % 3 == 2 else LARGE_IMAGE_BYTES)


class TurnoverDriver(RoundDriver):
    def __init__(self, group: Group, seed: int) -> None:
        super().__init__(group, seed)
        self._removals = RemovalRounds(group, self._workload, self._recovery, seed)

    def iterate_rounds(self) -> Iterator[RoundResult]:
        group, workload, recovery = self._group, self._workload, self._recovery
        plans = plan_rounds(self._seed, len(group.machines) - 1)
        plans = (plan for plan in plans if plan.duration_s == ROUND_DURATION_S)
        for cycle_index in itertools.count():
            plan, seed = next(plans), f"{self._seed}/{cycle_index}"
            faults = _list_transient_faults(plan)
            with sample_free_space(group):
                self._removals.run_round(plan.partition, faults, f"{seed}/removal")
                run_absence_round(group, workload, recovery, f"{seed}/absence")
                if cycle_index % SPACE_ROUND_PERIOD == 0:
                    # A filled volume would empty the cache that this round has to accumulate.
                    space_faults = [item for item in _list_transient_faults(next(plans)) if "disk" not in item.name]
                    run_space_round(group, workload, recovery, space_faults, f"{seed}/space")
                    faults += space_faults
            map_concurrently(workload.outputs.inspect_directory, group.machines, 2)
            yield RoundResult(f"cycle {cycle_index}", 1 + len(faults))

    def verify_final_state(self) -> None:
        self._removals.reject_undecided_devices()
        super().verify_final_state()


def _list_transient_faults(plan: Round) -> list[Fault]:
    return [fault for fault in plan.node_faults if fault.name in (*TRANSIENT_FAULTS, "group_power_loss")]
