"""Laptops move between the studio, a NAT, and a home that reaches only two gateways, while any machine fails."""

import random
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace

from bench.concurrency import map_concurrently
from faulttest import settings
from faulttest.driver import RoundDriver, RoundResult
from faulttest.faults import inject_fault
from faulttest.history import Phase
from faulttest.load import start_load
from faulttest.node import Node
from faulttest.recovery import VERIFY_TIMEOUT_S
from faulttest.schedule import TRANSIENT_FAULTS, Fault, Round, plan_rounds

# An admin and a storage device.
GATEWAY_INDEXES = (1, 3)
# They include an admin and a member's second device. The first two are always at home.
LAPTOP_INDEXES = (4, 6, 5, 7, 8, 10)
HOME_LAPTOP_COUNT = 2
# Above 64 MiB, so that its pieces travel on lanes. At the link rate it takes 12 s.
LARGE_FILE_BYTES = 70_000_000
GATEWAY_FAULT_NAMES = ["kill", "pause", "offline", "power_loss"]
GATEWAY_FAULT_DURATION_S = 25


def select_profile(node_index: int) -> settings.MachineProfile:
    return replace(settings.select_profile_without_quota(node_index), is_gateway=node_index in GATEWAY_INDEXES)


class GatewayDriver(RoundDriver):
    def iterate_rounds(self) -> Iterator[RoundResult]:
        machines = self._group.machines
        nodes_by_activity = random.Random(f"{self._seed}/activity").sample(machines, len(machines))
        for plan in plan_rounds(self._seed, len(machines) - 1):
            rng = random.Random(f"{self._seed}/{plan.index}/gateways")
            self._move_laptops(rng)
            fault_count = self._run_load_and_faults(plan, nodes_by_activity)
            self._recovery.restore_group()
            self._run_fetch_between_homes(rng)
            self._recovery.restore_group()
            self._recovery.verify_files(is_exhaustive=False)
            map_concurrently(self._workload.outputs.inspect_directory, machines, 2)
            yield RoundResult(f"round {plan.index} ({plan.partition.name})", fault_count + 3)

    def _move_laptops(self, rng: random.Random) -> None:
        """A laptop keeps its address and its daemon, so it has to notice the change by itself."""
        group, network = self._group, self._group.network
        gateways = [group.machines[index].host for index in GATEWAY_INDEXES]
        locations = {}
        for rank, index in enumerate(LAPTOP_INDEXES):
            locations[index] = "home" if rank < HOME_LAPTOP_COUNT else rng.choice(["studio", "nat", "home"])
            if locations[index] == "studio":
                network.remove_nat(group.machines[index].host)
            else:
                network.place_behind_nat(group.machines[index].host, gateways if locations[index] == "home" else None)
        group.history.record_event("fault", None, name="nat", is_destructive=False, locations=locations)

    def _run_load_and_faults(self, plan: Round, nodes_by_activity: list[Node]) -> int:
        """Returns the number of faults of machines."""
        faults = [fault for fault in plan.node_faults if fault.name in [*TRANSIENT_FAULTS, "group_power_loss"]]
        with start_load(self._group, self._workload, nodes_by_activity, faults, f"{self._seed}/{plan.index}") as load:
            load.run_partition(plan.partition)
            self._recovery.measure_convergence("heal")
        return len(faults)

    def _run_fetch_between_homes(self, rng: random.Random) -> None:
        """The fetch has to succeed, although the gateway that carries most of it fails."""
        group, workload = self._group, self._workload
        sharer, fetcher = (group.machines[index] for index in rng.sample(LAPTOP_INDEXES[:HOME_LAPTOP_COUNT], 2))
        file = workload.create_source(sharer, LARGE_FILE_BYTES, rng)
        previous_bytes = self._read_forwarded_bytes()
        workload.share_source(sharer, file, "--no-wait", phase=Phase.VERIFY)
        with ThreadPoolExecutor() as pool:
            fetch = pool.submit(workload.outputs.fetch_files, fetcher, [file.file_id], VERIFY_TIMEOUT_S, Phase.VERIFY)
            time.sleep(rng.uniform(2, 8))
            byte_counts = {
                index: count - previous_bytes[index] for index, count in self._read_forwarded_bytes().items()
            }
            victim = max(byte_counts, key=lambda index: byte_counts[index])
            inject_fault(group, Fault(rng.choice(GATEWAY_FAULT_NAMES), 0, GATEWAY_FAULT_DURATION_S, (victim,), 0))
            (call,) = fetch.result()
        details = {"forwarded_bytes": byte_counts[victim], "duration_s": call.end - call.start}
        group.history.record_event("gateway_loss", victim, call.start, **details)
        self._recovery.measure_convergence("heal")

    def _read_forwarded_bytes(self) -> dict[int, int]:
        replies = {index: self._group.machines[index].run_command("status").reply for index in GATEWAY_INDEXES}
        return {index: reply.get("connectivity", {}).get("forwarded_bytes", 0) for index, reply in replies.items()}
