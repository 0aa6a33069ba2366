"""A flash crowd: every machine fetches one new file, and some of them fail in mid-transfer."""

import random
import time
from functools import partial

from bench.concurrency import map_concurrently
from faulttest.catalog import SharedFile
from faulttest.faults import inject_fault
from faulttest.group import Group
from faulttest.history import Phase
from faulttest.jobs import CROWD_TAG
from faulttest.load import Load
from faulttest.node import Node
from faulttest.recovery import VERIFY_TIMEOUT_S, poll_until
from faulttest.schedule import PEAK_TIMEOUT_S, Crowd
from faulttest.workload import Workload

FETCH_TIMEOUT_S = 20
# The peak begins when one of the machines that will fail has received this fraction of the file.
PEAK_FRACTION = 0.25


class CrowdRunner:
    def __init__(self, group: Group, workload: Workload, plan: Crowd) -> None:
        self._group, self._workload, self._plan = group, workload, plan
        self._sharer = group.machines[plan.sharer]
        self._unfinished_nodes: list[Node] = []
        rng = random.Random(plan.seed)
        self.file: SharedFile = workload.create_source(
            self._sharer, plan.size_bytes, rng, plan.file_name, plan.is_directory
        )
        self.file.tag, self.file.is_permanent = CROWD_TAG, True

    def run_crowd(self, load: Load) -> None:
        """Returns once the faults of the peak have ended. The fetches continue as tasks of `load`.

        The subscribers start by themselves. Every other machine runs `fetch` as soon as the file ID exists.
        """
        time.sleep(self._plan.offset_s)
        self._workload.share_source(self._sharer, self.file, "--no-wait")
        if not self.file.file_id:
            return
        excluded_indexes = {self._plan.sharer, *self._plan.subscribers}
        fetchers = [node for node in self._group.list_current_nodes() if node.index not in excluded_indexes]
        for node in fetchers:
            load.start_task(partial(self._fetch_file, node))
        self._wait_for_peak()
        map_concurrently(partial(inject_fault, self._group), self._plan.peak_faults, len(self._plan.peak_faults))

    def repeat_fetches(self) -> None:
        """After the faults, each fetcher that did not get the file tries again."""

        def repeat_fetch(node: Node) -> None:
            self._workload.outputs.fetch_files(node, [self.file.file_id], VERIFY_TIMEOUT_S, Phase.RESOLVE)

        if self.file.state == "saved":
            nodes = [node for node in self._group.list_current_nodes() if node in self._unfinished_nodes]
            map_concurrently(repeat_fetch, nodes, len(nodes))

    def _fetch_file(self, node: Node) -> None:
        (call,) = self._workload.outputs.fetch_files(node, [self.file.file_id], FETCH_TIMEOUT_S)
        if not call.is_success:
            self._unfinished_nodes.append(node)

    def _wait_for_peak(self) -> None:
        start = self._group.history.get_time()
        indexes = {fault.nodes[0] for fault in self._plan.peak_faults} - {self._plan.sharer}
        fractions: dict[int, float] = {}

        def get_fraction(index: int) -> tuple[int, float]:
            reply = self._group.machines[index].run_command("transfers", kill_after_s=1).reply
            progress = {transfer["file_id"]: transfer["completed_bytes"] for transfer in reply.get("transfers", [])}
            return index, progress.get(self.file.file_id, 0) / self.file.size_bytes

        def is_at_peak() -> bool:
            fractions.update(map_concurrently(get_fraction, indexes, len(indexes)))
            return max(fractions.values(), default=0) >= PEAK_FRACTION

        poll_until(is_at_peak, time.monotonic() + PEAK_TIMEOUT_S, 0.1)
        self._group.history.record_event(
            "crowd", self._plan.sharer, start, file_id=self.file.file_id, fractions=fractions
        )
