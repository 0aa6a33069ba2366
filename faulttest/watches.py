"""Exports into a watched directory. Each one stalls, half written and open, for longer than the quiet period."""

import random
import threading
import time

from faulttest.catalog import SharedFile
from faulttest.content import delete_path
from faulttest.group import Group
from faulttest.history import Phase
from faulttest.node import Node
from faulttest.recovery import REPAIR_TIMEOUT_S, poll_until
from faulttest.workload import Workload, describe_source

QUIET_PERIOD_S = 1
STALL_DURATION_S = 3
MAX_EXPORT_BYTES = 2_000_000


class Exporter:
    """One machine's watch in one round."""

    def __init__(self, group: Group, workload: Workload, node: Node) -> None:
        """No fault may be active."""
        self._group, self._workload, self._node = group, workload, node
        self._files: list[SharedFile] = []
        self._directory = node.directory / f"exports-{group.allocate_number()}"
        self._directory.mkdir()
        self._rule = node.run_command("watch", self._directory, "--quiet-period", QUIET_PERIOD_S, phase=Phase.VERIFY)

    def write_exports(self, rng: random.Random, stop_event: threading.Event) -> None:
        history = self._group.history
        while not stop_event.wait(rng.uniform(0, STALL_DURATION_S)):
            file = self._workload.create_source(self._node, rng.randint(2, MAX_EXPORT_BYTES), rng)
            file.copy_count = 2
            start, content = history.get_time(), file.source_path.read_bytes()
            with open(self._directory / file.name, "wb", buffering=0) as export:
                export.write(content[: len(content) // 2])
                stop_event.wait(STALL_DURATION_S)
                export.write(content[len(content) // 2 :])
            source = describe_source(file, self._directory / file.name)
            history.record_event("export", self._node.index, start, device=file.sharer, source=source)
            self._group.catalog.add_file(file)
            self._files.append(file)

    def wait_for_shares(self) -> None:
        """After the faults: waits until every export is listed, then removes the watch."""

        def is_shared() -> bool:
            listed_files = self._node.run_command("list", "--sharer", self._node.member).reply.get("files", [])
            return {file.name for file in self._files} <= {file["name"] for file in listed_files}

        poll_until(is_shared, time.monotonic() + REPAIR_TIMEOUT_S, 0.5)
        self._node.run_command("unwatch", self._rule.reply.get("rule_id"), phase=Phase.VERIFY)
        delete_path(self._directory)
