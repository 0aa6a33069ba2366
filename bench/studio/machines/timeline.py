"""Prints where the time went in one trial on separate machines, from the records that `verify` wrote."""

import argparse
import bisect
import gzip
import itertools
import json
import math
import sys
from collections import Counter, defaultdict
from collections.abc import Iterable
from pathlib import Path

from bench.report import Result, compute_percentiles
from bench.studio.description import Studio
from bench.studio.machines.step import TRAFFIC_INTERVAL_S, build_trial_studio, format_file_name
from bench.studio.routes import Routes
from bench.studio.score import ShareOutcome, format_score, list_fetches, score_outcomes

PERCENTS = (50, 90, 99, 100)
PHASES = ("started", "first piece", "99%", "last piece")
LAST_MACHINE_COUNT = 15


def format_row(title: str, values: Iterable[float], digit_count: int = 1) -> str:
    cells = compute_percentiles(ordered, PERCENTS) if (ordered := sorted(values)) else [math.nan] * len(PERCENTS)
    return f"| {title} | " + " | ".join(f"{cell:.{digit_count}f}" for cell in cells) + " |"


def compute_increase(record: Result, column: str, start_s: float, end_s: float) -> float:
    """Ignores decreases, which the end of a process causes."""
    times_s, values = record["samples"]["time_s"], record["samples"][column]
    start, end = (bisect.bisect_left(times_s, time_s) for time_s in (start_s, end_s))
    return float(sum(max(0, later - earlier) for earlier, later in itertools.pairwise(values[start : end + 1])))


def count_bottlenecks(records: Iterable[Result]) -> dict[str, int]:
    counts = Counter(name for record in records for name in record["samples"]["bottleneck"] if name)
    return {name: round(100 * count / counts.total()) for name, count in counts.most_common()}


class Trial:
    def __init__(self, name: str, studio: Studio, records: dict[int, Result]) -> None:
        """A machine without a record counts as incomplete."""
        self.studio, self.records, self.cut = studio, records, studio.shares[0]
        self.file_names = [format_file_name(name, index) for index in range(len(studio.shares))]
        self.links = [link for site in studio.sites for link in site.node_links]
        self.outcomes = [
            ShareOutcome(
                {node: self.get_time_s(node, f"output {file_name}") for node in share.arrivals_s},
                self.get_time_s(share.sharer, f"saved {file_name}"),
            )
            for share, file_name in zip(studio.shares, self.file_names, strict=True)
        ]
        self.completions_s = self.outcomes[0].completions_s
        if self.cut.sharer in records:
            sent_mb = compute_increase(
                records[self.cut.sharer], "sent_mb", self.cut.start_s, max(self.completions_s.values())
            )
            self.outcomes[0].copies[Routes(studio).list_up_hops(self.cut.sharer)[0]] = (
                sent_mb * 1e6 / self.cut.size_bytes
            )
        fetches = list_fetches(studio, self.outcomes)
        self.fetches = [fetch for fetch in fetches if fetch["share"] == self.cut.name and fetch["node"] in records]

    def get_time_s(self, node: int, event: str) -> float:
        return float(self.records[node]["events"].get(event, math.inf)) if node in self.records else math.inf

    def count_failures(self) -> Result:
        matches = [
            digest == self.records[share.sharer]["digests"].get(file_name)
            for share, file_name in zip(self.studio.shares, self.file_names, strict=True)
            for node in share.arrivals_s.keys() & self.records.keys()
            if (digest := self.records[node]["digests"].get(file_name)) and share.sharer in self.records
        ]
        ended_nodes = {node for node, record in self.records.items() if not record["is_running"]}
        return {
            "missing_record_count": self.studio.node_count - len(self.records),
            "incomplete_count": score_outcomes(self.studio, self.outcomes)["incomplete_count"],
            "mismatch_count": matches.count(False),
            "crashed_count": len(ended_nodes - dict(self.studio.kills).keys()),
            "verified_count": matches.count(True),
        }

    def compute_usage(self, node: int, end_s: float) -> dict[str, float]:
        """Returns percentages of the time from the start of the cut until `end_s`."""

        def compute_total(column: str) -> float:
            return compute_increase(self.records[node], column, self.cut.start_s, end_s)

        cpu_s, duration_s, link = compute_total("cpu_total_s") or 1, compute_total("time_s") or 1, self.links[node]
        return {
            "Downlink busy": 800 * compute_total("received_mb") / duration_s / link.down_mbit_s,
            "Uplink busy": 800 * compute_total("sent_mb") / duration_s / link.up_mbit_s,
            "Processor busy": 100 * (1 - compute_total("cpu_idle_s") / cpu_s),
            "Of that the daemon": 100 * compute_total("daemon_cpu_s") / cpu_s,
            "Of that stolen": 100 * compute_total("cpu_stolen_s") / cpu_s,
            "Disk busy": 100 * compute_total("disk_busy_s") / duration_s,
        }

    def describe_role(self, node: int) -> str:
        others = self.studio.shares[1:]
        if any(node == share.sharer or node in share.arrivals_s for share in others):
            return "shares or fetches another file"
        return "replica or server" if any(self.records[node]["samples"]["other_transfer_count"]) else "only the cut"

    def format_table(self) -> list[str]:
        nodes, start_s, size_mb = [fetch["node"] for fetch in self.fetches], self.cut.start_s, self.cut.size_bytes / 1e6
        rows = ["| | 50% | 90% | 99% | Last |", "|---|---|---|---|---|"]
        classes, groups = defaultdict(list), defaultdict(list)
        for fetch in self.fetches:
            classes[fetch["class"]].append(fetch)
            for group in (f"segment {fetch['site']}", self.describe_role(fetch["node"])):
                groups[group].append(fetch["ratio"])
        for name, fetches in sorted(classes.items(), key=lambda item: -len(item[1])):
            members = [fetch["node"] for fetch in fetches]
            rows.append(format_row(f"**{name}** ({len(members)}): bound, s", (fetch["bound_s"] for fetch in fetches)))
            for phase in (*PHASES, "verified output"):
                times_s = (min(self.get_time_s(node, phase), self.completions_s[node]) - start_s for node in members)
                rows.append(format_row(f"{phase.capitalize()}, s", times_s))
            rows.append(format_row("Over the bound", (fetch["ratio"] for fetch in fetches), 3))
            [end_s] = compute_percentiles((self.completions_s[node] for node in members), [90])
            usages = [self.compute_usage(node, min(end_s, self.completions_s[node])) for node in members]
            rows += [format_row(f"{title} up to the 90%, %", (usage[title] for usage in usages)) for title in usages[0]]
        rows += [
            format_row(f"Over the bound: {name} ({len(ratios)})", ratios, 3) for name, ratios in sorted(groups.items())
        ]
        columns = {
            "CPU s/GB": ("daemon_cpu_s", 1e3),
            "Copies received": ("received_mb", 1),
            "Copies read": ("read_mb", 1),
            "Copies written": ("written_mb", 1),
        }
        for title, (column, unit) in columns.items():
            totals = (compute_increase(self.records[node], column, start_s, self.completions_s[node]) for node in nodes)
            rows.append(format_row(title, (unit * total / size_mb for total in totals), 2))
        rows.append(
            format_row("Peak RSS, MB", (max(self.records[node]["samples"]["peak_rss_mb"]) for node in nodes), 0)
        )
        relayed = [
            total / size_mb
            for record in self.records.values()
            if (total := compute_increase(record, "relayed_mb", 0, math.inf))
        ]
        return [*rows, format_row(f"Copies sent by each of {len(relayed)} relays", relayed, 2)]

    def sum_by_origin_mb(self, node: int, end_s: float) -> Counter[str]:
        """Returns what `node` received from its own segment, from the rest of its site and from other sites."""
        segments, labels = self.studio.list_node_sites(), self.studio.site_labels
        totals: Counter[str] = Counter()
        for interval in self.records[node]["traffic"]:
            if interval["time_s"] <= end_s + TRAFFIC_INTERVAL_S:
                for sender, size_mb in interval["senders_mb"].items():
                    is_near, is_in_site = segments[int(sender)] == segments[node], labels[int(sender)] == labels[node]
                    totals["segment" if is_near else "site" if is_in_site else "WAN"] += round(size_mb)
        return totals

    def format_segments(self) -> list[str]:
        """The figures include the other files."""
        rows = ["| Segment | Copies from its site | From other sites | Retransmitted, % |", "|---|---|---|---|"]
        end_s, size_mb = max(self.completions_s.values()), self.cut.size_bytes / 1e6
        for segment in range(len(self.studio.sites)):
            nodes = [node for node in self.studio.list_site_nodes(segment) if node in self.records]
            totals = sum((self.sum_by_origin_mb(node, end_s) for node in nodes), Counter[str]())
            records = [self.records[node] for node in nodes]
            retransmitted_mb = sum(interval["retransmitted_mb"] for record in records for interval in record["traffic"])
            sent_mb = sum(compute_increase(record, "sent_mb", 0, math.inf) for record in records) or 1
            cells = totals["site"] / size_mb, totals["WAN"] / size_mb, 100 * retransmitted_mb / sent_mb
            rows.append(f"| {segment} | " + " | ".join(f"{cell:.1f}" for cell in cells) + " |")
        return rows

    def format_last_machines(self) -> list[str]:
        lines = []
        for fetch in sorted(self.fetches, key=lambda fetch: -fetch["ratio"])[:LAST_MACHINE_COUNT]:
            node = fetch["node"]
            usage = ", ".join(
                f"{title.lower()} {value:.0f}%"
                for title, value in self.compute_usage(node, self.completions_s[node]).items()
            )
            labels = f"{node} (segment {fetch['site']}, {fetch['class']}, {self.describe_role(node)})"
            origins = f"MB from {dict(self.sum_by_origin_mb(node, self.completions_s[node]))}"
            bottlenecks = count_bottlenecks([self.records[node]])
            lines.append(f"- {labels}: {fetch['ratio']:.2f}; {usage}; {origins}; {bottlenecks}")
        return lines


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("trial")
    parser.add_argument("directories", type=Path, nargs="+", help="searched recursively")
    arguments = parser.parse_args()
    paths = [path for directory in arguments.directories for path in directory.rglob(f"{arguments.trial}-*.json.gz")]
    records = [json.loads(gzip.decompress(path.read_bytes())) for path in paths]
    if not (records := [record for record in records if record["arguments"]["trial"] == arguments.trial]):
        parser.error(f"no record of trial {arguments.trial!r} was found")
    studio = build_trial_studio(argparse.Namespace(**records[0]["arguments"]))
    trial = Trial(arguments.trial, studio, {record["index"]: record for record in records})
    counts = trial.count_failures()
    print(format_score(score_outcomes(studio, trial.outcomes)), counts, "", *trial.format_table(), sep="\n")
    print("", *trial.format_segments(), sep="\n")
    bottlenecks = count_bottlenecks(trial.records[fetch["node"]] for fetch in trial.fetches)
    print(f"\nReported bottlenecks, %: {bottlenecks}\n\nThe last machines:", *trial.format_last_machines(), sep="\n")
    return int(any(count for name, count in counts.items() if name != "verified_count"))


if __name__ == "__main__":
    sys.exit(main())
