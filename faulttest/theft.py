"""A removed device retracts and replaces files through two devices that have not seen its removal (I13)."""

import itertools
import random
import time
from collections.abc import Iterator
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from bench.concurrency import map_concurrently
from faulttest.catalog import SharedFile
from faulttest.content import delete_path
from faulttest.driver import RoundDriver, RoundResult
from faulttest.group import Group
from faulttest.history import ABSENT, STAGING_DIRECTORY_PREFIX, Phase
from faulttest.load import Load, start_load
from faulttest.node import Node
from faulttest.outputs import describe_content
from faulttest.partitions import isolate_hosts
from faulttest.recovery import CONVERGENCE_TIMEOUT_S, VERIFY_TIMEOUT_S, Recovery, poll_until
from faulttest.schedule import ROUND_DURATION_S, TRANSIENT_FAULTS, Fault, plan_rounds
from faulttest.settings import GRACE_PERIOD_S
from faulttest.storage_probes import probe_recovery
from faulttest.stores import hash_copy
from faulttest.volume import sync_path
from faulttest.workload import REQUEST_TIMEOUT_S, Workload, create_cached_copy, draw_file_size, retract_file

FILE_SIZE_RANGE = (10_000, 3_000_000)
ID_PREFIX_LENGTH = 16
REQUEST_INTERVAL_S = 0.5
# Longer than a daemon takes to delete a copy that it regards as obsolete.
DELETION_DELAY_S = 3
# A full disk may evict any cache, so a copy that disappears would prove nothing.
FAULT_NAMES = {"group_power_loss", *(name for name in TRANSIENT_FAULTS if "disk" not in name)}


class TheftDriver(RoundDriver):
    def iterate_rounds(self) -> Iterator[RoundResult]:
        decisions = itertools.islice(itertools.cycle(["reject", "confirm"]), self._seed % 2, None)
        plans = plan_rounds(self._seed, len(self._group.machines) - 1)
        while True:
            plan = next(plan for plan in plans if plan.duration_s == ROUND_DURATION_S)
            faults = [fault for fault in plan.node_faults if fault.name in FAULT_NAMES]
            theft = TheftRound(self._group, self._workload, self._recovery, f"{self._seed}/{plan.index}")
            theft.run_round(faults, next(decisions))
            yield RoundResult(f"round {plan.index}", 1 + len(faults))


@dataclass(frozen=True)
class Subscription:
    node: Node
    directory: Path
    start: float


class TheftRound:
    def __init__(self, group: Group, workload: Workload, recovery: Recovery, seed: str) -> None:
        self._group, self._history, self._workload, self._recovery = group, group.history, workload, recovery
        self._seed, self._rng, self._tag = seed, random.Random(seed), f"theft-{group.allocate_number()}"
        nodes = group.list_current_nodes()
        # With two other members, the thief's shares become saved.
        self._thief, *self._lagging_nodes = self._rng.sample(group.list_single_device_editors(), 3)
        self._informed_nodes = [node for node in nodes if node not in (self._thief, *self._lagging_nodes)]
        self._cut_name, self._shared_name = f"{self._tag}-cut.mov", f"{self._tag}-shared.mov"
        self._late_files: list[SharedFile] = []

    def run_round(self, faults: list[Fault], decision: str) -> None:
        group, thief, recovery = self._group, self._thief, self._recovery
        cut = self._share_file(thief, self._cut_name)
        # Two members use this name. If the thief's retraction counted, it would select the admin's file.
        hidden_files = [cut, self._share_file(thief, self._shared_name)]
        admin_file = self._share_file(group.admin, self._shared_name)
        cache_nodes = self._rng.sample(self._informed_nodes, 2)
        self._create_cached_copies(cut, cache_nodes)
        self._create_cached_copies(cut, self._lagging_nodes)
        recovery.measure_convergence("preparation")
        subscriptions = [self._add_subscription(node) for node in self._informed_nodes]
        start, device_id = self._history.get_time(), thief.device_id
        with isolate_hosts(group.network, [node.host for node in (thief, *self._lagging_nodes)]) as blocked:
            self._remove_thief()
            self._sign_late_entries(hidden_files)
            self._audit_cached_copies(cut, self._lagging_nodes)
        self._history.record_event("fault", None, start, name="partition_theft", is_destructive=False, blocked=blocked)
        with start_load(group, self._workload, [], faults, self._seed) as load:
            for node in self._informed_nodes:
                load.start_task(partial(self._run_client, node, load))
            time.sleep(ROUND_DURATION_S)
        recovery.measure_convergence("heal")
        time.sleep(GRACE_PERIOD_S + DELETION_DELAY_S)
        recovery.restore_group()
        self._audit_cached_copies(cut, cache_nodes)
        recovery.fetch_saved_files([file for file in self._late_files if file.state == "saved"])
        group.admin.run_command("status", phase=Phase.VERIFY, has_unconfirmed_files=True)
        for selector in self._list_selectors():
            self._fetch_by_selector(group.admin, selector, "unconfirmed", Phase.RESOLVE)
        self._inspect_subscriptions(subscriptions, "unconfirmed")
        self._decide_entries(decision, device_id, hidden_files, subscriptions)
        late_ids = [file.file_id for file in self._late_files]
        details = {"late_ids": late_ids, "ambiguous_name": self._shared_name, "decision": decision}
        self._history.record_event("theft", thief.index, start, **details)
        thief.retire_device()
        group.removal_targets = []
        group.admit_vacant_nodes({})
        recovery.measure_convergence("admission")
        probe_recovery(group, recovery, self._workload.outputs, admin_file)
        map_concurrently(self._workload.outputs.inspect_directory, group.machines, 2)

    def _share_file(self, node: Node, name: str, tag: str = "", phase: Phase = Phase.VERIFY) -> SharedFile:
        file = self._workload.create_source(node, self._rng.randint(*FILE_SIZE_RANGE), self._rng, name)
        file.is_permanent, file.copy_count, file.tag = True, 2, tag
        self._workload.share_source(node, file, "--timeout", VERIFY_TIMEOUT_S, phase=phase)
        return file

    def _create_cached_copies(self, file: SharedFile, nodes: list[Node]) -> None:
        seeder, fetcher = nodes
        seeder.run_command("seed", file.file_id, "--timeout", VERIFY_TIMEOUT_S, phase=Phase.VERIFY)
        create_cached_copy(fetcher, file, VERIFY_TIMEOUT_S, Phase.VERIFY)
        self._workload.outputs.fetch_files(fetcher, [file.file_id], VERIFY_TIMEOUT_S, Phase.VERIFY)

    def _audit_cached_copies(self, file: SharedFile, nodes: list[Node]) -> None:
        hashes = {node.index: hash_copy(node, file.file_id, file.size_bytes) for node in nodes}
        self._history.record_event("cache_audit", file_id=file.file_id, hashes=hashes)

    def _add_subscription(self, node: Node) -> Subscription:
        subscription = Subscription(node, node.volume.path / self._tag, self._history.get_time())
        subscription.directory.mkdir()
        sync_path(node.volume.path)
        node.run_command("subscribe", subscription.directory, "--tag", self._tag, phase=Phase.VERIFY)
        return subscription

    def _remove_thief(self) -> None:
        """Returns once every device on the admin's side has applied the removal."""
        group, thief = self._group, self._thief
        group.removal_targets = [thief]
        admin = group.select_admin(thief, self._rng.getrandbits(8))
        admin.run_command("remove", thief.member, "--force", phase=Phase.VERIFY, devices=[thief.device])

        def is_informed(node: Node) -> bool:
            call = node.run_command("members")
            return call.is_success and all(member["name"] != thief.member for member in call.reply["members"])

        poll_until(lambda: all(map(is_informed, self._informed_nodes)), time.monotonic() + CONVERGENCE_TIMEOUT_S, 0.2)

    def _sign_late_entries(self, hidden_files: list[SharedFile]) -> None:
        names = (self._cut_name, f"{self._tag}-new.mov")
        self._late_files = [self._share_file(self._thief, name, self._tag, Phase.LOAD) for name in names]
        for file in hidden_files:
            retract_file(self._thief, file)
            file.is_withdrawn = True
        time.sleep(DELETION_DELAY_S)

    def _list_selectors(self) -> list[str]:
        prefixes = [file.file_id[:ID_PREFIX_LENGTH] for file in self._late_files]
        return [self._shared_name, *(file.name for file in self._late_files), *prefixes]

    def _run_client(self, node: Node, load: Load) -> None:
        """It neither collects garbage nor unseeds, which would delete cache legitimately."""
        rng, outputs = random.Random(f"{self._seed}/{node.index}"), self._workload.outputs
        while not load.stop_event.wait(rng.expovariate(1 / REQUEST_INTERVAL_S)):
            draw = rng.random()
            if draw < 0.7:
                self._fetch_by_selector(node, rng.choice(self._list_selectors()), "unconfirmed", Phase.LOAD)
            elif draw < 0.75:
                self._workload.share_file(node, draw_file_size(rng), rng, "--timeout", REQUEST_TIMEOUT_S)
            elif draw < 0.85:
                node.run_command("list")
            elif file := self._group.catalog.select_popular_file(rng):
                outputs.fetch_files(node, [file.file_id], REQUEST_TIMEOUT_S)

    def _fetch_by_selector(self, node: Node, selector: str, stage: str, phase: Phase) -> None:
        start, path = self._history.get_time(), node.volume.path / f"selected-{self._group.allocate_number()}"
        timeout_s = REQUEST_TIMEOUT_S if phase == Phase.LOAD else VERIFY_TIMEOUT_S
        node.run_command("fetch", selector, "--output", path, "--timeout", timeout_s, phase=phase, has_selector=True)
        with node.volume.lock:
            self._record_delivery(node, start, selector, stage, [path])
            delete_path(path)

    def _record_delivery(self, node: Node, start: float, selector: str, stage: str, paths: list[Path]) -> None:
        has_root_mtime = selector != self._tag
        contents = [content for path in paths if (content := describe_content(node, path, has_root_mtime)) != ABSENT]
        details = {"device": node.device, "selector": selector, "stage": stage, "contents": contents}
        self._history.record_event("delivery", node.index, start, **details)

    def _inspect_subscriptions(self, subscriptions: list[Subscription], stage: str) -> None:
        for item in subscriptions:
            self._record_delivery(item.node, item.start, self._tag, stage, list(item.directory.iterdir()))

    def _decide_entries(
        self, decision: str, device_id: str, hidden_files: list[SharedFile], subscriptions: list[Subscription]
    ) -> None:
        """Ends the subscriptions before `restore` makes the rejected shares valid."""
        group, admin, recovery = self._group, self._group.admin, self._recovery
        group.decide_entries(admin, decision, device_id, device=self._thief.device)
        for file in hidden_files:
            file.is_withdrawn, file.is_retraction_requested = False, decision == "confirm"
        recovery.measure_convergence("decision")
        self._fetch_by_selector(admin, self._cut_name, decision, Phase.VERIFY)

        def are_delivered() -> bool:
            paths = [item.directory / file.name for item in subscriptions for file in self._late_files]
            return all(path.exists() and not any(path.parent.glob(f"{STAGING_DIRECTORY_PREFIX}*")) for path in paths)

        timeout_s = VERIFY_TIMEOUT_S if decision == "confirm" else DELETION_DELAY_S
        poll_until(are_delivered, time.monotonic() + timeout_s, 0.2)
        self._inspect_subscriptions(subscriptions, decision)
        for item in subscriptions:
            for rule in item.node.run_command("subscriptions", phase=Phase.VERIFY).reply.get("rules", []):
                item.node.run_command("unsubscribe", rule["rule_id"], phase=Phase.VERIFY)
            delete_path(item.directory)
        for file_id in admin.run_command("voided", phase=Phase.VERIFY).list_file_ids():
            admin.run_command("restore", file_id, phase=Phase.VERIFY)
        recovery.measure_convergence("restoration")
        recovery.fetch_saved_files([file for file in hidden_files if file.is_live])
