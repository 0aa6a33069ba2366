"""Each plan has the properties that README.md states."""

from random import Random

import pytest

from bench.flash_crowd import select_hosts_to_kill
from bench.network import Network
from bench.peak_hour import PlannedShare, plan_fetches
from bench.scenarios import SCALES, SCENARIOS, build_uniform_sites, plan_slow, plan_uneven


@pytest.mark.parametrize("scenario", SCENARIOS)
@pytest.mark.parametrize("scale_name", SCALES)
def test_plan_matches_its_scale_and_seed(scenario: str, scale_name: str) -> None:
    scale = SCALES[scale_name]
    plan = SCENARIOS[scenario](scale, Random(1))
    assert plan == SCENARIOS[scenario](scale, Random(1))
    assert len(Network(plan.sites).hosts) == scale.node_count
    assert len(set(plan.fetchers) & set(range(scale.node_count)) - {plan.sharer}) == scale.fetcher_count


def test_uneven_plan_spreads_tenfold_and_shares_from_the_smallest_site() -> None:
    plan = plan_uneven(SCALES["large"], Random(1))
    hosts, site_sizes = Network(plan.sites).hosts, [len(site.node_links) for site in plan.sites]
    downlinks = [host.link.down_mbit_s for host in hosts]
    assert max(downlinks) == 10 * min(downlinks)
    assert max(site_sizes) == pytest.approx(10 * min(site_sizes), rel=0.05)
    assert site_sizes[hosts[plan.sharer].site_index] == min(site_sizes)
    assert len(plan.sleeps) == 80


def test_slow_plan_ranks_exactly_the_fetchers_with_full_links() -> None:
    scale = SCALES["small"]
    plan = plan_slow(scale, Random(1))
    expected = {
        host.index
        for host in Network(plan.sites).hosts
        if min(host.link.down_mbit_s, plan.sites[host.site_index].wan.down_mbit_s) < scale.node_mbit_s
    }
    assert set(plan.unranked) == expected & set(plan.fetchers)


def test_killed_fetchers_include_the_busiest_importers_of_different_sites() -> None:
    hosts = Network(build_uniform_sites(SCALES["small"])).hosts
    imported_bytes = dict.fromkeys(hosts, 0) | {hosts[7]: 900, hosts[8]: 800, hosts[20]: 700}
    killed = select_hosts_to_kill(imported_bytes, 4, Random(1))
    assert killed[:2] == [hosts[7], hosts[20]]
    assert len(set(killed)) == 4


def test_peak_fetches_follow_zipf_and_never_precede_their_share() -> None:
    shares = [PlannedShare(sharer=index, size_bytes=1, start_s=index) for index in range(10)]
    plan_fetches(shares, node_count=1000, count=2000, exponent=1, end_s=20, rng=Random(1))
    counts = [len(share.arrivals_s) for share in shares]
    assert sum(counts) == 2000
    assert counts[0] == pytest.approx(10 * counts[9], rel=0.3)
    for share in shares:
        assert share.sharer not in share.arrivals_s
        assert min(share.arrivals_s.values()) >= share.start_s
