"""Each plan has the properties that README.md states."""

from random import Random

import pytest

from bench.flash_crowd import select_hosts_to_kill
from bench.machine_scenarios import MACHINE_SCENARIOS, SITE_SIZES, plan_machines
from bench.network import Network
from bench.peak_hour import plan_fetches
from bench.scenarios import (
    SCALES,
    SCENARIOS,
    CrowdPlan,
    build_uniform_sites,
    plan_heterogeneous,
    plan_slow,
    plan_uneven,
)
from bench.studio.description import PlannedShare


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


@pytest.mark.parametrize("scale_name", ["medium", "large"])
@pytest.mark.parametrize("seed", range(3))
def test_heterogeneous_plan_has_a_slow_distant_site_and_weak_uplinks(scale_name: str, seed: int) -> None:
    scale = SCALES[scale_name]
    plan = plan_heterogeneous(scale, Random(seed))
    hosts, distant = Network(plan.sites).hosts, plan.sites[-1]
    assert len(plan.sites[0].node_links) >= 10 * len(distant.node_links)
    assert distant.wan.down_mbit_s < scale.node_mbit_s
    assert distant.delay_ms == max(site.delay_ms for site in plan.sites)
    assert plan.sites[hosts[plan.sharer].site_index] != distant
    laptops = [host for host in hosts if 4 * host.link.up_mbit_s == host.link.down_mbit_s]
    assert len(laptops) == pytest.approx(scale.node_count / 3, abs=1)
    assert all(plan.groups.values())
    assert len({*plan.arrivals_s.values()}) == scale.fetcher_count


def test_seed_commands_alternate_on_hosts_that_never_sleep() -> None:
    plan = plan_heterogeneous(SCALES["large"], Random(1))
    previous_verbs: dict[tuple[int, int], str] = {}
    for _, host_index, verb, file_index in sorted(plan.seed_commands):
        assert host_index not in plan.groups["sleeping"]
        assert verb != previous_verbs.get((host_index, file_index), "unseed")
        previous_verbs[host_index, file_index] = verb
    assert {*previous_verbs.values()} == {"seed", "unseed"}


def plan_full_topology(scenario: str, seed: int = 1) -> CrowdPlan:
    return plan_machines(scenario, SITE_SIZES["full"], 6 * 10**9, topology_seed=1, seed=seed)


@pytest.mark.parametrize("scenario", MACHINE_SCENARIOS)
def test_machine_plan_depends_on_its_seed_except_for_the_round_trips(scenario: str) -> None:
    plan, other = plan_full_topology(scenario), plan_full_topology(scenario, seed=2)
    assert plan == plan_full_topology(scenario) != other
    round_trips_ms = [pair.round_trip_ms for pair in plan.site_pairs]
    assert round_trips_ms == [pair.round_trip_ms for pair in other.site_pairs]
    assert (len(plan.fetchers), min(round_trips_ms), max(round_trips_ms)) == (54, 15, 230)


def test_working_day_uses_nine_crowd_members_and_keeps_the_bound() -> None:
    plan = plan_full_topology("working-day")
    members = {index for share in plan.background_shares for index in (share.sharer, *share.arrivals_s)}
    assert len(members & {*plan.fetchers}) == 9
    assert [share.start_s for share in plan.background_shares] == [5, 13, 21]
    assert {*plan.compute_bounds(6 * 10**9).values()} == {48}


def test_machine_scenarios_have_their_documented_counts() -> None:
    assert sorted(plan_full_topology("slow-machines").compute_bounds(6 * 10**9).values()) == [48] * 49 + [96] * 5
    assert len(plan_full_topology("killed").kills) == 9
    limited = [pair for pair in plan_full_topology("limited-pairs").site_pairs if pair.mbit_s]
    assert (len(limited), sum(pair.loss_percent > 0 for pair in limited)) == (9, 6)
