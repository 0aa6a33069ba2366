"""Removes running devices across a partition while they share, retract and remove, and decides about their entries."""

import itertools
import random
import time
from dataclasses import dataclass, replace
from functools import partial

from bench.concurrency import map_concurrently
from faulttest.audit import scan_copies
from faulttest.catalog import SharedFile
from faulttest.group import Group
from faulttest.history import Call, ExitCode, Phase, get_member_name
from faulttest.load import Load, start_load
from faulttest.node import Node
from faulttest.recovery import VERIFY_TIMEOUT_S, Recovery, poll_until
from faulttest.schedule import Fault
from faulttest.settings import PERMANENT_NODE_COUNT, has_admin_role, has_storage_role, list_sibling_pairs
from faulttest.workload import REQUEST_TIMEOUT_S, Workload, retract_file

CASES = ["member", "admin", "device", "holders", "admin", "device_and_admitted"]
# `defer` leaves the entries of one removal unconfirmed until the end of the run.
DECISIONS = ["reject", "confirm", "reject", "defer"]
FILE_SIZE_RANGE = (10_000, 1_000_000)
# The time from an action to the queries that show which devices have applied it.
WITNESS_DELAY_S = 1
# A holder republishes a share 3 s after it has reconciled and seen that the retraction is not valid.
REPUBLICATION_DELAY_S = 8


@dataclass(frozen=True)
class RemovalRequest:
    admin: Node
    nodes: list[Node]
    arguments: list[str]

    def send_request(self, *options: str, phase: Phase = Phase.LOAD, is_cut_off: bool = False) -> Call:
        devices = [node.device for node in self.nodes]
        arguments = ["remove", *self.arguments, *options]
        return self.admin.run_command(*arguments, phase=phase, devices=devices, is_cut_off=is_cut_off)


class RemovalRounds:
    def __init__(self, group: Group, workload: Workload, recovery: Recovery, seed: int) -> None:
        self._group, self._workload, self._recovery = group, workload, recovery
        self._cases = itertools.islice(itertools.cycle(CASES), seed % len(CASES), None)
        # Maps the index of a member's second device to that of the device which admitted it.
        self._sibling_pairs = list_sibling_pairs(len(group.machines) - 1)
        self._undecided_device_ids: dict[str, str] = {}

    def run_round(self, partition: Fault, faults: list[Fault], seed: str) -> None:
        group, recovery, rng = self._group, self._recovery, random.Random(seed)
        start, case, decision = group.history.get_time(), next(self._cases), rng.choice(DECISIONS)
        requests = self._plan_requests(case, rng)
        targets = [node for request in requests for node in request.nodes]
        retractions = self._prepare_retractions(targets, rng)
        recovery.measure_convergence("preparation")
        group.removal_targets = targets
        nodes_by_activity = rng.sample(group.machines, len(group.machines))
        with start_load(group, self._workload, nodes_by_activity, faults, seed) as load:
            self._schedule_race(load, partition, requests, retractions, rng)
            load.run_partition(_separate_nodes(partition, requests[0], rng))
            recovery.measure_convergence("heal")
        for request in requests:
            if request.nodes[0].device_id in group.list_current_device_ids():
                replace(request, admin=group.admin).send_request("--force", phase=Phase.VERIFY)
        recovery.measure_convergence("removal")
        self._record_remaining_pins()
        withheld_file = recovery.probe_later_file(targets, 2, Phase.LOAD)
        for node in self._decide_entries(requests, decision, rng):
            self._workload.outputs.fetch_files(node, [withheld_file.file_id], VERIFY_TIMEOUT_S, Phase.VERIFY)
        group.history.record_event("removal", None, start, case=case, decision=decision)
        self._replace_targets()

    def reject_undecided_devices(self) -> None:
        """Their withdrawn files have by now outlived the grace period, and some of their holders."""
        rejections = [self._reject_entries(self._group.admin, *item) for item in self._undecided_device_ids.items()]
        self._restore_files(rejections)

    def _record_remaining_pins(self) -> None:
        """Records the retracted files of the targets' members that a remaining device pins."""
        group = self._group
        members = {node.member for node in group.removal_targets}
        files = [file for file in group.catalog.list_files() if get_member_name(file.sharer) in members]
        copies = scan_copies(
            group, [file for file in files if file.is_retraction_requested], group.list_current_nodes()
        )
        group.history.record_event("remaining_pins", file_ids=[file_id for file_id, pins in copies.items() if pins])

    def _list_siblings(self, node: Node) -> list[Node]:
        """The result includes `node`."""
        return [other for other in self._group.list_current_nodes() if other.member == node.member]

    def _plan_requests(self, case: str, rng: random.Random) -> list[RemovalRequest]:
        """A request precedes those that its target sends."""
        machines = self._group.machines
        admins = rng.sample(machines[:PERMANENT_NODE_COUNT], PERMANENT_NODE_COUNT)
        candidates = machines[PERMANENT_NODE_COUNT:-1]
        second, first = (machines[index] for index in rng.choice(sorted(self._sibling_pairs.items())))

        def plan_member_removal(admin: Node, node: Node) -> RemovalRequest:
            return RemovalRequest(admin, self._list_siblings(node), [node.member])

        match case:
            case "member":
                return [plan_member_removal(admins[0], first)]
            case "device":
                return [RemovalRequest(admins[0], [first], ["--device", first.device_id, "--keep-admitted"])]
            case "device_and_admitted":
                third = self._add_third_device(second, rng)
                # The first device has admitted the second, and that the third, so its removal has to be refused.
                admins[0].run_command("remove", "--device", first.device_id, "--force", devices=[], ends_member=True)
                return [RemovalRequest(admins[0], [second, third], ["--device", second.device_id])]
            case "holders":
                holders = rng.sample([node for node in candidates if has_storage_role(node.index)], len(admins))
                return list(map(plan_member_removal, admins, holders))
            case _:
                admin = rng.choice([node for node in candidates if has_admin_role(node.index)])
                editor = rng.choice([node for node in candidates if not has_admin_role(node.index)])
                return [plan_member_removal(self._group.admin, admin), plan_member_removal(admin, editor)]

    def _add_third_device(self, inviter: Node, rng: random.Random) -> Node:
        """Removes an editor that has one device. After the repair, its machine joins the member of `inviter`."""
        group, recovery = self._group, self._recovery
        node = rng.choice(group.list_single_device_editors())
        recovery.measure_convergence("preparation")
        group.removal_targets = [node]
        RemovalRequest(group.admin, [node], [node.member]).send_request("--force", phase=Phase.VERIFY)
        recovery.measure_convergence("removal")
        recovery.restore_group()
        node.retire_device()
        group.removal_targets = []
        group.admit_vacant_nodes({node.index: inviter.index})
        recovery.measure_convergence("admission")
        return node

    def _prepare_retractions(self, targets: list[Node], rng: random.Random) -> list[tuple[Node, SharedFile]]:
        """Saves a file for each ordered pair of devices of an affected member. Returns who retracts which."""
        nodes = [node for node in self._group.list_current_nodes() if set(self._list_siblings(node)) & set(targets)]
        return [
            (retractor, self._share_file(sharer, rng, VERIFY_TIMEOUT_S, Phase.VERIFY))
            for sharer in nodes
            for retractor in self._list_siblings(sharer)
        ]

    def _share_file(self, node: Node, rng: random.Random, timeout_s: float, phase: Phase) -> SharedFile:
        return self._workload.share_permanent_file(node, rng.randint(*FILE_SIZE_RANGE), rng, timeout_s, phase)

    def _schedule_race(
        self,
        load: Load,
        partition: Fault,
        requests: list[RemovalRequest],
        retractions: list[tuple[Node, SharedFile]],
        rng: random.Random,
    ) -> None:
        """A third of the actions start within 0.1 s of the first removal, and the others within a few seconds."""
        removal_offset_s = partition.offset_s + rng.uniform(0, partition.duration_s / 3)

        def draw_offset_s() -> float:
            return removal_offset_s + (rng.uniform(-0.1, 0.1) if rng.random() < 1 / 3 else rng.uniform(-2, 4))

        other_admin = next(node for node in self._group.machines if node is not requests[0].admin)
        load.start_fault(partial(self._request_removal_offline, replace(requests[-1], admin=other_admin)))
        for request in requests:
            offset_s = removal_offset_s if request is requests[0] else draw_offset_s()
            load.start_fault(partial(self._request_removal, request, rng.random() < 0.5), offset_s)
        for retractor, file in retractions:
            load.start_fault(partial(self._retract_file, retractor, file), draw_offset_s())
        for node in 2 * self._group.removal_targets:
            share = partial(self._share_file, node, random.Random(rng.random()), REQUEST_TIMEOUT_S, Phase.LOAD)
            load.start_fault(share, draw_offset_s())

    def _request_removal_offline(self, request: RemovalRequest) -> None:
        """Tries the removal without `--force` while the admin reaches nobody."""
        admin = request.admin
        with admin.fault_lock:
            self._group.network.set_host_offline(admin.host, True)
            request.send_request(is_cut_off=True)
            self._group.network.set_host_offline(admin.host, False)

    def _request_removal(self, request: RemovalRequest, is_forced: bool) -> None:
        """Uses `--force` after a refusal, and retries while the admin's daemon is stopped."""

        def try_removal() -> bool:
            if not is_forced and request.send_request().is_success:
                return True
            return request.send_request("--force").exit_code != ExitCode.DAEMON_NOT_RUNNING

        poll_until(try_removal, time.monotonic() + REQUEST_TIMEOUT_S, 0.5)
        self._query_witnesses("members")

    def _retract_file(self, node: Node, file: SharedFile) -> None:
        if retract_file(node, file).is_success:
            self._query_witnesses("list")

    def _query_witnesses(self, command: str) -> None:
        time.sleep(WITNESS_DELAY_S)
        nodes = self._group.list_current_nodes()
        map_concurrently(lambda node: node.run_command(command, kill_after_s=WITNESS_DELAY_S), nodes, len(nodes))

    def _decide_entries(self, requests: list[RemovalRequest], decision: str, rng: random.Random) -> list[Node]:
        """Returns the devices that a rejection has reinstated."""
        group, rejections = self._group, []
        reinstated_nodes: list[Node] = []
        for request in requests:
            for node in request.nodes if request.nodes != reinstated_nodes else []:
                admin = group.select_admin(node, rng.getrandbits(8))
                effects = [item for item in group.list_unconfirmed_effects() if item["device_id"] == node.device_id]
                if decision == "defer" and request is requests[-1]:
                    self._undecided_device_ids[node.device] = node.device_id
                elif decision != "reject":
                    group.decide_entries(admin, "confirm", node.device_id)
                elif not any(effect["kind"] == "suspension" for effect in effects):
                    rejections.append(self._reject_entries(admin, node.device, node.device_id))
                elif rng.random() < 1 / 3:
                    options = ("--keep", requests[-1].nodes[0].member)
                    rejections.append(self._reject_entries(admin, node.device, node.device_id, options))
                else:
                    reinstated_nodes = requests[-1].nodes
                    devices = tuple(other.device for other in reinstated_nodes)
                    rejections.append(self._reject_entries(admin, node.device, node.device_id, (), devices))
        group.removal_targets = [node for node in group.removal_targets if node not in reinstated_nodes]
        self._restore_files(rejections)
        if reinstated_nodes:
            self._recovery.probe_later_file(reinstated_nodes, VERIFY_TIMEOUT_S, Phase.VERIFY)
        return reinstated_nodes

    def _reject_entries(
        self,
        admin: Node,
        device: str,
        device_id: str,
        options: tuple[str, ...] = (),
        reinstated_devices: tuple[str, ...] = (),
    ) -> Call:
        context = {"device": device, "reinstated_devices": reinstated_devices}
        return self._group.decide_entries(admin, "reject", device_id, *options, **context)

    def _restore_files(self, rejections: list[Call]) -> None:
        """Waits for the repair while voided files are still hidden, then restores them and fetches what came back."""
        group, admin, recovery = self._group, self._group.admin, self._recovery
        time.sleep(REPUBLICATION_DELAY_S)
        recovery.measure_convergence("decision")
        voided_ids = admin.run_command("voided", phase=Phase.VERIFY).list_file_ids()
        kept_ids = admin.run_command("list", phase=Phase.VERIFY).list_file_ids() | voided_ids
        rejected_ids = {effect["subject_id"] for call in rejections for effect in call.reply.get("effects", [])}
        effects = group.list_unconfirmed_effects()
        withdrawn_ids = {effect["subject_id"] for effect in effects if effect["kind"] == "retraction"}
        devices, affected_files = {node.device for node in group.removal_targets}, []
        for file in group.catalog.list_files():
            file.is_withdrawn = file.file_id in withdrawn_ids
            if file.file_id in kept_ids and (file.file_id in rejected_ids or file.sharer in devices):
                file.is_retraction_requested, file.is_permanent = False, True
                affected_files.append(file)
        recovery.restore_group()
        for file_id in voided_ids:
            admin.run_command("restore", file_id, phase=Phase.VERIFY)
        recovery.measure_convergence("restoration")
        recovery.fetch_saved_files([file for file in affected_files if file.state == "saved"])

    def _replace_targets(self) -> None:
        """Erases the removed machines. Each joins again, as a new member or as the second device of one."""
        group = self._group
        vacant_indexes = {node.index for node in group.removal_targets}
        for node in group.removal_targets:
            node.retire_device()
        group.removal_targets = []
        for second, first in list(self._sibling_pairs.items()):
            if first in vacant_indexes and second not in vacant_indexes:
                del self._sibling_pairs[second]
                self._sibling_pairs[first] = second
        group.admit_vacant_nodes(
            {index: self._sibling_pairs[index] for index in vacant_indexes & {*self._sibling_pairs}}
        )
        self._recovery.measure_convergence("admission")
        self._recovery.verify_files(is_exhaustive=False)


def _separate_nodes(partition: Fault, request: RemovalRequest, rng: random.Random) -> Fault:
    """Moves the admin and its targets to opposite sides. Half of the partitions become complete splits."""
    sides = [[request.admin.index], [node.index for node in request.nodes]]
    minority, majority = rng.sample(sides, 2)
    *others, bridge = (index for index in partition.nodes if index not in minority + majority)
    return replace(partition, name=rng.choice(["split", partition.name]), nodes=(*minority, *others, *majority, bridge))
