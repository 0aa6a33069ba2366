"""The rounds of the `random` scenario, with three overlapping projects whose rosters change under its faults."""

import random
import re
import threading
from collections.abc import Iterator
from contextlib import suppress
from functools import partial

from bench.concurrency import map_concurrently
from faulttest.driver import RandomDriver, RoundResult
from faulttest.group import Group
from faulttest.history import Phase
from faulttest.jobs import TAGS
from faulttest.load import Load
from faulttest.node import Node
from faulttest.settings import PERMANENT_NODE_COUNT
from faulttest.workload import REQUEST_TIMEOUT_S, draw_file_size

PROJECTS = ["alpha", "beta", "gamma"]
MEAN_SHARE_INTERVAL_S = 4
MEAN_ROSTER_INTERVAL_S = 5
MEAN_REQUEST_INTERVAL_S = 15
PRIVATE_NAME_PATTERN = re.compile(rb"private-\d+\.(?:mov|card)")


class ProjectDriver(RandomDriver):
    """The permanent admins stay in every project, so that they can verify each file."""

    def iterate_rounds(self) -> Iterator[RoundResult]:
        group, rng = self._group, random.Random(f"{self._seed}/rosters")
        permanent_members = [node.member for node in group.machines[:PERMANENT_NODE_COUNT]]
        for project in PROJECTS:
            group.admin.run_command("project", "create", project, phase=Phase.VERIFY)
            members = rng.sample(other_members := self._list_other_members(), len(other_members) // 2)
            group.admin.run_command("project", "add", project, *permanent_members, *members, phase=Phase.VERIFY)
        self._recovery.measure_convergence("rosters")
        for result in super().iterate_rounds():
            map_concurrently(partial(audit_names, group), group.list_current_nodes(), 4)
            yield result

    def _start_further_clients(self, load: Load, seed: str) -> None:
        for node in self._group.machines:
            load.start_task(
                partial(self._share_files, node, random.Random(f"{seed}/projects/{node.index}"), load.stop_event)
            )
        load.start_task(partial(self._request_histories, random.Random(f"{seed}/requests"), load.stop_event))
        for node in self._group.machines[:PERMANENT_NODE_COUNT]:
            load.start_task(
                partial(self._change_rosters, node, random.Random(f"{seed}/rosters/{node.index}"), load.stop_event)
            )

    def _list_other_members(self) -> list[str]:
        members = {node.member for node in self._group.list_current_nodes()}
        return sorted(members - {node.member for node in self._group.machines[:PERMANENT_NODE_COUNT]})

    def _share_files(self, node: Node, rng: random.Random, stop_event: threading.Event) -> None:
        """Tries any project. The other clients then fetch, reshare, retract and recover the file like any other."""
        while not stop_event.wait(rng.expovariate(1 / MEAN_SHARE_INTERVAL_S)):
            if node.device:
                is_directory = rng.random() < 0.2
                name = f"private-{self._group.allocate_number()}.{'card' if is_directory else 'mov'}"
                file = self._workload.create_source(node, draw_file_size(rng), rng, name, is_directory)
                file.project, file.tag = rng.choice(PROJECTS), rng.choice(TAGS)
                self._workload.share_source(node, file, "--project", file.project, "--timeout", REQUEST_TIMEOUT_S)

    def _change_rosters(self, admin: Node, rng: random.Random, stop_event: threading.Event) -> None:
        while not stop_event.wait(rng.expovariate(1 / MEAN_ROSTER_INTERVAL_S)):
            action, member = rng.choice(["add", "remove"]), rng.choice(self._list_other_members())
            admin.run_command("project", action, rng.choice(PROJECTS), member, kill_after_s=REQUEST_TIMEOUT_S)

    def _request_histories(self, rng: random.Random, stop_event: threading.Event) -> None:
        """A random sharer accepts its requests, and the others leave theirs open."""
        while not stop_event.wait(rng.expovariate(1 / MEAN_REQUEST_INTERVAL_S)):
            addition = ["add", rng.choice(PROJECTS), rng.choice(self._list_other_members()), "--request-history"]
            self._group.admin.run_command("project", *addition, kill_after_s=REQUEST_TIMEOUT_S)
            if (node := rng.choice(self._group.machines)).device:
                for request in node.run_command("requests", kill_after_s=REQUEST_TIMEOUT_S).reply.get("requests", []):
                    arguments = ["requests", "accept", request["request_id"]]
                    node.run_command(*arguments, kill_after_s=REQUEST_TIMEOUT_S, file_ids=request["file_ids"])


def audit_names(group: Group, node: Node) -> None:
    """Records the private names in the data directory. Ciphertext is left out for its size."""
    start, names = group.history.get_time(), set()
    for path in node.data_directory.rglob("*"):
        with suppress(FileNotFoundError):
            if path.is_file() and path.suffix != ".copy":
                names.update(PRIVATE_NAME_PATTERN.findall(path.read_bytes()))
    group.history.record_event(
        "name_audit", node.index, start, device=node.device, names=sorted(map(bytes.decode, names))
    )
