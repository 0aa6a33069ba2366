"""The interface of a system under test, and control of its processes."""

import signal
import subprocess
import sys
from abc import ABC, abstractmethod
from collections.abc import Collection
from pathlib import Path

from bench.network import Host

# A failure report stays short enough to read beside the traceback.
MAX_LOG_COUNT = 3
MAX_LOG_TAIL_CHARACTERS = 350


class Swarm(ABC):
    """At most one long-running process per host. `directories` and `processes` are indexed by host index."""

    # Whether a file at the output path is always complete, even after a failed fetch.
    publishes_atomically = False

    def __init__(self, hosts: list[Host], directories: list[Path]) -> None:
        self.hosts, self.directories = hosts, directories
        self.processes: dict[int, subprocess.Popen[str]] = {}

    @abstractmethod
    def prepare(self, sharer: Host, fetchers: list[Host], source_path: Path, deferred: Collection[Host] = ()) -> None:
        """Does the untimed set-up. A fetcher in `deferred` takes no part before its `fetch_file` call."""

    @abstractmethod
    def share_file(self, sharer: Host, source_path: Path) -> str:
        """Starts sharing and returns the file ID."""

    @abstractmethod
    def fetch_file(self, host: Host, file_id: str, output_path: Path) -> None:
        """Blocks until the file is at `output_path`, which is the source's name in the directory of `host`."""

    def get_log_path(self, host: Host) -> Path:
        return self.directories[host.index] / "daemon.log"

    def start_process(self, host: Host, command: list[str], has_pipes: bool = False, has_session: bool = False) -> None:
        """Runs `command`, already wrapped for `host`. `has_pipes` enables `send_line` and `expect_line`.

        With `has_session`, the process leads a session of its own before this method returns.
        """
        with open(self.get_log_path(host), "ab") as log:
            self.processes[host.index] = subprocess.Popen(
                command,
                stdin=subprocess.PIPE if has_pipes else subprocess.DEVNULL,
                stdout=subprocess.PIPE if has_pipes else log,
                stderr=log,
                text=True,
                start_new_session=has_session,
            )

    def send_line(self, host: Host, line: str) -> None:
        print(line, file=self.processes[host.index].stdin, flush=True)

    def expect_line(self, host: Host, expected: str) -> None:
        stdout = self.processes[host.index].stdout
        assert stdout is not None, f"node {host.index} was started without has_pipes"
        if (actual := stdout.readline().strip()) != expected:
            raise RuntimeError(f"node {host.index} printed {actual!r}, expected {expected!r}")

    def signal_daemon(self, host: Host, signal_number: signal.Signals) -> None:
        self.processes[host.index].send_signal(signal_number)

    def stop_daemon(self, host: Host, signal_number: signal.Signals = signal.SIGKILL) -> None:
        self.signal_daemon(host, signal_number)
        self.processes[host.index].wait(60)
        del self.processes[host.index]

    def stop_processes(self) -> None:
        processes = list(self.processes.values())
        for process in processes:
            process.kill()
        for process in processes:
            process.wait()

    def list_crashed_hosts(self) -> list[Host]:
        """Returns the hosts whose process ended without `stop_daemon`."""
        return [self.hosts[index] for index, process in list(self.processes.items()) if process.poll() is not None]

    def print_log_tails(self, failed_hosts: Collection[Host] = ()) -> None:
        """Prints the end of a few logs: crashed processes first, then `failed_hosts`, then the longest logs."""
        crashed_hosts = self.list_crashed_hosts()
        sizes = {host: path.stat().st_size for host in self.hosts if (path := self.get_log_path(host)).exists()}
        hosts = [host for host, size_bytes in sizes.items() if size_bytes or host in crashed_hosts]
        hosts.sort(key=lambda host: (host in crashed_hosts, host in failed_hosts, sizes[host]), reverse=True)
        for host in hosts[:MAX_LOG_COUNT]:
            state = f", exit status {self.processes[host.index].returncode}" if host in crashed_hosts else ""
            tail = self.get_log_path(host).read_text(errors="replace")[-MAX_LOG_TAIL_CHARACTERS:]
            print(f"--- log of node {host.index}{state}\n{tail.rstrip()}", file=sys.stderr)
