"""Calibration and scoring of a trial on separate machines."""

import math
from collections import Counter

import pytest

from bench.calibration import compute_links, plan_transfers, raise_links_to_observed
from bench.connections import ConnectionCounters
from bench.machine_scenarios import SITE_SIZES, plan_machines
from bench.machine_trial import CUT_NAME, name_shares
from bench.multi_machine import summarize_trial
from bench.network import Link, Network
from bench.report import Result, has_failure

SIZE_BYTES = 6 * 10**9
PLAN = plan_machines("working-day", (2, 2), SIZE_BYTES, topology_seed=1, seed=1)
NOMINAL_LINKS = dict.fromkeys(range(4), Link(1000, 1000))


def build_results() -> list[Result]:
    """Every fetch completes at 60 s with the right content."""
    shares = name_shares(PLAN, SIZE_BYTES)
    usages = ("daemon_cpu_s_per_gb", "peak_rss_mb", "host_cpu_utilization", "received_copies")
    counters = (*usages, "incomplete_count", "crashed_count")
    return [
        {
            **dict.fromkeys(counters, 0),
            "completions_s": {name: 60 for name, share in shares.items() if index in share.arrivals_s},
            "digests": {name: name for name, share in shares.items() if index in (share.sharer, *share.arrivals_s)},
            "saved_s": {},
        }
        for index in range(4)
    ]


def test_each_calibrated_host_sends_and_receives_in_different_phases() -> None:
    hosts = Network(plan_machines("slow-machines", SITE_SIZES["full"], SIZE_BYTES, 1, 1).sites).hosts
    transfers = plan_transfers(hosts)
    assert len(transfers) >= 50
    assert all(sender.link == receiver.link for sender, receiver, _ in transfers)
    assert Counter(receiver for _, receiver, _ in transfers) == {sender: 1 for sender, _, _ in transfers}
    assert len({(host, phase_index) for *ends, phase_index in transfers for host in ends}) == 2 * len(transfers)


def test_measured_link_is_the_sum_of_its_flows_up_to_the_nominal_rate() -> None:
    links = compute_links(Network(PLAN.sites).hosts, [(0, 1, 400), (0, 1, 500), (1, 0, 1100)])
    assert links == NOMINAL_LINKS | {0: Link(900, 1000), 1: Link(1000, 900)}


def test_rate_that_the_trial_reached_replaces_a_lower_measurement() -> None:
    samples: list[list[Result]] = [
        [{"time_s": time_s, "received_bytes": {"0": time_s * bytes_per_s}} for time_s in range(9)]
        for bytes_per_s in (0, 100e6, 50e6, 0)
    ]
    links = raise_links_to_observed(Network(PLAN.sites).hosts, dict.fromkeys(range(4), Link(500, 500)), samples)
    assert list(links.values()) == [Link(1000, 500), Link(500, 800), Link(500, 500), Link(500, 500)]


def test_slow_machine_raises_only_its_own_bound_and_not_the_nominal_one() -> None:
    summary = summarize_trial(PLAN, SIZE_BYTES, NOMINAL_LINKS | {PLAN.fetchers[0]: Link(1000, 800)}, build_results())
    assert summary["max_ratio"] == summary["nominal_p50_ratio"] == 1.25
    assert summary[f"site{PLAN.fetchers[0] // 2}_ratios"][0] == 1
    assert summary["verified_count"] == 5
    assert not has_failure(summary)


@pytest.mark.parametrize("name", [CUT_NAME, "other0.mov"])
def test_wrong_output_of_any_share_fails_the_trial(name: str) -> None:
    results = build_results()
    results[PLAN.groups["fetches_other"][0]]["digests"][name] = "different"
    summary = summarize_trial(PLAN, SIZE_BYTES, NOMINAL_LINKS, results)
    assert (summary["verified_count"], summary["mismatch_count"]) == (4, 1)
    assert has_failure(summary)


def test_incomplete_fetcher_remains_in_the_ratios() -> None:
    results = build_results()
    results[PLAN.fetchers[0]]["completions_s"][CUT_NAME] = math.inf
    assert summarize_trial(PLAN, SIZE_BYTES, NOMINAL_LINKS, results)["max_ratio"] == math.inf


def test_closed_connection_keeps_its_counters_and_other_hosts_are_ignored() -> None:
    own_host, peer, *_ = hosts = Network(PLAN.sites).hosts
    counters = ConnectionCounters(own_host.address, hosts)

    def format_line(port: int, address: str, details: str) -> str:
        return f"ESTAB 0 0 {own_host.address}:{port} {address}:7420 cubic rto:204 {details} segs_out:9\n"

    counters.add_sample(format_line(1, peer.address, "bytes_received:5") + format_line(2, peer.address, "cwnd:10"))
    counters.add_sample(
        format_line(2, peer.address, "bytes_retrans:3 bytes_received:20")
        + format_line(3, "192.0.2.1", "bytes_received:100")
    )
    assert counters.sum_by_host("bytes_received") == {peer.index: 25}
    assert counters.sum_by_host("bytes_retrans") == {peer.index: 3}
