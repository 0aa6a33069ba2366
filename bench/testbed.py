"""What every benchmark shares: common options, set-up, failure reports and clean-up."""

import argparse
import random
import resource
import signal
import sys
import tempfile
import threading
import time
import traceback
from collections.abc import Callable
from contextlib import ExitStack
from dataclasses import dataclass, field
from pathlib import Path

from bench.cluster import Cluster
from bench.network import Host, Network, Site
from bench.rclone_swarm import RcloneSwarm
from bench.report import Result, format_json, has_failure
from bench.swarm import Swarm
from bench.tcp_swarm import TcpSwarm

BASELINES = ("libtorrent", "libtorrent-tuned", "rclone", "tcp")
GIGABIT_MBIT_S = 1000
# `list.remove` is not atomic, because comparing hosts runs Python code.
FETCHING_HOSTS_LOCK = threading.Lock()


@dataclass
class Testbed:
    network: Network
    swarm: Swarm
    source_directory: Path
    # Runs after the processes have stopped and before the directories are deleted.
    cleanup: ExitStack
    # Their logs are preferred in a failure report.
    fetching_hosts: list[Host] = field(default_factory=list)
    group_setup_s: float = 0

    def get_cluster(self) -> Cluster:
        if not isinstance(self.swarm, Cluster):
            raise SystemExit("this benchmark, scenario or option needs the reelswarm binary, not a baseline")
        return self.swarm

    def get_output_path(self, host: Host, source_path: Path) -> Path:
        return self.swarm.directories[host.index] / source_path.name

    def time_setup(self, set_up: Callable[[], None]) -> None:
        start = time.monotonic()
        set_up()
        self.group_setup_s = time.monotonic() - start
        print(f"{len(self.swarm.processes)} nodes ready after {self.group_setup_s:.1f} s", file=sys.stderr)

    def start_group(self) -> Cluster:
        cluster = self.get_cluster()
        self.time_setup(lambda: cluster.start_group(cluster.hosts))
        return cluster

    def fetch_file(self, host: Host, file_id: str, source_path: Path) -> None:
        self.fetching_hosts.append(host)
        self.swarm.fetch_file(host, file_id, self.get_output_path(host, source_path))
        with FETCHING_HOSTS_LOCK:
            self.fetching_hosts.remove(host)

    def set_frozen(self, host: Host, is_frozen: bool) -> None:
        """The kernel of a frozen host still accepts connections and acknowledges data."""
        self.swarm.signal_daemon(host, signal.SIGSTOP if is_frozen else signal.SIGCONT)

    def set_asleep(self, host: Host, is_asleep: bool) -> None:
        """A sleeping host is frozen and answers no packet."""
        if is_asleep:
            self.set_frozen(host, True)
        self.network.set_host_offline(host, is_asleep)
        if not is_asleep:
            self.set_frozen(host, False)


def parse_system(text: str) -> str:
    if text not in BASELINES and not Path(text).is_file():
        raise argparse.ArgumentTypeError(f"{text!r} is neither a file nor one of {', '.join(BASELINES)}")
    return text


def parse_count(text: str) -> int:
    if int(text) < 1:
        raise argparse.ArgumentTypeError(f"{text} is not positive")
    return int(text)


def create_parser(description: str | None) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("system", type=parse_system, help=f"path of the reelswarm binary, or one of {BASELINES}")
    parser.add_argument("--timeout-s", type=float, default=500, help="limit on the timed part")
    parser.add_argument("--work-dir", nargs="+", default=["/dev/shm"], help="nodes are assigned round-robin")
    parser.add_argument("--source-dir", help="holds the generated sources; defaults to the first --work-dir")
    parser.add_argument("--seed", type=int, default=random.randrange(10**6), help="selects roles and times, not data")
    return parser


def create_swarm(system: str, hosts: list[Host], directories: list[Path]) -> Swarm:
    if system not in BASELINES:
        return Cluster(hosts, directories, Path(system))
    if system == "tcp":
        return TcpSwarm(hosts, directories)
    if system == "rclone":
        return RcloneSwarm(hosts, directories)
    # Imported here, so that the other systems need only the standard library.
    from bench.libtorrent_swarm import GIGABIT_PROFILES, PROFILES, LibtorrentSwarm

    has_slow_link = any(0 < host.link.down_mbit_s < GIGABIT_MBIT_S for host in hosts)
    return LibtorrentSwarm(hosts, directories, (PROFILES if has_slow_link else GIGABIT_PROFILES)[system])


def collect_result(testbed: Testbed, measure: Callable[[Testbed], Result]) -> Result:
    """An exception becomes the field `error`. Log tails follow its traceback, so that truncated output keeps them."""
    try:
        result = measure(testbed)
    except Exception as error:
        traceback.print_exc()
        result = {"error": f"{type(error).__name__}: {error}"}
    result["crashed_count"] = len(testbed.swarm.list_crashed_hosts())
    if has_failure(result):
        testbed.swarm.print_log_tails(testbed.fetching_hosts)
    return result


def run_benchmark(arguments: argparse.Namespace, sites: list[Site], measure: Callable[[Testbed], Result]) -> int:
    """Calls `measure` on a new testbed, prints its result as the last line and returns the exit code."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))  # Runs the clean-up below.
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    with ExitStack() as cleanup:
        source_root, *roots = (
            Path(cleanup.enter_context(tempfile.TemporaryDirectory(prefix="bench", dir=path))).resolve()
            for path in [arguments.source_dir or arguments.work_dir[0], *arguments.work_dir]
        )
        network = cleanup.enter_context(Network(sites))
        directories = [roots[host.index % len(roots)] / str(host.index) for host in network.hosts]
        swarm = create_swarm(arguments.system, network.hosts, directories)
        testbed = Testbed(network, swarm, source_root / "source", cleanup)
        for directory in [testbed.source_directory, *directories]:
            directory.mkdir()
        try:
            result = collect_result(testbed, measure)
        finally:
            swarm.stop_processes()
    labels = {"system": Path(arguments.system).name, "seed": arguments.seed}
    print(format_json({**labels, "group_setup_s": testbed.group_setup_s, **result}))
    return int(has_failure(result))
