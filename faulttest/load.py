"""The concurrent part of a round: clients, scheduled faults and a partition."""

import random
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import contextmanager
from functools import partial

from bench.concurrency import MAX_ACTION_COUNT
from faulttest.faults import inject_fault
from faulttest.group import Group
from faulttest.node import Node
from faulttest.partitions import apply_partition, list_blocked_pairs
from faulttest.schedule import Fault
from faulttest.workload import CLIENTS_PER_NODE, Workload


class Load:
    def __init__(self, group: Group, pool: ThreadPoolExecutor) -> None:
        self.stop_event = threading.Event()
        self._group, self._pool, self._start = group, pool, group.history.get_time()
        self._tasks: list[Future[object]] = []
        self._faults: list[Future[object]] = []

    def start_task(self, task: Callable[[], object]) -> None:
        """`task` may still run after the heal."""
        self._tasks.append(self._pool.submit(task))

    def start_fault(self, action: Callable[[], object], offset_s: float = 0) -> None:
        """The heal waits for `action`."""
        self._faults.append(self._pool.submit(lambda: self.stop_event.wait(offset_s) or action()))

    def wait_for_faults(self) -> None:
        for fault in self._faults:
            fault.result()

    def wait_for_tasks(self) -> None:
        for task in self._tasks:
            task.result()

    def run_partition(self, partition: Fault) -> None:
        """Heals `partition` once its duration and all faults have ended, and stops the clients."""
        network, history = self._group.network, self._group.history
        time.sleep(partition.offset_s)
        with apply_partition(network, partition):
            start = history.get_time()
            time.sleep(partition.duration_s)
            self.wait_for_faults()
        self.stop_clients()
        pairs = list_blocked_pairs(partition, network.hosts)
        blocked = [(source.index, destination.index) for source, destination in pairs]
        name = f"partition_{partition.name}"
        history.record_event("fault", None, start, name=name, is_destructive=False, blocked=blocked)

    def stop_clients(self) -> None:
        if not self.stop_event.is_set():
            self.stop_event.set()
            self._group.history.record_event("load", None, self._start)


@contextmanager
def start_load(
    group: Group, workload: Workload, nodes_by_activity: list[Node], faults: list[Fault], seed: str
) -> Iterator[Load]:
    """On exit, stops the clients and waits for their requests."""
    with ThreadPoolExecutor(MAX_ACTION_COUNT) as pool:
        load = Load(group, pool)
        try:
            for client_index in range(CLIENTS_PER_NODE * len(nodes_by_activity)):
                rank, rng = client_index // CLIENTS_PER_NODE, random.Random(f"{seed}/{client_index}")
                load.start_task(partial(workload.run_client, nodes_by_activity[rank], rank + 1, rng, load.stop_event))
            for fault in faults:
                load.start_fault(partial(inject_fault, group, fault), fault.offset_s)
            yield load
            load.wait_for_faults()
        finally:
            load.stop_clients()
        load.wait_for_tasks()
