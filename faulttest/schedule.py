"""The seeded fault schedule. It has no I/O and depends on nothing that the daemons do.

Two copies survive the loss of one, so each round destroys data on one machine only, its target. Faults that destroy
nothing which was synced are unrestricted, and may hit every machine at once.
"""

import itertools
import math
import random
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, replace

from faulttest.settings import LARGE_QUOTA_BYTES, PERMANENT_NODE_COUNT, SMALL_QUOTA_BYTES, get_quota_bytes, is_roaming

ROUND_DURATION_S = 25.0
# Every eighth round has a partition that outlasts `repair_delay` and every connection timeout.
LONG_ROUND_PERIOD = 8
LONG_ROUND_DURATION_S = 200.0
LONG_PAUSE_S = 75.0
FAULTS_PER_NODE_SECOND = 1 / 45
MIN_FAULTS_PER_SECOND = 0.3
# At the link rate, a crowd's file takes 3 to 5 s.
CROWD_SIZE_RANGE = (18_000_000, 30_000_000)
# Every third crowd has a file above 64 MiB, whose pieces travel on lanes instead of the primary connection.
LARGE_CROWD_SIZE_RANGE = (68_000_000, 72_000_000)
PEAK_TIMEOUT_S = 4.0
MAX_PEAK_FAULT_DURATION_S = 3.0
MAX_COPY_COUNT = 3

TRANSIENT_FAULTS = ["kill", "pause", "power_loss", "offline", "full_disk", "full_disk_power_loss"]
TRANSIENT_FAULT_WEIGHTS = [3, 3, 4, 2, 2, 1]
REMOVAL_FAULTS = ["remove_member", "destroy_machine"]
DESTRUCTIVE_FAULTS = ["corrupt_store", "delete_store", "old_disk", "empty_disk", "cloned_disk", *REMOVAL_FAULTS]
PEAK_FAULTS = ["kill", "pause", "power_loss", "offline", "full_disk"]
# Scheduled like faults, but not counted as such.
OPERATIONS = ["late_join", "drain"]
PARTITIONS = ["split", "one_way", "site", "bridge", "outbound_only"]


@dataclass(frozen=True)
class Fault:
    name: str
    offset_s: float
    duration_s: float
    # For a partition, every node in random order: the topology takes its sides from this order.
    nodes: tuple[int, ...]
    seed: int

    def overlaps(self, other: "Fault") -> bool:
        start, end = self.offset_s, self.offset_s + self.duration_s
        is_concurrent = start < other.offset_s + other.duration_s and other.offset_s < end
        return is_concurrent and not set(self.nodes).isdisjoint(other.nodes)


@dataclass(frozen=True)
class Crowd:
    offset_s: float
    sharer: int
    file_name: str
    size_bytes: int
    is_directory: bool
    subscribers: list[int]
    # They start together when the crowd reaches its peak, which is at their `offset_s` at the latest.
    peak_faults: list[Fault]
    seed: int


@dataclass(frozen=True)
class Round:
    index: int
    duration_s: float
    partition: Fault
    destructive_fault: Fault
    # Includes `destructive_fault`. No two overlap on one node.
    node_faults: list[Fault]
    crowd: Crowd
    # The node with a watched directory.
    exporter: int


def plan_rounds(seed: int, node_count: int) -> Iterator[Round]:
    """Cycles through the destructive faults and the partitions, so that seven rounds contain every kind."""
    rng = random.Random(seed)
    destructive_names = itertools.cycle(rng.sample(DESTRUCTIVE_FAULTS, len(DESTRUCTIVE_FAULTS)))
    partition_names = itertools.cycle(rng.sample(PARTITIONS, len(PARTITIONS)))
    vacant_node = None
    for index in itertools.count():
        plan = _plan_round(rng, index, node_count, next(destructive_names), next(partition_names), vacant_node)
        vacant_node = plan.destructive_fault.nodes[0] if plan.destructive_fault.name in REMOVAL_FAULTS else None
        yield plan


def _plan_round(
    rng: random.Random, index: int, node_count: int, destructive_name: str, partition_name: str, vacant_node: int | None
) -> Round:
    is_long = index % LONG_ROUND_PERIOD == LONG_ROUND_PERIOD - 1
    round_duration_s = LONG_ROUND_DURATION_S if is_long else ROUND_DURATION_S
    nodes = [node for node in range(node_count) if node != vacant_node]

    def draw_fault(name: str, duration_s: float, *fault_nodes: int) -> Fault:
        return Fault(name, rng.uniform(2, round_duration_s - duration_s), duration_s, fault_nodes, rng.getrandbits(32))

    target = rng.choice(nodes[PERMANENT_NODE_COUNT:] if destructive_name in REMOVAL_FAULTS else nodes)
    destructive_fault = draw_fault(destructive_name, 12 if destructive_name == "cloned_disk" else 2, target)
    faults = [destructive_fault]
    if destructive_name == "destroy_machine":
        nodes.remove(target)
    if vacant_node is not None:
        faults.append(draw_fault("late_join", 10, vacant_node))

    def add_fault(name: str, duration_s: float, *fault_nodes: int, reserved: Sequence[Fault] = ()) -> None:
        candidates = (draw_fault(name, duration_s, *fault_nodes) for _ in range(20))
        if fault := next((fault for fault in candidates if not any(map(fault.overlaps, [*faults, *reserved]))), None):
            faults.append(fault)

    if index % 3 == 1:
        add_fault("group_power_loss", 4, *nodes)
    if target in nodes and rng.random() < 0.5:
        add_fault("corrupt_store", 1, target)
    for _ in range(round(round_duration_s * max(MIN_FAULTS_PER_SECOND, node_count * FAULTS_PER_NODE_SECOND))):
        (name,) = rng.choices(TRANSIENT_FAULTS, TRANSIENT_FAULT_WEIGHTS)
        is_long_pause = is_long and name == "pause" and rng.random() < 0.15
        add_fault(name, LONG_PAUSE_S if is_long_pause else rng.uniform(0.1, 8), rng.choice(nodes))

    offset_s = rng.uniform(5, 15)
    order = tuple(rng.sample(range(node_count + 1), node_count + 1))  # The last index is the host of clones.
    partition = Fault(partition_name, offset_s, round_duration_s - offset_s, order, rng.getrandbits(32))

    # The rest has its own generator, so that it does not affect the draws of later rounds.
    rng = random.Random(f"{partition.seed}/features")
    # Each of these nodes has space for any file, and keeps its data and membership in this round.
    intact_nodes = [node for node in nodes if node != target and get_quota_bytes(node) != SMALL_QUOTA_BYTES]
    for name in rng.sample(["drain", "lower_quota"], 2):
        candidates = [node for node in intact_nodes if get_quota_bytes(node) == LARGE_QUOTA_BYTES]
        if candidates and len(intact_nodes) > MAX_COPY_COUNT:
            intact_nodes.remove(node := rng.choice(candidates))
            add_fault(name, 1, node)
    crowd = _plan_crowd(rng, index, round_duration_s, nodes, intact_nodes, faults)
    exporter = rng.choice([node for node in intact_nodes if not get_quota_bytes(node)])
    # A peak fault starts as soon as the crowd reaches its peak.
    peak_windows = [
        replace(fault, offset_s=crowd.offset_s, duration_s=PEAK_TIMEOUT_S + fault.duration_s)
        for fault in crowd.peak_faults
    ]
    for node in filter(is_roaming, nodes):
        add_fault("change_address", rng.uniform(0, 3), node, reserved=peak_windows)
    return Round(index, round_duration_s, partition, destructive_fault, faults, crowd, exporter)


def _plan_crowd(
    rng: random.Random, index: int, round_duration_s: float, nodes: list[int], sharers: list[int], faults: list[Fault]
) -> Crowd:
    """A quarter of the fetchers fail at the peak, and in two crowds of three so does the sharer."""
    window_s = PEAK_TIMEOUT_S + MAX_PEAK_FAULT_DURATION_S
    # The first fault is the destructive one. Its target may have no daemon at the peak.
    nodes = [node for node in nodes if node not in faults[0].nodes]
    victim_count = math.ceil(len(nodes) / 4)
    # The sharer is one of these, and the file exceeds the small quota.
    candidates = [node for node in rng.sample(nodes, len(nodes)) if get_quota_bytes(node) != SMALL_QUOTA_BYTES]

    def list_idle_nodes(offset_s: float) -> list[int]:
        windows = {node: Fault("", offset_s, window_s, (node,), 0) for node in candidates}
        return [node for node, window in windows.items() if not any(map(window.overlaps, faults))]

    offsets_s = [rng.uniform(1, round_duration_s - window_s) for _ in range(20)]
    offset_s = max(offsets_s, key=lambda offset_s: min(len(list_idle_nodes(offset_s)), victim_count + 1))
    idle_nodes = list_idle_nodes(offset_s)
    sharer = next((node for node in idle_nodes if node in sharers), sharers[0])
    victims = [node for node in idle_nodes if node != sharer][:victim_count]
    if sharer in idle_nodes and rng.random() < 2 / 3:
        victims.append(sharer)

    def draw_fault(node: int) -> Fault:
        duration_s = rng.uniform(0.1, MAX_PEAK_FAULT_DURATION_S)
        return Fault(rng.choice(PEAK_FAULTS), offset_s + PEAK_TIMEOUT_S, duration_s, (node,), rng.getrandbits(32))

    is_directory = rng.random() < 1 / 3
    return Crowd(
        offset_s=offset_s,
        sharer=sharer,
        file_name=f"cut-{index}.{'card' if is_directory else 'mxf'}",
        size_bytes=rng.randint(*(LARGE_CROWD_SIZE_RANGE if index % 3 == 1 else CROWD_SIZE_RANGE)),
        is_directory=is_directory,
        subscribers=rng.sample(nodes, len(nodes) // 2),
        peak_faults=[draw_fault(node) for node in victims],
        seed=rng.getrandbits(32),
    )
