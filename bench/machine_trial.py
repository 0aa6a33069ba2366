"""One machine's part in a crowd on separate machines."""

import math
from abc import ABC, abstractmethod
from contextlib import ExitStack
from functools import partial

from bench.api import request_json
from bench.cluster import Cluster
from bench.concurrency import Timeline, wait_until
from bench.connections import ConnectionCounters
from bench.dataset import evict_files, evict_from_page_cache, generate_previous_version, generate_source, load_source
from bench.network import Host
from bench.rendezvous import Rendezvous
from bench.report import Result
from bench.scenarios import CrowdPlan
from bench.studio.description import PlannedShare
from bench.swarm import Swarm
from bench.usage import UsageMeter, read_host_ticks
from bench.workload import SAVED_POLL_INTERVAL_S

CUT_NAME = "cut.mov"
BASE_NAME = "base.mov"
SAMPLE_INTERVAL_S = 1
LOG_TAIL_CHARACTERS = 2000


def name_shares(plan: CrowdPlan, size_bytes: int) -> dict[str, PlannedShare]:
    cut = PlannedShare(plan.sharer, size_bytes, 0, dict.fromkeys(plan.fetchers, 0))
    return {CUT_NAME: cut} | {f"other{index}.mov": share for index, share in enumerate(plan.background_shares)}


class MachineTrial(ABC):
    def __init__(self, rendezvous: Rendezvous, plan: CrowdPlan, size_bytes: int, swarm: Swarm, host: Host) -> None:
        self.rendezvous, self.plan, self.swarm, self.host = rendezvous, plan, swarm, host
        self.directory = swarm.directories[host.index]
        self.cleanup = ExitStack()
        self.shares = shares = name_shares(plan, size_bytes)
        self.own_shares = {name: share for name, share in shares.items() if share.sharer == host.index}
        self.fetches = {name: share for name, share in shares.items() if host.index in share.arrivals_s}
        # Seconds after the start of the trial, by file name.
        self.completions_s = dict.fromkeys(self.fetches, math.inf)
        self.saved_s: dict[str, float] = {}
        self.relayed_bytes = 0
        self._digests: dict[str, str] = {}
        self._samples: list[Result] = []
        self._connections = ConnectionCounters(host.address, swarm.hosts)

    @abstractmethod
    def prepare_node(self) -> None:
        """Starts this machine's process. Its sources exist."""

    @abstractmethod
    def share_file(self, timeline: Timeline, name: str) -> None:
        """Shares the source `name`, and fills in `saved_s` if the system has such a state."""

    @abstractmethod
    def fetch_file(self, name: str) -> None:
        """Blocks until the output `name` is complete."""

    def read_transfers(self) -> list[Result]:
        return []

    def prepare_trial(self) -> None:
        """Does the untimed set-up. The caller has to close `cleanup`."""
        self.cleanup.callback(self.swarm.stop_processes)
        for name, share in self.own_shares.items():
            source = generate_source(self.directory / name, share.size_bytes)
            evict_from_page_cache(source)
            self._digests[name] = source.compute_digest()
        self.swarm.get_log_path(self.host).touch()  # A baseline starts no process on an idle machine.
        self.prepare_node()

    def measure_trial(self, timeout_s: float) -> Result:
        """Returns this machine's measurements, and the digest of each source and output."""
        self.rendezvous.wait_for_start("start")
        meter = UsageMeter(self.swarm)
        with Timeline() as timeline, Timeline() as sampler:
            sampler.schedule_action(0, partial(self._record_samples, sampler))
            self._schedule_actions(timeline)
            incomplete_count = timeline.wait_for_actions(timeout_s)
            usage = meter.summarize_usage(sum(share.size_bytes for share in self.fetches.values()))
            # This machine serves the others until they have finished too.
            self.rendezvous.exchange_values("finished")
            if not self.fetches:
                usage = meter.summarize_usage(0)
            sampler.wait_for_actions(0)
        for name, completion_s in self.completions_s.items():
            if math.isfinite(completion_s) or (self.swarm.publishes_atomically and (self.directory / name).exists()):
                self._digests[name] = load_source(self.directory / name).compute_digest()
        received_bytes = self._samples[-1]["received_bytes"].total() - self._samples[0]["received_bytes"].total()
        return usage | {
            "completions_s": self.completions_s,
            "saved_s": self.saved_s,
            "relayed_bytes": self.relayed_bytes,
            "received_copies": received_bytes / self.shares[CUT_NAME].size_bytes,
            "digests": self._digests,
            "incomplete_count": incomplete_count,
            "crashed_count": len(self.swarm.list_crashed_hosts()),
            "log_tail": self.swarm.get_log_path(self.host).read_text(errors="replace")[-LOG_TAIL_CHARACTERS:],
            "samples": self._samples,
        }

    def _schedule_actions(self, timeline: Timeline) -> None:
        kill_at_s = dict(self.plan.kills).get(self.host.index, math.inf)

        def time_fetch(name: str) -> None:
            try:
                self.fetch_file(name)
                self.completions_s[name] = timeline.get_elapsed_s()
            except RuntimeError:
                if timeline.get_elapsed_s() < kill_at_s:
                    raise

        for name, share in self.own_shares.items():
            timeline.schedule_action(share.start_s, partial(self.share_file, timeline, name))
        for name, share in self.fetches.items():
            timeline.schedule_action(share.arrivals_s[self.host.index], partial(time_fetch, name))
        if math.isfinite(kill_at_s):
            timeline.schedule_action(kill_at_s, partial(self.swarm.stop_daemon, self.host))

    def _record_samples(self, timeline: Timeline) -> None:
        while True:
            self._connections.sample_connections()
            received_bytes = self._connections.sum_by_host("bytes_received")
            sample = {"time_s": timeline.get_elapsed_s(), "cpu_ticks": read_host_ticks()}
            self._samples.append({**sample, "received_bytes": received_bytes, "transfers": self.read_transfers()})
            timeline.sleep_for(SAMPLE_INTERVAL_S - timeline.get_elapsed_s() % SAMPLE_INTERVAL_S)


class ReelswarmTrial(MachineTrial):
    """Fetchers subscribe to the cut, and queue a job of the default priority for any other file."""

    swarm: Cluster

    def prepare_node(self) -> None:
        cluster, host = self.swarm, self.host
        if host.index == 0:
            cluster.create_group(host)
            self.rendezvous.publish_value("tokens", [cluster.invite_member(other) for other in cluster.hosts[1:]])
        else:
            cluster.join_group(host, self.rendezvous.wait_for_values("tokens", 1)[0][host.index - 1])
        cluster.wait_until_ready(host, len(cluster.hosts))
        if self.plan.base_holders:
            self._distribute_base()
        if CUT_NAME in self.fetches:
            cluster.add_subscription(host, self.directory / CUT_NAME, self.plan.priority)

    def _distribute_base(self) -> None:
        path = self.directory / BASE_NAME
        if CUT_NAME in self.own_shares:
            generate_previous_version(self.directory / CUT_NAME, path)
            file_id = self.swarm.share_file(self.host, path)
            self.rendezvous.publish_value(BASE_NAME, file_id)
            wait_until(lambda: self.swarm.is_saved(self.host, file_id), math.inf, "the base", SAVED_POLL_INTERVAL_S)
            path.unlink()
        elif self.host.index in self.plan.base_holders:
            self.swarm.fetch_file(self.host, self.rendezvous.wait_for_values(BASE_NAME, 1)[0], path)
        self.rendezvous.exchange_values("base")
        evict_files([*self.directory.glob(BASE_NAME), *self.directory.rglob("*.copy")])

    def share_file(self, timeline: Timeline, name: str) -> None:
        self.saved_s[name] = math.inf
        file_id = self.swarm.share_file(self.host, self.directory / name)
        self.rendezvous.publish_value(name, file_id)
        while not self.swarm.is_saved(self.host, file_id):
            timeline.sleep_for(SAVED_POLL_INTERVAL_S)
        self.saved_s[name] = timeline.get_elapsed_s()

    def fetch_file(self, name: str) -> None:
        file_id = self.rendezvous.wait_for_values(name, 1)[0]
        if name != CUT_NAME:
            self.swarm.queue_fetch(self.host, file_id, self.directory / name)
        self.swarm.fetch_file(self.host, file_id, self.directory / name)

    def read_transfers(self) -> list[Result]:
        try:
            reply = request_json(self.swarm, self.host, "transfers")
            self.relayed_bytes = reply.get("relay", {}).get("uploaded_bytes", 0)
            return list(reply["transfers"])
        except ConnectionError:  # The daemon was killed.
            return []
