"""Bounds, routes and scores of studios, and the generator."""

import math
from collections import Counter

import pytest

from bench.bounds import Load, compute_bounds, compute_finish_s
from bench.network import UNLIMITED_LINK, Link, Site, Switch
from bench.studio.description import Partition, PlannedShare, RateLimits, Sleep, Studio
from bench.studio.generator import OPTIONAL_FEATURES, generate_studio
from bench.studio.machines.layout import generate_machine_studio, list_conditions
from bench.studio.machines.timeline import Trial
from bench.studio.routes import Routes
from bench.studio.scale import StudioScale
from bench.studio.score import ShareOutcome, format_score, score_outcomes
from bench.studio.selection import STUDIO_NAMES, build_studio
from bench.studio.simulate import create_parser

# 100 Mbit, so a link of 10 Mbit/s needs 10 s.
SIZE_BYTES = 12_500_000
SCALE = StudioScale(200, 3000)


def create_link(mbit_s: float) -> Link:
    return Link(mbit_s, mbit_s)


def create_share(sharer: int, *fetchers: int, start_s: float = 0, priority: int = 0) -> PlannedShare:
    return PlannedShare(sharer, SIZE_BYTES, start_s, dict.fromkeys(fetchers, start_s), priority)


def create_studio(shares: list[PlannedShare], *switches: Switch) -> Studio:
    """Two sites of four nodes at 10 Mbit/s. The first has `switches`, and the link of the second has 5 Mbit/s."""
    links = [create_link(10)] * 4
    return Studio(
        [Site(UNLIMITED_LINK, links, switches=[*switches]), Site(create_link(5), links)], shares, goodput_ratio=1
    )


def test_uplink_is_not_divided_by_the_fetchers_behind_it() -> None:
    studio = create_studio([create_share(0, 1, 2, 3, 4, 5)], Switch(create_link(4), [2, 3]))
    assert compute_bounds(studio) == [pytest.approx({1: 10, 2: 25, 3: 25, 4: 20, 5: 20})]


def test_only_the_switches_between_the_sharer_and_a_fetcher_count() -> None:
    switches = Switch(create_link(1), [2]), Switch(create_link(2), [0, 1], parent=0)
    assert compute_bounds(create_studio([create_share(0, 1, 2, 3)], *switches)) == [
        pytest.approx({1: 10, 2: 50, 3: 100})
    ]


@pytest.mark.parametrize(("sharer", "expected_s"), [(0, 20), (1, 30)])
def test_shared_medium_carries_one_copy_for_each_member(sharer: int, expected_s: float) -> None:
    studio = create_studio([create_share(sharer, 2, 3)], Switch(create_link(10), [1, 2, 3], is_shared_medium=True))
    assert compute_bounds(studio) == [pytest.approx({2: expected_s, 3: expected_s})]


@pytest.mark.parametrize(("priority", "expected_s"), [(0, 40), (10, 20)])
def test_files_share_a_link_by_priority(priority: int, expected_s: float) -> None:
    studio = create_studio([create_share(0, 4, priority=priority), create_share(1, 5)])
    assert compute_bounds(studio) == [pytest.approx({4: expected_s}), pytest.approx({5: 40})]


@pytest.mark.parametrize("priority", [0, 10])
def test_file_from_a_slow_sharer_takes_only_its_rate_from_a_shared_link(priority: int) -> None:
    studio = create_studio([create_share(0, 4), create_share(1, 5, priority=priority)], Switch(create_link(1), [1]))
    assert compute_bounds(studio) == [pytest.approx({4: 25}), pytest.approx({5: 100})]


def test_file_without_fetchers_or_in_the_other_direction_takes_no_time() -> None:
    studio = create_studio([create_share(0, 4), create_share(1), create_share(5, 2)])
    assert compute_bounds(studio) == [pytest.approx({4: 20}), {}, pytest.approx({2: 20})]


def test_late_fetcher_does_not_wait_for_a_link_that_the_file_has_crossed() -> None:
    studio = create_studio([PlannedShare(0, SIZE_BYTES, 0, {4: 0, 5: 5, 6: 30})])
    assert compute_bounds(studio) == [pytest.approx({4: 20, 5: 15, 6: 10})]


@pytest.mark.parametrize(("start_s", "expected_s"), [(4, 17), (11, 10)])
def test_sharer_outage_counts_until_one_copy_could_have_left(start_s: float, expected_s: float) -> None:
    studio = create_studio([create_share(0, 1)])
    studio.sleeps.append(Sleep(0, start_s, 7))
    assert compute_bounds(studio) == [pytest.approx({1: expected_s})]


def test_disks_and_configured_limits_overlap_the_network() -> None:
    studio = create_studio([create_share(0, 1, 2, 3, 4)])
    studio.disks_mib_s = {0: SIZE_BYTES / 2**20 / 12, 1: SIZE_BYTES / 2**20 / 30}
    studio.rate_limits = {2: RateLimits(1, 1), 3: RateLimits(0, 1)}
    assert compute_bounds(studio) == [pytest.approx({1: 30, 2: 50, 3: 12, 4: 20})]


def test_link_serves_overlapping_loads_in_equal_parts_below_a_higher_priority() -> None:
    loads = {"first": Load(0, 10, 0), "second": Load(4, 2, 0), "urgent": Load(5, 3, 1), "later": Load(50, 1, 0)}
    assert {key: compute_finish_s(loads, key) for key in loads} == pytest.approx(
        {"urgent": 8, "second": 11, "first": 15, "later": 51}
    )


def test_score_deducts_outages_and_omits_killed_and_unawaited_fetchers() -> None:
    studio = create_studio([create_share(0, 1, 2, 3, 4)])
    studio.classes, studio.unawaited_classes, studio.kills = {3: "limited", 4: "remote"}, ["limited"], [(2, 1)]
    studio.sleeps, studio.partitions = [Sleep(1, 2, 3)], [Partition(1, 10, 5)]
    copies = dict.fromkeys(Routes(studio).list_hops(0, 4), 1.5)
    score = score_outcomes(studio, [ShareOutcome({1: 14, 4: 35}, 24, copies)])
    expected = (
        "cut: standard[1,10s] 1.10/1.10/1.10 remote[1,20s] 1.50/1.50/1.50 saved 2.4 (sharer 1.5, site_down 1.5-1.5)"
    )
    assert (format_score(score), score["incomplete_count"]) == (expected, 0)
    assert score_outcomes(studio, [ShareOutcome({1: 14})])["incomplete_count"] == 1


@pytest.mark.parametrize("name", [name for name in STUDIO_NAMES if name != "studio-2000"])
def test_studio_depends_only_on_its_seed_and_has_finite_bounds(name: str) -> None:
    arguments = create_parser().parse_args(["simulator", name, "--second"])
    studio = build_studio(arguments, name, 1, is_simulated=True)
    assert studio == build_studio(arguments, name, 1, is_simulated=True)
    assert all(0 < bound_s < math.inf for bounds_s in compute_bounds(studio) for bound_s in bounds_s.values())
    assert all(share.sharer not in share.arrivals_s for share in studio.shares)
    for site in studio.sites:
        assert max(Counter(node for switch in site.switches for node in switch.nodes).values(), default=1) == 1


def test_generator_produces_every_class_and_nested_switches() -> None:
    studios = [generate_studio(150, 90, SCALE, seed) for seed in range(10)]
    classes = {name for studio in studios for name in studio.classes.values()}
    assert classes == {"fast", "desk", "wifi", "limited", "disk", "narrow", "vpn", "sleeper", "late"}
    assert (
        max(len(site.list_switches_above(node)) for studio in studios for site in studio.sites for node in range(9))
        == 3
    )


def test_studio_without_any_feature_is_flat() -> None:
    studio = generate_studio(60, 42, SCALE, 1, OPTIONAL_FEATURES)
    assert studio == Studio([Site(site.wan, site.node_links, site.delay_ms) for site in studio.sites], studio.shares)
    assert [*compute_bounds(studio)[0].values()] == pytest.approx([SCALE.bound_s] * 42)


def test_trials_on_separate_machines_share_one_topology() -> None:
    first, second = (generate_machine_studio(500, 400, SCALE, seed) for seed in (1, 2))
    assert list_conditions(first) == list_conditions(second)
    assert sum(run["count"] for run in list_conditions(first)["machines"]) == 500
    assert first.shares[0] != second.shares[0]


def test_timeline_counts_wrong_missing_and_crashed_machines() -> None:
    studio = create_studio([create_share(0, 1, 2, 3)])
    records = {
        node: {
            "events": {"output a-0.mov": 11},
            "digests": {"a-0.mov": "other" if node == 2 else "source"},
            "samples": {"time_s": [0, 11], "sent_mb": [0, 25]},
            "is_running": node != 7,
        }
        for node in (0, 1, 2, 4, 5, 6, 7)
    }
    counts = Trial("a", studio, records).count_failures()
    assert counts == dict.fromkeys(counts, 1)
