"""Compares the outcome of a run with the bounds of its studio, and formats the result. Performs no I/O."""

import math
import statistics
from collections import defaultdict
from dataclasses import dataclass, field

from bench.bounds import compute_bounds, compute_saved_bound_s
from bench.report import Result, compute_percentiles
from bench.studio.description import DEFAULT_CLASS, OTHER_SHARES, Studio
from bench.studio.routes import Hop, Routes

PERCENTS = (50, 99, 100)


@dataclass
class ShareOutcome:
    """Times are those of the studio's schedule. A missing or infinite time means incomplete."""

    completions_s: dict[int, float] = field(default_factory=dict)
    saved_s: float = math.inf
    # The bytes that crossed each link, over the size of the file.
    copies: dict[Hop, float] = field(default_factory=dict)


def compute_awake_s(start_s: float, end_s: float, sleep_intervals: list[tuple[float, float]]) -> float:
    """Returns the time from `start_s` to `end_s` without the parts that overlap the disjoint `sleep_intervals`."""
    overlaps = (min(wake_s, end_s) - max(sleep_s, start_s) for sleep_s, wake_s in sleep_intervals)
    return end_s - start_s - sum(max(0, overlap_s) for overlap_s in overlaps)


def list_fetches(studio: Studio, outcomes: list[ShareOutcome]) -> list[Result]:
    """Returns one record for each awaited fetch."""
    node_sites, fetches = studio.list_node_sites(), []
    for share, outcome, bounds_s in zip(studio.shares, outcomes, compute_bounds(studio), strict=True):
        for node in filter(studio.is_awaited, share.arrivals_s):
            completion_s = outcome.completions_s.get(node, math.inf)
            duration_s = compute_awake_s(share.arrivals_s[node], completion_s, studio.list_outages(node))
            record = {"share": share.name, "node": node, "site": node_sites[node], "class": studio.get_class(node)}
            fetches.append(record | {"bound_s": bounds_s[node], "ratio": duration_s / bounds_s[node]})
    return fetches


def summarize_copies(studio: Studio, routes: Routes, name: str, outcomes: list[ShareOutcome]) -> Result:
    """For each kind of limited link that a file has to cross: the [min, max] copies downwards, and the most upwards."""
    copies = defaultdict(list)
    for share, outcome in zip(studio.shares, outcomes, strict=True):
        if share.name == name:
            copies["sharer"].append(outcome.copies.get(routes.list_up_hops(share.sharer)[0], 0))
            needed_hops = {hop for node in share.arrivals_s for hop in routes.list_hops(share.sharer, node)}
            for hop, count in outcome.copies.items():
                if hop.kind in ("switch", "site") and hop.mbit_s and (hop in needed_hops or hop.direction == "up"):
                    copies[f"{hop.kind}_{hop.direction}"].append(count)
    return {
        key: [min(values), max(values)] if key.endswith("down") else [max(values)]
        for key, values in sorted(copies.items())
    }


def score_outcomes(studio: Studio, outcomes: list[ShareOutcome]) -> Result:
    """For each name of shares: [p50, p99, last] over the bound in each class, the time to `saved`, and the copies."""
    routes, fetches = Routes(studio), list_fetches(studio, outcomes)
    result: Result = {}
    for name in dict.fromkeys(share.name for share in studio.shares):
        classes = defaultdict(list)
        for fetch in fetches:
            if fetch["share"] == name:
                classes["fetch" if name == OTHER_SHARES else fetch["class"]].append(fetch)
        ordered = sorted(classes.items(), key=lambda item: (item[0] != DEFAULT_CLASS, item[0]))
        saved_ratios = [
            (outcome.saved_s - share.start_s) / compute_saved_bound_s(studio, routes, share)
            for share, outcome in zip(studio.shares, outcomes, strict=True)
            if share.name == name
        ]
        result[name] = {
            "ratios": {
                key: compute_percentiles((fetch["ratio"] for fetch in group), PERCENTS) for key, group in ordered
            },
            "fetch_counts": {key: len(group) for key, group in ordered},
            "bounds_s": {key: statistics.median_low(fetch["bound_s"] for fetch in group) for key, group in ordered},
            "min_ratios": {key: min(fetch["ratio"] for fetch in group) for key, group in ordered},
            "saved_ratios": compute_percentiles(saved_ratios, (50, 100)),
            "copies": {} if name == OTHER_SHARES else summarize_copies(studio, routes, name, outcomes),
        }
    return {"shares": result, "incomplete_count": sum(math.isinf(fetch["ratio"]) for fetch in fetches)}


def format_score(score: Result) -> str:
    """Returns one line, such as `cut: standard[81,33s] 1.04/1.07/1.08 saved 1.0/1.0 (sharer 1.0)`."""
    parts = []
    for name, share in score["shares"].items():
        words = [f"{name}:"]
        for key, ratios in share["ratios"].items():
            label = f"{key}[{share['fetch_counts'][key]},{share['bounds_s'][key]:.0f}s]"
            words.append(f"{label} " + "/".join(f"{ratio:.2f}" for ratio in ratios))
        words.append("saved " + "/".join(f"{ratio:.1f}" for ratio in dict.fromkeys(share["saved_ratios"])))
        copies = [f"{key} " + "-".join(f"{count:.1f}" for count in counts) for key, counts in share["copies"].items()]
        parts.append(" ".join(words) + (f" ({', '.join(copies)})" if copies else ""))
    return " | ".join(parts)


def format_summary(scores: list[Result]) -> str:
    """Returns one line for each class of each share: the mean p50, and the median, mean and worst of the last."""
    ratios = defaultdict(list)
    for score in scores:
        for name, share in score["shares"].items():
            for key, percentiles in share["ratios"].items():
                ratios[name, key].append(percentiles)
    lines = []
    for (name, key), runs in sorted(ratios.items()):
        lasts = [percentiles[-1] for percentiles in runs]
        lines.append(
            f"{name} {key}, {len(runs)} runs: mean p50 {statistics.mean(run[0] for run in runs):.2f}; "
            f"last: median {statistics.median(lasts):.2f}, mean {statistics.mean(lasts):.2f}, worst {max(lasts):.2f}"
        )
    return "\n".join(lines)
