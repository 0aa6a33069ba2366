"""Machines enrol by themselves under load and faults, while a further machine asks with the admin's copy of a token."""

import itertools
import random
import re
import threading
import time
from collections.abc import Iterator
from dataclasses import replace
from functools import partial

from faulttest import settings
from faulttest.driver import RoundDriver, RoundResult
from faulttest.history import Phase
from faulttest.load import start_load
from faulttest.node import Node
from faulttest.recovery import REPAIR_TIMEOUT_S, VERIFY_TIMEOUT_S, poll_until
from faulttest.schedule import Fault

# The machines of two members, which are replaced in each round. `list_sibling_pairs` pairs them in the same way.
MEMBER_NODE_INDEXES = [(4, 11), (5, 10)]
# One more than a member has, so that only the approval keeps the admin's machine out.
DEVICE_COUNT = 3
LOAD_DURATION_S = 20
FAULT_NAMES = ["kill", "pause", "offline", "power_loss"]
# Each machine's faults follow each other at about this interval. The first ones hit the admission itself.
FAULT_INTERVAL_S = 2.5
WAITING_DEVICE_ID = re.compile(r"this machine, (\w+), needs the approval")


def select_profile(node_index: int) -> settings.MachineProfile:
    """The first admin, which issues the tokens, also changes its address."""
    is_roaming = node_index == 0 or settings.is_roaming(node_index)
    return replace(settings.select_profile_without_quota(node_index), is_roaming=is_roaming)


class EnrollmentDriver(RoundDriver):
    def iterate_rounds(self) -> Iterator[RoundResult]:
        for index in itertools.count():
            yield RoundResult(f"round {index}", self._run_round(f"{self._seed}/{index}"))

    def _run_round(self, seed: str) -> int:
        """Returns the number of faults."""
        group, rng = self._group, random.Random(seed)
        members = [[group.machines[index] for index in indexes] for indexes in MEMBER_NODE_INDEXES]
        for nodes in members:
            self._remove_member(nodes)
        clients, start = group.list_current_nodes(), group.history.get_time()
        tokens = [self._invite_member(nodes) for nodes in members]
        new_nodes = [node for nodes in members for node in nodes]
        faults = [fault for node in [group.admin, *new_nodes] for fault in _plan_faults(node, rng)]
        order = tuple(node.index for node in rng.sample(group.machines, len(group.machines)))
        partition = Fault("split", rng.uniform(0, 10), LOAD_DURATION_S / 2, order, rng.getrandbits(32))
        for nodes, token in zip(members, tokens, strict=True):
            for node in nodes:
                node.deploy_token(token)
        with start_load(group, self._workload, clients, faults, seed) as load:
            load.start_task(partial(self._run_impostor, members[0], tokens[0], load.stop_event))
            for nodes in members:
                load.start_task(partial(_approve_until_stopped, nodes, load.stop_event))
            load.run_partition(partition)
        for nodes in members:
            poll_until(partial(_approve_machines, nodes), time.monotonic() + REPAIR_TIMEOUT_S, 0.5)
        for node in new_nodes:
            node.device_id = node.run_command("status", phase=Phase.VERIFY, device=node.device).reply["device_id"]
        self._recovery.measure_convergence("heal")
        self._record_outcome(members, start)
        self._recovery.restore_group()
        self._recovery.probe_later_file(new_nodes, VERIFY_TIMEOUT_S, Phase.VERIFY)
        return len(faults) + 1

    def _remove_member(self, nodes: list[Node]) -> None:
        for node in nodes:
            node.run_command("drain", "--timeout", VERIFY_TIMEOUT_S, phase=Phase.VERIFY)
        devices = [node.device for node in nodes]
        self._group.admin.run_command("remove", nodes[0].member, phase=Phase.VERIFY, devices=devices)
        for node in nodes:
            node.retire_device()
        self._recovery.measure_convergence("removal")
        self._recovery.confirm_remaining_entries()

    def _invite_member(self, nodes: list[Node]) -> str:
        """Any of `nodes` may become the first device, so none has the member's name alone."""
        member = f"member{nodes[0].index}-{self._group.allocate_number()}"
        call = self._group.admin.run_command("invite", member, "--device-count", DEVICE_COUNT, phase=Phase.VERIFY)
        for node in nodes:
            node.device = f"{member}/{self._group.allocate_number()}"
        return str(call.reply["token"])

    def _run_impostor(self, nodes: list[Node], token: str, stop_event: threading.Event) -> None:
        """Starts once the member exists. Before that, the token's holder would become the member."""
        while not any((node.data_directory / "identity").exists() for node in nodes):
            if stop_event.wait(0.2):
                return
        self._group.clone_host.deploy_token(token)

    def _record_outcome(self, members: list[list[Node]], start: float) -> None:
        group, impostor = self._group, self._group.clone_host
        listed_members = group.admin.run_command("members", phase=Phase.VERIFY).reply.get("members", [])
        has_impostor_asked = bool(WAITING_DEVICE_ID.search(impostor.run_command("status").stderr))
        for nodes in members:
            devices = [
                device for item in listed_members if item["name"] == nodes[0].member for device in item["devices"]
            ]
            group.history.record_event(
                "enrollment",
                None,
                start,
                expected_ids=sorted(node.device_id for node in nodes),
                listed_ids=sorted(device["device_id"] for device in devices),
                kept_tokens=[node.index for node in nodes if node.token_path.exists()],
                has_impostor_asked=has_impostor_asked,
            )
        if impostor.data_directory.exists():
            impostor.retire_device()


def _plan_faults(node: Node, rng: random.Random) -> list[Fault]:
    offsets_s = [rng.uniform(0, 0.3) + FAULT_INTERVAL_S * index for index in range(6)]
    names = [*FAULT_NAMES, "change_address"]
    durations_s = [0, 0.1, 1, 2]
    return [
        Fault(rng.choice(names), offset, rng.choice(durations_s), (node.index,), rng.getrandbits(32))
        for offset in offsets_s
    ]


def _approve_machines(nodes: list[Node]) -> bool:
    """Reads the ID on a waiting machine, and approves it on a joined one. Returns whether all have joined."""
    calls = {node: node.run_command("status", kill_after_s=3) for node in nodes}
    for call in calls.values():
        if match := WAITING_DEVICE_ID.search(call.stderr):
            for node in (node for node in nodes if calls[node].is_success):
                node.run_command("enrollment", "approve", match[1], kill_after_s=10)
    return all(call.is_success for call in calls.values())


def _approve_until_stopped(nodes: list[Node], stop_event: threading.Event) -> None:
    while not (_approve_machines(nodes) or stop_event.wait(0.2)):
        pass
