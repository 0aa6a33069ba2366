"""One more client per machine, which fills the cache, and alters outputs that its daemon is serving."""

import errno
import random
import threading
from pathlib import Path

from faulttest.catalog import SharedFile
from faulttest.content import delete_path, edit_content
from faulttest.group import Group
from faulttest.node import Node
from faulttest.outputs import ALTERED_DIRECTORY_NAME
from faulttest.workload import REQUEST_TIMEOUT_S, Workload, create_cached_copy, draw_request_delay_s

ALTERATIONS = ["edit", "edit_with_restored_mtime", "move", "delete"]
# Relative to the delay of the first two clients.
REQUEST_DELAY_FACTOR = 1.5
CACHE_PROBABILITY = 0.6
MAX_ALTERATION_DELAY_S = 2


def alter_output(path: Path, alteration: str, rng: random.Random) -> None:
    """`alteration` is one of ALTERATIONS."""
    if alteration == "move":
        path.rename(path.with_name(f"{path.name}-moved"))
    elif alteration == "delete":
        delete_path(path)
    else:
        edit_content(path, rng, should_restore_mtime=alteration != "edit")


class OutputClient:
    def __init__(self, group: Group, workload: Workload, node: Node, rng: random.Random) -> None:
        self._group, self._workload, self._node, self._rng = group, workload, node, rng
        self._directory = node.volume.path / ALTERED_DIRECTORY_NAME

    def run_client(self, activity_rank: int, stop_event: threading.Event) -> None:
        while not stop_event.wait(REQUEST_DELAY_FACTOR * draw_request_delay_s(activity_rank, self._rng)):
            if self._node.device and (file := self._group.catalog.select_popular_file(self._rng)):
                if self._rng.random() < CACHE_PROBABILITY:
                    create_cached_copy(self._node, file, REQUEST_TIMEOUT_S)
                else:
                    self._fetch_and_alter(file, stop_event)
        with self._node.volume.lock:
            for path in list(self._directory.glob("output-*")):
                delete_path(path)

    def _fetch_and_alter(self, file: SharedFile, stop_event: threading.Event) -> None:
        node, path = self._node, self._directory / f"output-{self._group.allocate_number()}"
        if not self._workload.outputs.fetch_files(node, [file.file_id], REQUEST_TIMEOUT_S, path=path)[0].is_success:
            return
        stop_event.wait(self._rng.uniform(0, MAX_ALTERATION_DELAY_S))
        alteration = self._rng.choice(ALTERATIONS)
        try:
            with node.volume.lock:
                alter_output(path, alteration, self._rng)
        except OSError as error:
            if error.errno != errno.ENOSPC:
                raise
        else:
            self._group.history.record_event("alteration", node.index, name=alteration, file_id=file.file_id)
