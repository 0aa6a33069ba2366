"""Measures one crowd on separate machines. Run it on every machine; the one with --index 0 prints one JSON line."""

import argparse
import dataclasses
import json
import signal
import socket
import sys
import tempfile
import traceback
from pathlib import Path

from bench.bounds import compute_transfer_s
from bench.calibration import measure_links, raise_links_to_observed
from bench.cluster import Cluster
from bench.machine_scenarios import add_plan_options, read_plan
from bench.machine_trial import CUT_NAME, MachineTrial, ReelswarmTrial, name_shares
from bench.network import Host, Link, Network
from bench.rendezvous import RemoteError, Rendezvous, serve_table
from bench.report import Result, compute_percentiles, format_json, has_failure
from bench.scenarios import CrowdPlan
from bench.testbed import parse_count, parse_system

# What a barrier allows for set-up and verification, in addition to --timeout-s.
SETUP_TIMEOUT_S = 180


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("system", type=parse_system, help="path of the reelswarm binary, or a baseline")
    add_plan_options(parser)
    parser.add_argument("--trial", required=True, help="a name that differs from the previous trial's")
    parser.add_argument("--count", type=parse_count, required=True, help="number of machines")
    parser.add_argument("--coordinator", required=True, help="address of the machine with --index 0")
    parser.add_argument("--index", type=int, required=True, help="of this machine, from 0")
    parser.add_argument("--site-index", type=int, required=True, help="of this machine, from 0")
    parser.add_argument("--address", type=socket.gethostbyname, required=True, help="of this machine")
    parser.add_argument("--work-dir", default="/var/tmp", help="needs 4 times the file size")
    parser.add_argument("--calibration-s", type=float, default=8, help="duration of the TCP measurement")
    parser.add_argument("--timeout-s", type=float, default=240, help="limit on the timed part")
    parser.add_argument("--details", type=Path, metavar="PATH", help="write the plan and each machine's samples")
    return parser.parse_args()


def create_trial(
    arguments: argparse.Namespace, rendezvous: Rendezvous, plan: CrowdPlan, hosts: list[Host], host: Host, path: Path
) -> MachineTrial:
    directories = [path] * len(hosts)
    if arguments.system == "rclone":
        raise SystemExit("the rclone baseline runs only on one machine, in bench.one_to_one")
    if not arguments.system.startswith("libtorrent"):
        cluster = Cluster(hosts, directories, Path(arguments.system))
        return ReelswarmTrial(rendezvous, plan, arguments.size_bytes, cluster, host)
    # Imported here, so that the other systems need only the standard library.
    from bench.libtorrent_swarm import GIGABIT_PROFILES, LibtorrentSwarm
    from bench.libtorrent_trial import LibtorrentTrial

    swarm = LibtorrentSwarm(hosts, directories, GIGABIT_PROFILES[arguments.system])
    return LibtorrentTrial(rendezvous, plan, arguments.size_bytes, swarm, host)


def summarize_trial(plan: CrowdPlan, size_bytes: int, links: dict[int, Link], results: list[Result]) -> Result:
    """`links` holds the measured rates, and `results` is in order of host index."""
    shares, killed = name_shares(plan, size_bytes), dict(plan.kills)
    durations_s = {index: results[index]["completions_s"][CUT_NAME] for index in plan.fetchers if index not in killed}
    hosts, measured = Network(plan.sites).hosts, dataclasses.replace(plan, groups=dict(plan.groups))
    measured.replace_links(links)
    for index in durations_s.keys() - plan.unranked:
        measured.groups.setdefault(f"site{hosts[index].site_index}", []).append(index)
    summary = measured.summarize_durations(durations_s, measured.compute_bounds(size_bytes))
    nominal = plan.summarize_durations(durations_s, plan.compute_bounds(size_bytes))
    summary |= {f"nominal_{name}": value for name, value in nominal.items() if "ratio" in name}

    mismatches = []
    for name, share in shares.items():
        sharer = results[share.sharer]
        bound_s = compute_transfer_s(share.size_bytes, links[share.sharer].up_mbit_s, plan.goodput_ratio)
        saved_ratios = [(sharer["saved_s"][name] - share.start_s) / bound_s] if name in sharer["saved_s"] else []
        summary.setdefault("saved_ratios", []).extend(saved_ratios)
        for index, arrival_s in share.arrivals_s.items():
            if name != CUT_NAME:
                ratio = (results[index]["completions_s"][name] - arrival_s) / bound_s
                summary.setdefault("other_fetch_ratios", []).append(ratio)
            if name in results[index]["digests"]:
                mismatches.append(results[index]["digests"][name] != sharer["digests"][name])
    for name in ("daemon_cpu_s_per_gb", "peak_rss_mb", "host_cpu_utilization", "received_copies"):
        summary[name] = compute_percentiles((results[index][name] for index in durations_s), (50, 100))
    if relays := [result for result in results if result.get("relayed_bytes")]:
        summary["relayed_copies"] = compute_percentiles((r["relayed_bytes"] / size_bytes for r in relays), (50, 100))
        summary["relay_count"] = len(relays)
        for name in ("daemon_cpu_s", "peak_rss_mb"):
            summary[f"relay_{name}"] = compute_percentiles((result[name] for result in relays), (50, 100))
    summary |= {name: sum(result[name] for result in results) for name in ("incomplete_count", "crashed_count")}
    return summary | {"verified_count": mismatches.count(False), "mismatch_count": mismatches.count(True)}


def measure_machines(arguments: argparse.Namespace, rendezvous: Rendezvous) -> Result:
    """Returns the trial's summary on the coordinator, and elsewhere only this machine's error."""
    # Hosts are numbered site by site, and within a site by --index.
    machines = sorted(
        rendezvous.exchange_values("machines", (arguments.site_index, arguments.index, arguments.address))
    )
    site_indices, machine_indices, addresses = zip(*machines, strict=True)
    plan = read_plan(arguments, [site_indices.count(index) for index in range(max(site_indices) + 1)])
    hosts = [
        dataclasses.replace(host, namespace="", address=addresses[host.index]) for host in Network(plan.sites).hosts
    ]
    host = hosts[machine_indices.index(arguments.index)]
    result: Result = {}
    try:
        if arguments.system == "tcp":
            links = measure_links(rendezvous, hosts, host, arguments.calibration_s)
        else:
            with tempfile.TemporaryDirectory(prefix="bench", dir=arguments.work_dir) as directory:
                trial = create_trial(arguments, rendezvous, plan, hosts, host, Path(directory).resolve())
                with trial.cleanup:
                    trial.prepare_trial()
                    links = measure_links(rendezvous, hosts, host, arguments.calibration_s)
                    result = trial.measure_trial(arguments.timeout_s)
    except Exception as error:
        traceback.print_exc()
        result = {"error": f"machine {arguments.index}: {type(error).__name__}: {error}"}
        if not isinstance(error, RemoteError):
            rendezvous.publish_value("error", result["error"])
    rendezvous.publish_value("results", result | {"machine_index": arguments.index, "site_index": host.site_index})
    if arguments.index:
        return {"error": result.get("error")}

    unordered = rendezvous.wait_for_values("results", arguments.count, ignores_errors=True)
    results = [unordered[index] for index in machine_indices]
    if any("error" in result for result in results):
        return {"error": rendezvous.wait_for_values("error", 1, ignores_errors=True)[0]}
    if arguments.system != "tcp":
        links = raise_links_to_observed(hosts, links, [result["samples"] for result in results])
    if arguments.details:
        details = {"plan": plan, "measured_links": list(links.values()), "hosts": results}
        arguments.details.write_text(json.dumps(details, default=dataclasses.asdict))
    rates = [min(link.up_mbit_s, link.down_mbit_s) for link in links.values()]
    summary = {"tcp_mbit_s": compute_percentiles(rates, (0, 50, 100)), "sharer_mbit_s": links[plan.sharer].up_mbit_s}
    return summary | ({} if arguments.system == "tcp" else summarize_trial(plan, arguments.size_bytes, links, results))


def main() -> int:
    arguments = parse_arguments()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))  # Stops the daemon and deletes its files.
    timeout_s = arguments.timeout_s + SETUP_TIMEOUT_S
    rendezvous = Rendezvous(arguments.coordinator, arguments.trial, arguments.index, arguments.count, timeout_s)
    if arguments.index:
        return int(has_failure(measure_machines(arguments, rendezvous)))
    with serve_table(arguments.address):
        result = measure_machines(arguments, rendezvous)
    labels = {name: getattr(arguments, name) for name in ("trial", "scenario", "topology_seed", "seed")}
    print(format_json({"system": Path(arguments.system).name, **labels, **result}))
    return int(has_failure(result))


if __name__ == "__main__":
    sys.exit(main())
