"""Runs every check and summarizes a history."""

import json
import math
import statistics
import sys
from collections import Counter, defaultdict
from pathlib import Path
from typing import Any

from faulttest.checker import (
    access,
    deliveries,
    durability,
    fetches,
    freshness,
    jobs,
    leavers,
    lists,
    mounts,
    plaintext,
    processes,
    projects,
    removals,
    seals,
    sites,
    storage,
    unconfirmed,
    versions,
)
from faulttest.checker.model import Model, Violation
from faulttest.history import ABSENT, HISTORY_FILE_NAME, read_history

MAX_PRINTED_VIOLATIONS_PER_CHECK = 3
MAX_SAVED_VIOLATIONS_PER_CHECK = 200

CHECKS = [
    lists.check_convergence,
    lists.check_index_digests,
    lists.check_listed_files,
    lists.check_stale_lists,
    lists.check_retractions,
    freshness.check_stale_answers,
    freshness.check_unreconciled_answers,
    access.check_foreign_retractions,
    access.check_seeders,
    access.check_tokens,
    access.check_enrollments,
    access.check_late_joiners,
    access.check_removed_members,
    access.check_refusals,
    projects.check_project_keys,
    projects.check_project_names,
    projects.check_project_sharers,
    projects.check_project_coverage,
    leavers.check_adoptions,
    leavers.check_discards,
    leavers.check_wraps,
    leavers.check_leaver_coverage,
    removals.check_removals,
    removals.check_unforced_removals,
    removals.check_decisions,
    removals.check_decision_results,
    removals.check_rejections,
    unconfirmed.check_unconfirmed_deliveries,
    unconfirmed.check_unconfirmed_names,
    unconfirmed.check_unconfirmed_deletions,
    unconfirmed.check_unconfirmed_marks,
    durability.check_saved_files_listed,
    durability.check_copy_counts,
    durability.check_entry_counts,
    durability.check_repairs,
    durability.check_retirements,
    durability.check_pending_shares,
    fetches.check_fetched_bytes,
    fetches.check_overwrites,
    fetches.check_partial_outputs,
    fetches.check_output_directories,
    fetches.check_crowds,
    plaintext.check_output_seeders,
    plaintext.check_unmounts,
    plaintext.check_kept_outputs,
    plaintext.check_last_pins,
    plaintext.check_stagings,
    plaintext.check_resumptions,
    versions.check_version_lists,
    versions.check_latest_versions,
    versions.check_deltas,
    versions.check_played_bytes,
    versions.check_playback_addresses,
    versions.check_stored_plaintext,
    versions.check_version_coverage,
    mounts.check_mounted_bytes,
    mounts.check_mounted_paths,
    mounts.check_mount_coverage,
    seals.check_resumed_shares,
    seals.check_seal_coverage,
    jobs.check_job_outputs,
    jobs.check_output_times,
    jobs.check_subscriptions,
    jobs.check_queued_jobs,
    jobs.check_watches,
    deliveries.check_verified_deliveries,
    deliveries.check_missed_deliveries,
    deliveries.check_watched_deliveries,
    sites.check_sites,
    storage.check_quotas,
    storage.check_free_space,
    storage.check_evictions,
    storage.check_drains,
    storage.check_balance,
    storage.check_recoveries,
    storage.check_expiry,
    processes.check_availability,
    processes.check_crashes,
    processes.check_reply_formats,
    processes.check_run_validity,
]


def find_violations(model: Model) -> dict[str, list[Violation]]:
    """Returns the violations of each failed check, by its name without the `check_` prefix."""
    return {check.__name__.removeprefix("check_"): found for check in CHECKS if (found := list(check(model)))}


def report_history(output_directory: Path) -> int:
    """Writes violations.txt and summary.json, prints the summary last, and returns the exit code."""
    model = Model(*read_history(output_directory / HISTORY_FILE_NAME))
    violations = find_violations(model)
    with open(output_directory / "violations.txt", "w") as file:
        for name, found in violations.items():
            lines = [
                f"{name}: {record.start:.2f} to {record.end:.2f} s, node {record.node}: {' '.join(message.split())}\n"
                for record, message in found[:MAX_SAVED_VIOLATIONS_PER_CHECK]
            ]
            file.writelines(lines)
            sys.stderr.writelines(lines[:MAX_PRINTED_VIOLATIONS_PER_CHECK])
    counts = {name: len(found) for name, found in violations.items()}
    summary = json.dumps(summarize_run(model) | {"violations": counts, "passed": not counts}, separators=(",", ":"))
    (output_directory / "summary.json").write_text(summary + "\n")
    print(summary)
    return 1 if violations else 0


def summarize_run(model: Model) -> dict[str, Any]:
    faults, settings = model.events["fault"], model.events["start"][0].details
    heals = [convergence for convergence in model.convergences if convergence.event.details["trigger"] == "heal"]
    return {
        "scenario": settings["scenario"],
        "seed": settings["seed"],
        "node_count": settings["node_count"],
        "duration_s": round(max((call.end for call in model.all_calls), default=0)),
        "load_duration_s": round(sum(load.end - load.start for load in model.events["load"])),
        "fault_count": len(faults),
        "faults": Counter(sorted(fault.details["name"] for fault in faults)),
        "reverted_control_file_count": sum(event.details["is_reverted"] for event in model.events["control_file"]),
        "call_count": len(model.all_calls),
        "exit_codes": {
            command: Counter(sorted(str(call.exit_code) for call in model.calls[command]))
            for command in (
                "share",
                "fetch",
                "fetch_latest",
                "fetch_items",
                "play",
                "queue",
                "recover",
                "drain",
                "join",
                "remove",
                "confirm",
                "reject",
                "restore",
                "site",
            )
        },
        "saved_share_count": sum(share.saved_time < math.inf for share in model.shares.values()),
        "fetched_bytes": sum(call.reply["size_bytes"] for call in model.calls["fetch"] if call.is_success),
        "existing_output_count": sum(output.details["existing"] != ABSENT for output in model.events["output"]),
        "fetched_directory_count": sum(
            call.is_success and model.shares[call.operand].is_directory for call in model.decryptions
        ),
        "job_output_counts": Counter(fetch.request.command for fetch in model.background_fetches if fetch.output_paths),
        "sent_output_count": sum(
            "--addressed" in it.request.arguments for it in model.background_fetches if it.output_paths
        ),
        "delivery_states": Counter(
            row["state"] for call in model.calls["delivery"] for row in call.reply.get("devices", [])
        ),
        "export_count": len(model.events["export"]),
        "quota_audit_count": len(model.events["quota_audit"]),
        "lost_staging_count": len(model.events["lost_staging"]),
        "crowd_count": len(model.events["crowd"]),
        "interrupted_crowd_fetcher_count": sum(map(fetches.count_interrupted_fetchers, model.events["crowd"])),
        "removals": removals.count_removal_events(model),
        "projects": projects.count_project_events(model),
        "leavers": leavers.count_leaver_events(model),
        "thefts": unconfirmed.count_theft_events(model),
        "outputs": plaintext.count_output_events(model),
        "versions": versions.count_version_events(model),
        "mounts": mounts.count_mount_events(model),
        "interrupted_seals": seals.count_outcomes(model),
        "relayed_crowds": _summarize_relayed_crowds(model),
        "absences": freshness.count_absence_events(model),
        "small_volumes": storage.count_space_events(model),
        "partition_s": _summarize_durations(
            [fault.end - fault.start for fault in faults if "blocked" in fault.details]
        ),
        "convergence_s": _summarize_durations([heal.compute_duration_s() for heal in heals]),
        "repair_s": _summarize_durations([repair.end - repair.start for repair in model.events["repair"]]),
    }


def _summarize_relayed_crowds(model: Model) -> dict[str, Any]:
    crowds = [event.details for event in model.events["relayed_crowd"]]
    times_by_fraction = defaultdict(list)
    for crowd in crowds:
        times_by_fraction[crowd["failing_fraction"]].append(crowd["duration_s"] * 100e6 / crowd["size_bytes"])
    return {
        "relay_count": sum(len(crowd["relays"]) for crowd in crowds),
        "failed_relay_count": sum(len(crowd["failed_relays"]) for crowd in crowds),
        "seconds_per_100_mb_by_failing_fraction": {
            fraction: _summarize_durations(times) for fraction, times in times_by_fraction.items()
        },
    }


def _summarize_durations(durations_s: list[float]) -> dict[str, float | None]:
    """An infinite duration, which JSON cannot represent, becomes null."""
    if not durations_s:
        return {"count": 0}
    values = {"count": len(durations_s), "p50": statistics.median(durations_s), "max": max(durations_s)}
    return {name: round(value, 2) if value < math.inf else None for name, value in values.items()}
