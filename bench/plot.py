"""Plots the completion times of flash crowds beside their bandwidth bound."""

import argparse
import json
import math
from pathlib import Path

from matplotlib.figure import Figure

from bench.report import Result


def read_results(paths: list[Path]) -> list[Result]:
    lines = [line for path in paths for line in path.read_text().splitlines()]
    return [json.loads(line) for line in lines if line.startswith("{") and '"quantiles_s"' in line]


def draw_completions(results: list[Result], title: str) -> Figure:
    """Draws one cumulative distribution per run. The runs of one system share a colour."""
    figure = Figure(figsize=(8, 4.5), layout="constrained")
    axes = figure.subplots()
    colors: dict[str, str] = {}
    for result in results:
        system, quantiles_s = result["system"], result["quantiles_s"]
        label = None if system in colors else system
        color = colors.setdefault(system, f"C{len(colors)}")
        percents = [100 * index / (len(quantiles_s) - 1) for index in range(len(quantiles_s))]
        axes.plot([math.nan if value is None else value for value in quantiles_s], percents, color=color, label=label)
    for bound_s in sorted({result["bound_s"] for result in results if "bound_s" in result}):
        axes.axvline(bound_s, color="black", linestyle="--", linewidth=1, label=f"bandwidth bound, {bound_s:.1f} s")
    axes.set(title=title, xlabel="Seconds until the file is complete", ylabel="Fetchers complete (%)")
    axes.set(xlim=(0, None), ylim=(0, 101))
    axes.grid(alpha=0.3)
    figure.legend(loc="outside lower center", ncols=4, frameon=False)
    return figure


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("results", type=Path, nargs="+", help="files that contain JSON lines of bench.flash_crowd")
    parser.add_argument("--output", type=Path, required=True, help="an .svg or .png file")
    parser.add_argument("--title", default="Flash crowd")
    arguments = parser.parse_args()
    if not (results := read_results(arguments.results)):
        parser.error("no input line has the field quantiles_s")
    draw_completions(results, arguments.title).savefig(arguments.output, dpi=150)


if __name__ == "__main__":
    main()
