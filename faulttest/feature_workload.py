"""One more client per machine, for directories, tags, jobs, sibling devices, `recover` and the quota."""

import random
import threading
import time
from collections.abc import Callable

from bench.concurrency import map_concurrently
from faulttest.audit import audit_copies, audit_quota, list_holders
from faulttest.catalog import SharedFile
from faulttest.group import Group
from faulttest.history import get_member_name
from faulttest.jobs import TAGS, JobObserver
from faulttest.node import Node
from faulttest.outputs import ExistingOutput
from faulttest.workload import (
    MAX_FILE_BYTES,
    REQUEST_TIMEOUT_S,
    Workload,
    draw_file_size,
    draw_request_delay_s,
    retract_file,
)

# Relative to the delay of the other clients.
REQUEST_DELAY_FACTOR = 3


class FeatureClient:
    def __init__(self, group: Group, workload: Workload, node: Node, jobs: JobObserver, rng: random.Random) -> None:
        self._group, self._workload, self._node, self._jobs, self._rng = group, workload, node, jobs, rng

    def run_client(self, activity_rank: int, stop_event: threading.Event) -> None:
        weights: dict[Callable[[], object], float] = {
            self._share_tagged_source: 12,
            self._rewrite_source_during_share: 1,
            self._fetch_directory: 20,
            self._queue_fetch: 25,
            lambda: self._jobs.delete_completed_output(self._rng): 12,
            self._retract_and_recover: 8,
            lambda: audit_quota(self._group, self._node): 20,
        }
        while not stop_event.wait(REQUEST_DELAY_FACTOR * draw_request_delay_s(activity_rank, self._rng)):
            if self._node.device:
                self._rng.choices(list(weights), list(weights.values()))[0]()

    def _share_tagged_source(self) -> None:
        is_directory = self._rng.random() < 0.7
        file = self._workload.create_source(self._node, draw_file_size(self._rng), self._rng, "", is_directory)
        file.tag = self._rng.choice(TAGS)
        self._workload.share_source(self._node, file, "--timeout", REQUEST_TIMEOUT_S)

    def _rewrite_source_during_share(self) -> None:
        """The share may fail. If it does not, it has the content from before the change."""
        file = self._workload.create_source(self._node, self._rng.randint(1, MAX_FILE_BYTES), self._rng)
        file.is_permanent = False
        with open(file.source_path, "r+b", buffering=0) as source:
            if self._workload.share_source(self._node, file, "--no-wait").is_success:
                source.seek(file.size_bytes // 2)
                source.write(bytes(file.size_bytes - file.size_bytes // 2))

    def _fetch_directory(self) -> None:
        """A plain rename would replace an empty directory, so a third of these fetches meet one."""
        if files := [file for file in self._group.catalog.list_live_files() if file.is_directory]:
            existing = self._rng.choice([None, None, ExistingOutput("directory", self._rng.expovariate(20))])
            file_ids = [self._rng.choice(files).file_id]
            self._workload.outputs.fetch_files(self._node, file_ids, REQUEST_TIMEOUT_S, existing=existing)

    def _queue_fetch(self) -> None:
        if file := self._group.catalog.select_popular_file(self._rng):
            self._jobs.queue_fetch(file, self._rng)

    def _retract_and_recover(self) -> None:
        """Retracts a file of any device of this member. Its holders then recover it during the grace period."""
        files = self._group.catalog.list_live_files("saved")
        files = [file for file in files if not file.is_permanent and get_member_name(file.sharer) == self._node.member]
        if not files:
            return
        file: SharedFile = self._rng.choice(files)
        retract_file(self._node, file)
        time.sleep(self._rng.uniform(0, REQUEST_TIMEOUT_S))
        audit_copies(self._group, [file], "retraction")
        holders = list_holders(self._group, file)
        map_concurrently(lambda node: self._workload.outputs.recover_file(node, file.file_id), holders, len(holders))
