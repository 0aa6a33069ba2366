"""Samples every link's byte counters during a crowd, and summarizes where uplinks idle."""

import statistics
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager
from itertools import pairwise
from typing import NamedTuple

from bench.network import Host, Network, Traffic
from bench.report import Result, compute_percentiles

INTERVAL_COUNT = 20
# Fractions of the bound. The tail runs from the end of the middle phase to the last completion.
START_PHASE_END, MIDDLE_PHASE_END = 0.1, 0.9


class Sample(NamedTuple):
    time_s: float
    traffic: Traffic


@contextmanager
def record_trace(network: Network, interval_s: float | None) -> Iterator[list[Sample]]:
    """Yields a list that receives a sample on entry, on exit, and every `interval_s` unless that is None."""
    samples = [Sample(0, network.read_traffic())]
    start, stopped = time.monotonic(), threading.Event()

    def append_sample() -> None:
        samples.append(Sample(time.monotonic() - start, network.read_traffic()))

    def sample_periodically() -> None:
        while not stopped.wait(interval_s):
            append_sample()

    thread = threading.Thread(target=sample_periodically)
    thread.start()
    try:
        yield samples
    finally:
        stopped.set()
        thread.join()
    append_sample()


def count_sent_bytes(host: Host, first: Sample, last: Sample) -> int:
    return last.traffic.hosts[host.index].up - first.traffic.hosts[host.index].up


def count_received_bytes(host: Host, first: Sample, last: Sample) -> int:
    return last.traffic.hosts[host.index].down - first.traffic.hosts[host.index].down


def compute_utilization(hosts: list[Host], first: Sample, last: Sample) -> float:
    """Returns the used fraction of the total uplink capacity of `hosts`."""
    capacity_bytes = sum(host.link.up_mbit_s for host in hosts) * 1e6 / 8 * (last.time_s - first.time_s)
    return sum(count_sent_bytes(host, first, last) for host in hosts) / capacity_bytes if capacity_bytes else 0


def summarize_copies(samples: list[Sample], sharer: Host, size_bytes: int) -> Result:
    first, last = samples[0], samples[-1]
    site_pairs = zip(first.traffic.sites, last.traffic.sites, strict=True)
    wan_copies = [(after.down - before.down) / size_bytes for before, after in site_pairs]
    return {
        "sharer_copies": count_sent_bytes(sharer, first, last) / size_bytes,
        "wan_copies_per_site": sum(wan_copies) / max(1, len(wan_copies) - 1),
        "max_wan_copies": max(wan_copies),
    }


def summarize_wire_bytes(samples: list[Sample], roles: dict[str, list[Host]], size_bytes: int) -> Result:
    """Returns [min, mean, max] copies of the file per node, for each role and direction."""
    result = {}
    for role, hosts in roles.items():
        for direction, count_bytes in (("up", count_sent_bytes), ("down", count_received_bytes)):
            if copies := [count_bytes(host, samples[0], samples[-1]) / size_bytes for host in hosts]:
                result[f"{role}_{direction}_copies"] = [min(copies), statistics.fmean(copies), max(copies)]
    return result


def summarize_uplinks(
    samples: list[Sample], sharer: Host, fetchers: list[Host], bound_s: float, end_s: float
) -> Result:
    """See "Trace" in README.md for the fields. `end_s` is the last completion."""

    def split_samples(times_s: list[float]) -> list[tuple[Sample, Sample]]:
        return list(pairwise(find_nearest_sample(samples, min(time_s, end_s)) for time_s in times_s))

    def list_percents(hosts: list[Host], windows: list[tuple[Sample, Sample]]) -> list[int]:
        return [round(100 * compute_utilization(hosts, *window)) for window in windows]

    def find_first_busy_s(host: Host) -> float:
        busy_times = (pair[1].time_s for pair in pairwise(samples) if compute_utilization([host], *pair) >= 0.5)
        return next(busy_times, float("inf"))

    intervals = split_samples([end_s * index / INTERVAL_COUNT for index in range(INTERVAL_COUNT + 1)])
    phases = split_samples([0, START_PHASE_END * bound_s, MIDDLE_PHASE_END * bound_s, end_s])
    site_indices = sorted({host.site_index for host in fetchers})
    sites = [[host for host in fetchers if host.site_index == index] for index in site_indices]
    result: Result = {}
    for role, hosts in (("sharer", [sharer]), ("fetcher", fetchers)):
        result[f"{role}_up_percent"] = list_percents(hosts, intervals)
        result[f"{role}_idle_s"] = [
            (last.time_s - first.time_s) * (1 - compute_utilization(hosts, first, last)) for first, last in phases
        ]
    return result | {
        "site_middle_up_percent": [list_percents(hosts, phases)[1] for hosts in sites],
        "sharer_first_busy_s": find_first_busy_s(sharer),
        "fetcher_first_busy_s": compute_percentiles(map(find_first_busy_s, fetchers), (10, 50, 90)),
    }


def find_nearest_sample(samples: list[Sample], time_s: float) -> Sample:
    return min(samples, key=lambda sample: abs(sample.time_s - time_s))
