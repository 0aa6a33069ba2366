"""Each round shares and reads new versions under faults, and then measures one delta without them."""

import itertools
import random
import signal
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from bench.concurrency import map_concurrently
from faulttest.driver import RoundDriver, RoundResult
from faulttest.faults import inject_fault
from faulttest.group import Group
from faulttest.history import Phase
from faulttest.load import start_load
from faulttest.node import Node
from faulttest.schedule import PARTITIONS, ROUND_DURATION_S, Fault
from faulttest.stores import measure_copies
from faulttest.versions.client import FAULT_NAMES, VersionClient
from faulttest.versions.stack import Stack
from faulttest.workload import retract_file

# The size of each stack's first version, and whether it is a directory. Above 64 MiB, pieces travel on lanes.
STACK_SHAPES = [(68_000_000, False), (16_000_000, True), (16_000_000, False), (4_000_000, True)]
MAX_FAULT_DURATION_S = 4
# Later faults could outlast the partition.
MAX_FAULT_OFFSET_S = ROUND_DURATION_S - MAX_FAULT_DURATION_S
SCHEDULED_FAULT_NAMES = [*FAULT_NAMES * 2, *["damage_recipes"] * 6, "corrupt_store"]
MAX_SHARE_DELAY_S = 14
BASE_RETRACTION_PROBABILITY = 0.3
RETAINED_VERSION_COUNT = 3
# A sharer that runs for this part of each period is still sealing when the players read.
THROTTLE_RUN_S, THROTTLE_PERIOD_S, THROTTLE_DURATION_S = 0.001, 0.05, 4


class VersionDriver(RoundDriver):
    def __init__(self, group: Group, seed: int) -> None:
        super().__init__(group, seed)
        self._clients = [VersionClient(group, self._workload, node) for node in group.list_current_nodes()]
        self._stacks: list[Stack] = []

    def iterate_rounds(self) -> Iterator[RoundResult]:
        sharers = random.Random(self._seed).sample(self._group.list_current_nodes(), len(STACK_SHAPES))
        for sharer, shape in zip(sharers, STACK_SHAPES, strict=True):
            self._stacks.append(stack := Stack(self._workload, sharer, *shape, f"{self._seed}/stack/{sharer.index}"))
            self._run_clients(partial(VersionClient.fetch_version, stack=stack, file=stack.root, phase=Phase.VERIFY))
        for index, stack in enumerate(itertools.cycle(self._stacks)):
            rng = random.Random(f"{self._seed}/{index}")
            self._run_load_and_faults(PARTITIONS[index % len(PARTITIONS)], rng)
            self._run_clients(VersionClient.delete_unused_outputs)
            self._recovery.restore_group()
            self._probe_delta(stack, rng)
            self._recovery.restore_group()
            self._probe_retraction(stack, rng)
            yield RoundResult(f"round {index}", len(SCHEDULED_FAULT_NAMES) + 1)

    def _run_clients(self, action: Callable[[VersionClient], object]) -> None:
        map_concurrently(action, self._clients, len(self._clients))

    def _run_load_and_faults(self, partition_name: str, rng: random.Random) -> None:
        group, deadline = self._group, time.monotonic() + MAX_FAULT_OFFSET_S

        def draw_fault(node: Node, name: str) -> Fault:
            offset_s, duration_s = rng.uniform(1, MAX_FAULT_OFFSET_S), rng.uniform(0.1, MAX_FAULT_DURATION_S)
            return Fault(name, offset_s, duration_s, (node.index,), rng.getrandbits(32))

        def start_fault(node: Node, name: str) -> bool:
            if is_allowed := time.monotonic() < deadline and not node.fault_lock.locked():
                load.start_fault(partial(inject_fault, group, draw_fault(node, name)))
            return is_allowed

        faults = [draw_fault(rng.choice(self._clients).node, name) for name in SCHEDULED_FAULT_NAMES]
        offset_s, order = rng.uniform(5, 15), tuple(rng.sample(range(len(group.machines)), len(group.machines)))
        partition = Fault(partition_name, offset_s, ROUND_DURATION_S - offset_s, order, rng.getrandbits(32))
        rngs = (random.Random(f"{partition.seed}/{index}") for index in itertools.count())
        with start_load(group, self._workload, [], faults, "") as load:
            for stack in self._stacks:
                load.start_fault(partial(_share_versions, stack, next(rngs), deadline))
            for client in self._clients:
                load.start_task(partial(client.run_reader, self._stacks, next(rngs), load.stop_event))
                for stack in self._stacks:
                    load.start_task(partial(client.follow_stack, stack, start_fault, next(rngs), load.stop_event))
            load.run_partition(partition)
            self._recovery.measure_convergence("heal")

    def _probe_delta(self, stack: Stack, rng: random.Random) -> None:
        """Every device gets the latest version. It then plays the next one during its sealing, and fetches it."""
        group = self._group
        self._run_clients(lambda client: client.fetch_version(stack, None, Phase.VERIFY))
        file, seed = stack.create_version(), rng.random()

        def read_version(client: VersionClient) -> None:
            client_rng = random.Random(f"{seed}/{client.node.index}")
            if playback := client.start_playback(stack, file, client_rng, Phase.VERIFY):
                client.read_range(playback, client_rng, Phase.VERIFY)
            stack.sharer.run_command("versions", stack.root.file_id, phase=Phase.VERIFY)
            client.fetch_version(stack, file, Phase.VERIFY)

        nodes = [client.node for client in self._clients if client.node is not stack.sharer]
        earlier_copies = list(map(measure_copies, nodes))
        start, before = group.history.get_time(), group.network.read_traffic().hosts
        with ThreadPoolExecutor(1) as pool:
            throttling = pool.submit(_throttle_daemon, stack.sharer)
            stack.share_version(file, Phase.VERIFY)
            self._run_clients(read_version)
            throttling.result()
        after = group.network.read_traffic().hosts
        details = {
            "nodes": [node.index for node in nodes],
            "received_bytes": [after[node.index].down - before[node.index].down for node in nodes],
            # A pin of another file may arrive on the same link.
            "other_stored_bytes": [
                sum(
                    max(0, size_bytes - copies.get(file_id, 0))
                    for file_id, size_bytes in measure_copies(node).items()
                    if file_id != file.file_id
                )
                for node, copies in zip(nodes, earlier_copies, strict=True)
            ],
        }
        group.history.record_event("delta", stack.sharer.index, start, file_id=file.file_id, **details)

    def _probe_retraction(self, stack: Stack, rng: random.Random) -> None:
        """Every device plays the oldest version, is searched for plaintext, and reads again after the retraction."""
        file = stack.list_live_versions()[0]
        if file.is_directory:
            self._run_clients(lambda client: client.fetch_items(stack, file, ["*0.exr"], Phase.VERIFY))
        map_concurrently(self._workload.outputs.inspect_directory, self._group.machines, 2)
        playbacks = {client: client.start_playback(stack, file, rng, Phase.VERIFY) for client in self._clients}
        rngs = {client: random.Random(rng.random()) for client in self._clients}

        def read_range(client: VersionClient) -> None:
            if playback := playbacks[client]:
                client.read_range(playback, rngs[client], Phase.VERIFY)

        self._run_clients(read_range)
        self._run_clients(VersionClient.audit_plaintext)
        retract_file(stack.sharer, file, Phase.VERIFY)
        for other_stack in self._stacks:
            for old_file in other_stack.list_live_versions()[:-RETAINED_VERSION_COUNT]:
                retract_file(other_stack.sharer, old_file, Phase.VERIFY)
        self._recovery.measure_convergence("retraction")
        self._run_clients(read_range)
        for other_stack in self._stacks:
            other_stack.delete_unused_references()
            for client in self._clients:
                client.node.run_command("versions", other_stack.root.file_id, phase=Phase.VERIFY)


def _share_versions(stack: Stack, rng: random.Random, deadline: float) -> None:
    """Retracts some bases while their next version is being fetched. One saved version always remains."""
    while time.monotonic() + (delay_s := rng.uniform(0, MAX_SHARE_DELAY_S)) < deadline:
        time.sleep(delay_s)
        base = stack.list_live_versions()[-1]
        stack.share_version(stack.create_version(), Phase.LOAD)
        has_other_version = any(file is not base for file in stack.list_live_versions("saved"))
        if rng.random() < BASE_RETRACTION_PROBABILITY and has_other_version:
            time.sleep(rng.random())
            retract_file(stack.sharer, base)


def _throttle_daemon(node: Node) -> None:
    for _ in range(round(THROTTLE_DURATION_S / THROTTLE_PERIOD_S)):
        node.signal_daemon(signal.SIGSTOP)
        time.sleep(THROTTLE_PERIOD_S - THROTTLE_RUN_S)
        node.signal_daemon(signal.SIGCONT)
        time.sleep(THROTTLE_RUN_S)
