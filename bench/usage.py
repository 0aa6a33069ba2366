"""CPU time and peak RSS of the processes under test, read from /proc."""

import os
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from bench.network import Host
from bench.report import Result, compute_percentiles
from bench.swarm import Swarm


class ProcessUsage(NamedTuple):
    cpu_s: float
    peak_rss_mb: float


def list_process_tree(pid: int) -> list[int]:
    """Returns `pid` and the running descendants of its main thread."""
    try:
        children = Path(f"/proc/{pid}/task/{pid}/children").read_text().split()
    except (FileNotFoundError, ProcessLookupError):
        children = []
    return [pid, *(descendant for child in children for descendant in list_process_tree(int(child)))]


def read_cpu_s(pid: int) -> float:
    """Includes the descendants of the process, running or ended."""
    ticks = 0
    for member in list_process_tree(pid):
        with suppress(FileNotFoundError, ProcessLookupError):
            ticks += sum(map(int, Path(f"/proc/{member}/stat").read_text().rsplit(")", 1)[1].split()[11:15]))
    return ticks / os.sysconf("SC_CLK_TCK")


def read_process_usage(pid: int) -> ProcessUsage:
    status = dict(line.split(":", 1) for line in Path(f"/proc/{pid}/status").read_text().splitlines())
    peak_rss_kib = int(status.get("VmHWM", "0 kB").split()[0])  # A zombie has no memory fields.
    return ProcessUsage(read_cpu_s(pid), peak_rss_kib * 1024 / 1e6)


def read_io_counter(pid: int, name: str) -> int:
    return int(dict(line.split(":") for line in Path(f"/proc/{pid}/io").read_text().splitlines())[name])


def read_host_ticks() -> tuple[int, int]:
    """Returns (busy_ticks, total_ticks) of the cores that this process may use."""
    names = {f"cpu{index}" for index in os.sched_getaffinity(0)}
    rows = [row for row in map(str.split, Path("/proc/stat").read_text().splitlines()) if row[0] in names]
    ticks = [sum(int(row[column]) for row in rows) for column in range(1, 9)]
    return sum(ticks) - ticks[3] - ticks[4], sum(ticks)


class UsageMeter:
    """Measures CPU time from its creation. Peak RSS covers the whole life of a process."""

    def __init__(self, swarm: Swarm) -> None:
        self._swarm = swarm
        self._usage_by_pid: dict[int, ProcessUsage] = {}
        self._initial_cpu_s = self._read_total_cpu_s()
        self._initial_ticks = read_host_ticks()

    def sample_host(self, host: Host) -> None:
        """Call before stopping the process of `host`, whose usage is lost otherwise."""
        process = self._swarm.processes.get(host.index)
        if process and process.poll() is None:
            self._usage_by_pid[process.pid] = read_process_usage(process.pid)

    def summarize_usage(self, delivered_bytes: int) -> Result:
        busy_ticks, total_ticks = (now - then for now, then in zip(read_host_ticks(), self._initial_ticks, strict=True))
        cpu_s = self._read_total_cpu_s() - self._initial_cpu_s
        # An idle machine of a baseline runs no process.
        rss_mb = compute_percentiles([usage.peak_rss_mb for usage in self._usage_by_pid.values()] or [0], (50, 100))
        return {
            "daemon_cpu_s": cpu_s,
            **({"daemon_cpu_s_per_gb": cpu_s / (delivered_bytes / 1e9)} if delivered_bytes else {}),
            "median_peak_rss_mb": rss_mb[0],
            "peak_rss_mb": rss_mb[1],
            "host_cpu_utilization": busy_ticks / max(1, total_ticks),
        }

    def _read_total_cpu_s(self) -> float:
        for host in self._swarm.hosts:
            self.sample_host(host)
        return sum(usage.cpu_s for usage in self._usage_by_pid.values())
