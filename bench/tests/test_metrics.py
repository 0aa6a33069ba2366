"""Bounds, durations, quantiles and trace summaries against values computed independently."""

import math

import pytest

from bench.bounds import compute_fetcher_bounds, compute_transfer_s
from bench.link_trace import Sample, summarize_uplinks
from bench.network import UNLIMITED_LINK, Link, LinkBytes, Network, Site, SitePair, Traffic
from bench.report import format_json, summarize_values
from bench.studio.score import compute_awake_s

SIZE_BYTES = 10**7


def list_bounds(sites: list[Site]) -> list[float]:
    sharer, *fetchers = Network(sites).hosts
    return list(compute_fetcher_bounds(sites, sharer, fetchers, SIZE_BYTES).values())


def test_bound_of_60_gb_on_gigabit_ethernet() -> None:
    assert compute_transfer_s(60 * 10**9, 1000) == pytest.approx(501.9, abs=0.1)


def test_bound_follows_the_slowest_link_on_each_path() -> None:
    sites = [
        Site(Link(40, 1), [Link(50, 1), Link(500, 100), Link(500, 20)]),
        Site(Link(1, 100), [Link(500, 100)]),
        Site(Link(1, 30), [Link(500, 100)]),
    ]
    assert list_bounds(sites) == [compute_transfer_s(SIZE_BYTES, mbit_s) for mbit_s in (50, 20, 40, 30)]


def test_bound_is_at_least_total_bytes_over_total_uplink() -> None:
    sites = [Site(UNLIMITED_LINK, [Link(10, 10), *[Link(1, 10)] * 5])]
    assert list_bounds(sites) == pytest.approx([compute_transfer_s(5 * SIZE_BYTES, 15)] * 5)


def test_uplink_that_a_slow_fetcher_cannot_use_goes_to_the_others() -> None:
    sites = [Site(UNLIMITED_LINK, [Link(10, 10), Link(1, 1), Link(1, 10), Link(1, 10)])]
    assert list_bounds(sites) == pytest.approx([compute_transfer_s(SIZE_BYTES, mbit_s) for mbit_s in (1, 6, 6)])


def test_unlimited_links_have_a_bound_of_zero() -> None:
    assert list_bounds([Site(UNLIMITED_LINK, [UNLIMITED_LINK] * 2)] * 2) == [0, 0, 0]


def test_flow_between_sites_is_relayed_only_by_sites_with_fetchers() -> None:
    sites = [Site(UNLIMITED_LINK, [Link(1000, 1000)])] * 3
    pairs = [SitePair((0, 1), 10, 50), SitePair((0, 2), 10, 400), SitePair((1, 2), 10, 100)]
    sharer, *fetchers = Network(sites).hosts
    for count, expected_mbit_s in ((1, [50]), (2, [150, 450])):
        bounds_s = compute_fetcher_bounds(sites, sharer, fetchers[:count], SIZE_BYTES, pairs)
        assert list(bounds_s.values()) == [compute_transfer_s(SIZE_BYTES, mbit_s) for mbit_s in expected_mbit_s]


def test_disk_bounds_only_its_own_host_and_has_no_header_overhead() -> None:
    sites = [Site(UNLIMITED_LINK, [Link(1000, 1000)] * 3)]
    sharer, *fetchers = Network(sites).hosts
    bounds_s = compute_fetcher_bounds(sites, sharer, fetchers, 100 << 20, disks_mib_s={1: 50, 2: 150})
    assert list(bounds_s.values()) == pytest.approx([2, compute_transfer_s(100 << 20, 1000)])


@pytest.mark.parametrize(("completion_s", "expected_s"), [(30, 12), (math.inf, math.inf)])
def test_only_sleep_during_a_fetch_is_excluded(completion_s: float, expected_s: float) -> None:
    assert compute_awake_s(10, completion_s, [(0, 5), (8, 12), (15, 20), (29, 35), (40, 50)]) == expected_s


def test_incomplete_fetches_remain_in_the_quantiles() -> None:
    summary = summarize_values("{}_s", [math.inf, *range(1, 100)])
    assert format_json(summary) == '{"p50_s":50,"p99_s":99,"max_s":null}'


def test_trace_attributes_idle_time_to_phases() -> None:
    sharer, fetcher = Network([Site(UNLIMITED_LINK, [Link(8, 8)] * 2)]).hosts
    # At 1 MB/s, the sharer sends from 0 to 100 s and the fetcher from 15 to 120 s.
    samples = [
        Sample(time_s, Traffic([LinkBytes(min(time_s, 100) * 10**6, 0), LinkBytes(max(time_s - 15, 0) * 10**6, 0)], []))
        for time_s in range(121)
    ]
    summary = summarize_uplinks(samples, sharer, [fetcher], bound_s=100, end_s=120)
    assert summary["sharer_idle_s"] == pytest.approx([0, 0, 20])
    assert summary["fetcher_idle_s"] == pytest.approx([10, 5, 0])
    assert summary["fetcher_first_busy_s"] == [16, 16, 16]
