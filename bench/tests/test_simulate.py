"""Ratios of the production scheduler in the simulator at `REELSWARM_SIMULATOR`. A seed determines each result."""

import argparse
import os

import pytest

from bench.simulate import run_scenario
from bench.studio.simulate import create_parser, simulate_studio

SEED = 1
# The ratios that the scheduler reaches, with room for the change of its random choices that any edit causes.
MAX_VALUES: dict[str, dict[str, float]] = {
    "working-day": {"p50_ratio": 1.12, "max_ratio": 1.17, "max_wan_copies": 1.05, "background_saved_p95_ratio": 5},
    "relayed-working-day": {"p50_ratio": 1.085, "max_ratio": 1.15},
    "dozen-idle": {"p50_ratio": 1.13, "max_ratio": 1.2, "saved_ratio": 1.2},
    "dozen-working-day": {"p50_ratio": 1.14, "max_ratio": 1.2},
    "dozen-slow-machines": {"p50_ratio": 1.16, "max_ratio": 1.2},
    "dozen-killed": {"p50_ratio": 1.15, "max_ratio": 1.2},
    "dozen-limited-pairs": {"p50_ratio": 1.22, "max_ratio": 1.7},
    "ethernet-lossy": {"p50_ratio": 1.18, "max_ratio": 1.32},
    "ethernet-single-lossy": {"p50_ratio": 1.3},
    "small-uneven": {"p50_ratio": 1.15, "max_ratio": 1.45},
    "probes": {"p50_ratio": 1.14, "background_fetch_p50_ratio": 5.8},
    "peak-hour": {"p50_ratio": 1.8, "max_ratio": 2.7},
}


@pytest.mark.parametrize("name", MAX_VALUES)
def test_scenario_completes_within_its_ratios(name: str) -> None:
    arguments = argparse.Namespace(
        simulator=os.environ["REELSWARM_SIMULATOR"], size_mb=0, environment={}, threads=False
    )
    result = run_scenario(arguments, name, SEED)
    assert result["incomplete_count"] == 0
    assert result["p50_ratio"] > 1
    assert {field: result[field] for field, limit in MAX_VALUES[name].items() if result[field] > limit} == {}


@pytest.mark.parametrize("name", ["narrow", "narrow-replicas"])
def test_cut_gets_a_narrow_site_link_before_other_machines(name: str) -> None:
    """Without the budget of the site's link, the cut needs 3 to 5 times its bound."""
    arguments = create_parser().parse_args([os.environ["REELSWARM_SIMULATOR"], name, "--real-scale"])
    result = simulate_studio(arguments, name, SEED)
    assert result["incomplete_count"] == 0
    assert result["shares"]["cut"]["ratios"]["standard"][-1] < 1.5


def simulate_limited_pairs(seed: int) -> float:
    arguments = argparse.Namespace(
        simulator=os.environ["REELSWARM_SIMULATOR"], size_mb=0, environment={}, threads=False
    )
    result = run_scenario(arguments, "dozen-limited-pairs", seed)
    assert result["incomplete_count"] == 0
    return float(result["max_ratio"])


def test_last_fetcher_beside_limited_pairs_completes_within_its_mean_ratio() -> None:
    ratios = [simulate_limited_pairs(seed) for seed in range(1, 11)]
    assert sum(ratios) / len(ratios) <= 1.45, ratios
    assert max(ratios) <= 1.9, ratios
    assert sum(ratio > 1.7 for ratio in ratios) <= 2, ratios
