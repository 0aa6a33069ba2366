"""One step of a studio on separate machines. Run it on every machine, with the same options except for --index.

`conditions` prints what to configure. `join` creates the group. Each trial then needs `prepare`, `run` and `verify`,
and `stop` ends the group. Every machine derives the studio from the seed and starts at the same wall-clock time, so
a trial has no barrier. Machine 0 serves the tokens and the torrent on port 7419, without authentication.
"""

import argparse
import gzip
import json
import math
import os
import shutil
import signal
import socket
import sys
import time
from collections import Counter
from contextlib import ExitStack, suppress
from functools import partial
from pathlib import Path

from bench.api import request_json
from bench.cluster import Cluster
from bench.concurrency import Timeline, wait_until
from bench.connections import ConnectionCounters
from bench.dataset import evict_from_page_cache, generate_source, load_source
from bench.network import Host
from bench.rendezvous import Rendezvous, serve_table
from bench.report import Result, format_json
from bench.studio.description import Studio
from bench.studio.machines.counters import find_interface, read_counters
from bench.studio.machines.layout import list_conditions
from bench.studio.selection import MACHINE_SIZES, add_studio_options, build_studio
from bench.swarm import Swarm

POLL_INTERVAL_S = 0.25
SAMPLE_INTERVAL_S = 1
TRAFFIC_INTERVAL_S = 5
# Less than this in an interval is messages, not pieces.
MIN_TRAFFIC_BYTES = 100_000
# Spreads the joins, which one machine serves.
JOIN_INTERVAL_S = 0.05
LOG_TAIL_CHARACTERS = 3000


def create_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("step", choices=("conditions", "join", "prepare", "run", "verify", "stop"))
    parser.add_argument("system", help="path of the reelswarm binary, or `libtorrent-tuned` for a trial in its group")
    parser.add_argument("studio", choices=MACHINE_SIZES)
    add_studio_options(parser)
    parser.add_argument("--seed", type=int, default=1, help="selects the roles of a trial")
    parser.add_argument("--trial", default="first", help="a name that differs from those of earlier trials")
    parser.add_argument("--index", type=int, default=0, help="of this machine, from 0")
    parser.add_argument("--host-format", default="127.0.1.1{}", help="a machine's name or address, from its index")
    parser.add_argument("--work-dir", type=Path, default=Path("/var/tmp"), help="needs 3 times the size of the cut")
    parser.add_argument("--result-dir", type=Path, default=Path(), help="`verify` writes the machine's record there")
    parser.add_argument("--start-time", type=float, default=0, help="the Unix time at which `run` starts the trial")
    parser.add_argument("--timeout-s", type=float, default=900, help="`run` samples this long, or until `verify`")
    return parser


def build_trial_studio(arguments: argparse.Namespace) -> Studio:
    """A baseline moves only the cut, and has no faults."""
    if arguments.second:
        raise SystemExit("--second does not apply to separate machines: run another trial with another --seed")
    studio = build_studio(arguments, arguments.studio, arguments.seed, is_simulated=False)
    if arguments.system == "libtorrent-tuned":
        studio.shares, studio.sleeps, studio.kills = studio.shares[:1], [], []
    return studio


def format_file_name(trial: str, share_index: int) -> str:
    return f"{trial}-{share_index}.mov"


class UnprivilegedCluster(Cluster):
    """Without CAP_NET_ADMIN the daemon cannot select BBR, like one on a Mac."""

    def start_daemon(self, host: Host) -> None:
        prefix = ["setpriv", "--bounding-set", "-net_admin"] if os.geteuid() == 0 else []
        self.start_process(host, prefix + self.build_command(host, "daemon"))
        (self.directories[host.index] / "pid").write_text(str(self.processes[host.index].pid))


class Machine:
    def __init__(self, arguments: argparse.Namespace, studio: Studio) -> None:
        self.arguments, self.studio, index = arguments, studio, arguments.index
        links = (link for site in studio.sites for link in site.node_links)
        self.hosts = [
            Host(node, studio.site_labels[node], "", socket.gethostbyname(arguments.host_format.format(node)), link)
            for node, link in enumerate(links)
        ]
        self.host, self.directory = self.hosts[index], arguments.work_dir.resolve() / f"studio{index}"
        self.cluster = UnprivilegedCluster(self.hosts, [self.directory] * len(self.hosts), Path(arguments.system))
        self.is_baseline = arguments.system == "libtorrent-tuned"
        shares = {
            self.directory / format_file_name(arguments.trial, number): share
            for number, share in enumerate(studio.shares)
        }
        self.cut_path = next(iter(shares))
        self.sources = {path: share for path, share in shares.items() if share.sharer == index}
        self.outputs = {path: share for path, share in shares.items() if index in share.arrivals_s}
        self.record_path = self.directory / f"{arguments.trial}.json"
        # The first time of each, in seconds from the start of the trial.
        self.events: dict[str, float] = {}
        # For each interval: its end, the MB from each sender, and the MB that this machine retransmitted.
        self.traffic: list[Result] = []
        self._baseline_peers = ""

    def join_group(self) -> None:
        self.stop_group()
        self.directory.mkdir(parents=True)
        cluster, host = self.cluster, self.host
        # Retracted files of earlier trials then free their space, and no two devices count as one machine.
        cluster.config_lines[host.index] = ['grace_period = "5s"', f'machine = "machine{host.index}"']
        with ExitStack() as cleanup:
            rendezvous = self._open_rendezvous(cleanup)
            if host.index == 0:
                cluster.create_group(host)
                for other in self.hosts[1:]:
                    rendezvous.publish_value(f"token{other.index}", cluster.invite_member(other))
            else:
                time.sleep(host.index * JOIN_INTERVAL_S)
                [token] = rendezvous.wait_for_values(f"token{host.index}", 1)
                wait_until(partial(self._try_join, token), self.arguments.timeout_s, "the join", 2)
            wait_until(lambda: cluster.is_ready(host, len(self.hosts)), self.arguments.timeout_s, "all members", 1)

    def prepare_trial(self) -> None:
        for path, share in self.sources.items():
            evict_from_page_cache(generate_source(path, share.size_bytes))
        if self.is_baseline:
            with ExitStack() as cleanup:
                rendezvous = self._open_rendezvous(cleanup)
                if self.sources:
                    rendezvous.publish_value("torrent", self._create_torrent().hex())
                self.cut_path.with_suffix(".torrent").write_bytes(
                    bytes.fromhex(rendezvous.wait_for_values("torrent", 1)[0])
                )
                rendezvous.publish_value("prepared", None)
                if self.host.index == 0:
                    rendezvous.wait_for_values("prepared", len(self.hosts))
        else:
            if not self._is_daemon_running():
                self.cluster.start_daemon(self.host)
                self.cluster.wait_until_ready(self.host)
            for path, share in self.outputs.items():
                self.cluster.add_subscription(self.host, path, share.priority)

    def run_trial(self) -> None:
        """Samples until `verify` starts, since a finished machine still serves the others."""
        with ExitStack() as cleanup:
            baseline = self._start_baseline(cleanup) if self.is_baseline and (self.sources or self.outputs) else None
            if (delay_s := self.arguments.start_time - time.time()) < 0:
                raise SystemExit(f"--start-time passed {-delay_s:.1f} s ago")
            time.sleep(delay_s)
            timeline = cleanup.enter_context(Timeline())
            if baseline:
                timeline.schedule_action(self.studio.shares[0].start_s, partial(self._run_baseline, timeline, baseline))
            elif not self.is_baseline:
                self._schedule_actions(timeline)
            timeline.schedule_action(0, partial(self._record_traffic, timeline))
            samples = self._record_samples(
                timeline, baseline.processes[self.host.index].pid if baseline else self._read_pid()
            )
            columns = {name: [sample[name] for sample in samples] for name in samples[0]}
            record = {"events": self.events, "samples": columns, "traffic": self.traffic}
            self.record_path.with_suffix(".new").write_text(json.dumps(record))
            self.record_path.with_suffix(".new").rename(self.record_path)
            timeline.wait_for_actions(0)  # Raises the error of a failed share.

    def verify_trial(self) -> None:
        """Ends the sampling, adds the digests to the record, and frees the disk for the next trial."""
        self.record_path.with_suffix(".stop").touch()
        wait_until(self.record_path.exists, 30, "the record of `run`")
        record = json.loads(self.record_path.read_text()) | {"index": self.host.index, "digests": {}}
        for path in filter(Path.exists, self.sources | self.outputs):
            # libtorrent writes in place, so its output exists before it is complete.
            if path in self.sources or not self.is_baseline or f"output {path.name}" in record["events"]:
                record["digests"][path.name] = load_source(path).compute_digest()
            path.unlink()
        record["log_tail"] = self.cluster.get_log_path(self.host).read_text(errors="replace")[-LOG_TAIL_CHARACTERS:]
        record |= {"arguments": vars(self.arguments), "is_running": self.is_baseline or self._is_daemon_running()}
        result_path = self.arguments.result_dir / f"{self.arguments.trial}-{self.host.index}.json.gz"
        result_path.write_bytes(gzip.compress(json.dumps(record, default=str).encode()))
        for path in [] if self.is_baseline else self.sources:
            self.cluster.run_command(self.host, "retract", path.name)

    def stop_group(self) -> None:
        if self._is_daemon_running():
            os.kill(self._read_pid(), signal.SIGKILL)
            wait_until(lambda: not self._is_daemon_running(), 30, "the end of the daemon")
        shutil.rmtree(self.directory, ignore_errors=True)

    def _open_rendezvous(self, cleanup: ExitStack) -> Rendezvous:
        if self.host.index == 0:
            cleanup.enter_context(serve_table(self.host.address))
        arguments = self.arguments
        return Rendezvous(self.hosts[0].address, arguments.trial, arguments.index, len(self.hosts), arguments.timeout_s)

    def _try_join(self, token: str) -> bool:
        """A busy admin can time out."""
        try:
            self.cluster.join_group(self.host, token)
        except RuntimeError as error:
            print(error, file=sys.stderr)
            return False
        return True

    def _read_pid(self) -> int:
        return int((self.directory / "pid").read_text())

    def _is_daemon_running(self) -> bool:
        """The command line tells the daemon from a zombie, and from a later process with its ID."""
        with suppress(OSError):
            return (
                os.fsencode(self.cluster.get_data_directory(self.host))
                in Path(f"/proc/{self._read_pid()}/cmdline").read_bytes()
            )
        return False

    def _create_torrent(self) -> bytes:
        # Imported here, so that reelswarm needs only the standard library.
        from bench.libtorrent_swarm import GIGABIT_PROFILES, LibtorrentSwarm

        return LibtorrentSwarm([], [], GIGABIT_PROFILES[self.arguments.system]).create_torrent(self.cut_path)

    def _start_baseline(self, cleanup: ExitStack) -> Swarm:
        from bench.libtorrent_swarm import GIGABIT_PROFILES, LibtorrentSwarm

        swarm, cut = (
            LibtorrentSwarm(self.hosts, self.cluster.directories, GIGABIT_PROFILES[self.arguments.system]),
            self.studio.shares[0],
        )
        cleanup.callback(swarm.stop_processes)
        swarm.start_node(self.host, self.cut_path.with_suffix(".torrent"), self.directory, is_seeder=bool(self.sources))
        swarm.expect_line(self.host, "ready")
        self._baseline_peers = swarm.select_peers(
            self.host, [self.hosts[node] for node in (cut.sharer, *cut.arrivals_s)]
        )
        return swarm

    def _run_baseline(self, timeline: Timeline, swarm: Swarm) -> None:
        swarm.send_line(self.host, self._baseline_peers)
        if self.outputs:
            swarm.expect_line(self.host, "done")
            self.events[f"output {self.cut_path.name}"] = timeline.get_elapsed_s()

    def _schedule_actions(self, timeline: Timeline) -> None:
        def share_file(path: Path) -> None:
            file_id = self.cluster.share_file(self.host, path)
            while not self.cluster.is_saved(self.host, file_id):
                timeline.sleep_for(SAMPLE_INTERVAL_S)
            self.events[f"saved {path.name}"] = timeline.get_elapsed_s()

        for path, share in self.sources.items():
            timeline.schedule_action(share.start_s, partial(share_file, path))
        signals = [(time_s, signal.SIGKILL) for node, time_s in self.studio.kills if node == self.host.index]
        for start_s, end_s in self.studio.list_outages(self.host.index):
            signals += [(start_s, signal.SIGSTOP), (end_s, signal.SIGCONT)]
        for time_s, number in signals:
            timeline.schedule_action(time_s, partial(os.kill, self._read_pid(), number))

    def _read_transfers(self, elapsed_s: float) -> Result:
        """A frozen daemon would block the request."""
        outages = self.studio.list_outages(self.host.index)
        if not self.is_baseline and not any(start_s - 1 < elapsed_s < end_s for start_s, end_s in outages):
            with suppress(OSError):
                return dict(request_json(self.cluster, self.host, "transfers"))
        return {}

    def _record_traffic(self, timeline: Timeline) -> None:
        connections = ConnectionCounters(self.host.address, self.hosts)
        previous: tuple[Counter[int], int] | None = None
        while True:
            connections.sample_connections()
            received = connections.sum_by_host("bytes_received")
            retransmitted = connections.sum_by_host("bytes_retrans")
            if previous:
                increases = (received - previous[0]).items()
                self.traffic.append(
                    {
                        "time_s": round(timeline.get_elapsed_s(), 1),
                        "senders_mb": {
                            node: round(count / 1e6, 1) for node, count in increases if count >= MIN_TRAFFIC_BYTES
                        },
                        "retransmitted_mb": round((retransmitted.total() - previous[1]) / 1e6, 1),
                    }
                )
            previous = received, retransmitted.total()
            timeline.sleep_for(TRAFFIC_INTERVAL_S)

    def _record_samples(self, timeline: Timeline, pid: int) -> list[Result]:
        interface, size_bytes = find_interface(self.host.address), self.studio.shares[0].size_bytes
        samples: list[Result] = []
        while not samples or not (
            timeline.get_elapsed_s() > self.arguments.timeout_s or self.record_path.with_suffix(".stop").exists()
        ):
            reply = self._read_transfers(timeline.get_elapsed_s())
            rows, elapsed_s = reply.get("transfers", []), round(timeline.get_elapsed_s(), 2)
            cut: Result = next((row for row in rows if row["size_bytes"] == size_bytes), {})
            fraction = cut.get("completed_bytes", 0) / size_bytes
            reached = {
                "started": bool(cut),
                "first piece": fraction > 0,
                "99%": fraction >= 0.99,
                "last piece": fraction == 1,
            }
            reached |= {f"output {path.name}": not self.is_baseline and path.exists() for path in self.outputs}
            for event in filter(reached.__getitem__, reached):
                self.events.setdefault(event, elapsed_s)
            if math.floor(elapsed_s / SAMPLE_INTERVAL_S) >= len(samples):
                sample = {
                    "time_s": elapsed_s,
                    "completed_percent": round(100 * fraction, 1),
                    "bottleneck": cut.get("bottleneck"),
                    "relayed_mb": round((reply.get("relay") or {}).get("uploaded_bytes", 0) / 1e6),
                    "other_transfer_count": len(rows) - bool(cut),
                }
                samples.append(sample | read_counters(interface, pid))
            time.sleep(POLL_INTERVAL_S)
        return samples


def main() -> None:
    arguments = create_parser().parse_args()
    studio = build_trial_studio(arguments)
    if arguments.step == "conditions":
        return print(format_json(list_conditions(studio)))
    machine = Machine(arguments, studio)
    steps = {
        "join": machine.join_group,
        "prepare": machine.prepare_trial,
        "run": machine.run_trial,
        "verify": machine.verify_trial,
        "stop": machine.stop_group,
    }
    steps[arguments.step]()


if __name__ == "__main__":
    main()
