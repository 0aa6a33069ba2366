"""Turns some fetchers of a simulated studio's cut into viewers, and summarizes their playback. Performs no I/O."""

import argparse
import math
from random import Random

from bench.bounds import compute_transfer_s
from bench.report import Result, compute_percentiles
from bench.studio.description import DEFAULT_CLASS, Studio

# Players buffer at least as much.
STALL_THRESHOLD_S = 0.5
# Of the viewer's link.
PLAYBACK_RATE_FACTOR = 0.5


def add_viewer_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--viewers", type=float, default=0, help="the fraction of the cut's fetchers that play it")
    parser.add_argument("--viewer-start", type=float, default=0, help="they start within this many bounds of the share")
    parser.add_argument("--viewer-seek", type=float, default=0, help="they start within this fraction of the file")


def select_viewers(studio: Studio, arguments: argparse.Namespace, rng: Random) -> dict[int, Result]:
    """Removes the viewers from the cut's fetchers, and returns their part of the plan."""
    cut, links = studio.shares[0], [link for site in studio.sites for link in site.node_links]
    nodes = [node for node in cut.arrivals_s if studio.get_class(node) == DEFAULT_CLASS and studio.is_awaited(node)]
    viewings = {}
    for node in rng.sample(nodes, min(len(nodes), math.ceil(arguments.viewers * len(cut.arrivals_s)))):
        delay_s = rng.uniform(0, arguments.viewer_start) * compute_transfer_s(cut.size_bytes, links[node].down_mbit_s)
        viewings[node] = {
            "start_s": cut.arrivals_s.pop(node) + delay_s,
            "mbit_s": PLAYBACK_RATE_FACTOR * links[node].down_mbit_s,
            "fractions": [rng.uniform(0, arguments.viewer_seek), 1],
        }
    return viewings


def score_viewings(reports: list[Result]) -> Result:
    """Has the median and the maximum of each time."""
    stalls_s = [report["stall_s"] if report["is_finished"] else math.inf for report in reports]
    return {
        "first_picture_s": compute_percentiles(
            [report["first_picture_s"] or math.inf for report in reports], (50, 100)
        ),
        "stall_s": compute_percentiles(stalls_s, (50, 100)),
        "stalled_count": sum(stall_s > STALL_THRESHOLD_S for stall_s in stalls_s),
        "count": len(reports),
    }


def format_viewings(score: Result) -> str:
    first_picture, stall = ("/".join(f"{value:.1f}" for value in score[key]) for key in ("first_picture_s", "stall_s"))
    return (
        f"viewers: first picture {first_picture} s, stall {stall} s, stalled {score['stalled_count']}/{score['count']}"
    )
