"""Fetches that run without a client: subscriptions and queued jobs. Each round has its own rules and directories."""

import random
import time
from pathlib import Path
from typing import Any

from bench.concurrency import map_concurrently
from faulttest.catalog import SharedFile
from faulttest.content import delete_path
from faulttest.group import Group
from faulttest.history import OUTPUT_MARKER_PREFIX, TREE_NAME, Call, Phase, derive_output_path, is_subscribed
from faulttest.node import Node
from faulttest.outputs import describe_content
from faulttest.recovery import REPAIR_TIMEOUT_S, poll_until
from faulttest.schedule import Round
from faulttest.volume import sync_path, write_durably

CROWD_TAG = "crowd"
TAGS = ["dailies", "cuts", "proxies", "sound"]

Job = dict[str, Any]


def get_inbox_tag(round_index: int, member: str) -> str:
    """Keeps the sends of earlier rounds out of a new inbox."""
    return f"sent-{round_index}-{member}"


class JobObserver:
    """The rules and jobs of one machine in one round."""

    def __init__(self, group: Group, node: Node, plan: Round) -> None:
        self._group, self._history, self._node, self._plan = group, group.history, node, plan
        self._root = node.volume.path / f"round-{plan.index}"
        self._first_file_index = len(group.catalog.list_files())
        # A device with an old or empty disk may not know every member, and so may omit a subscriber's key.
        self._damaged_device = group.machines[plan.destructive_fault.nodes[0]].device
        self._subscriptions: list[Call] = []
        self._existing_contents: dict[str, str] = {}
        self._deleted_paths: set[str] = set()
        self._create_directory(self._root)
        self._create_directory(self._root / "queued")

    def add_subscriptions(self, rng: random.Random) -> None:
        """No fault may be active."""
        sharer = rng.choice(self._group.list_current_nodes()).member
        filters = [("--tag", rng.choice(TAGS)), ("--pattern", f"*{rng.randrange(10)}.mov"), ("--sharer", sharer)]
        self._add_subscription("incoming", *rng.choice(filters))
        self._add_subscription("inbox", "--tag", get_inbox_tag(self._plan.index, self._node.member), "--addressed")
        self._add_subscription("show", "--pattern", f"{TREE_NAME}/*", "--preserve-paths")
        if self._node.index in self._plan.crowd.subscribers:
            directory = self._add_subscription("crowd", "--tag", CROWD_TAG)
            if rng.random() < 0.25:
                path = directory / self._plan.crowd.file_name
                write_durably(path, f"user data at {path}".encode())
                self._existing_contents[str(path)] = self._describe_output(path)

    def queue_fetch(self, file: SharedFile, rng: random.Random) -> None:
        path = self._root / "queued" / f"output-{self._group.allocate_number()}"
        call = self._node.run_command(
            "fetch", file.file_id, "--output", path, "--no-wait", "--priority", rng.choice([0, 0, 1])
        )
        if call.is_success and (action := rng.choice([None, "pause", "cancel"])):
            self._node.run_command("jobs", action, call.reply["job_id"], path=str(path))

    def delete_completed_output(self, rng: random.Random) -> None:
        """Records and deletes the output of a job that is reported as completed."""
        paths = {job["path"] for job in self._list_jobs(Phase.LOAD) if job["state"] == "completed"}
        if candidates := sorted(paths - self._deleted_paths):
            path = Path(rng.choice(candidates))
            with self._node.volume.lock:
                content, mtimes = self._describe_output(path), _read_mtimes([path])
                delete_path(path)
                sync_path(path.parent)
            self._deleted_paths.add(str(path))
            self._history.record_event("job_output", self._node.index, path=str(path), content=content, mtimes=mtimes)

    def finish_jobs(self) -> None:
        """After the faults: resumes each paused or failed job once, waits for the saved files, and cancels the rest."""
        saved_ids = {file.file_id for file in self._group.catalog.list_live_files("saved")}
        resumed_ids: set[int] = set()

        def is_finished() -> bool:
            jobs = [job for job in self._list_jobs(Phase.RESOLVE) if job["file_id"] in saved_ids]
            stopped_ids = {job["job_id"] for job in jobs if job["state"] == "paused" or job["reason"]} - resumed_ids
            for job_id in sorted(stopped_ids):
                self._node.run_command("jobs", "resume", job_id)
            resumed_ids.update(stopped_ids)
            is_busy = stopped_ids or any(map(_is_active, jobs))
            return not is_busy and self._has_all_subscribed_files(jobs)

        poll_until(is_finished, time.monotonic() + REPAIR_TIMEOUT_S, 0.5)
        for rule in self._node.run_command("subscriptions", phase=Phase.VERIFY).reply.get("rules", []):
            self._node.run_command("unsubscribe", rule["rule_id"], phase=Phase.VERIFY)
        for job in self._list_jobs(Phase.VERIFY):
            if job["state"] not in ("completed", "cancelled"):
                self._node.run_command("jobs", "cancel", job["job_id"], path=job["path"])

    def inspect_directories(self) -> None:
        """Records and deletes every output. No job may be running."""
        paths = self._list_outputs()
        contents = {str(path): self._describe_output(path) for path in paths}
        markers = filter(_is_marker, self._list_entries())
        details = {
            "root": str(self._root),
            "contents": contents,
            "existing": self._existing_contents,
            "directories": [str(path) for path in paths if path.is_dir()],
            "marked": [str(path.with_name(path.name.removeprefix(OUTPUT_MARKER_PREFIX))) for path in markers],
        }
        self._history.record_event("job_directory", self._node.index, None, mtimes=_read_mtimes(paths), **details)
        delete_path(self._root)
        sync_path(self._root.parent)

    def _list_outputs(self) -> list[Path]:
        return [path for path in self._list_entries() if not _is_marker(path)]

    def _list_entries(self) -> list[Path]:
        flat_paths = [path for path in self._root.glob("*/*") if path != self._root / "show" / TREE_NAME]
        return [*flat_paths, *self._root.glob(f"show/{TREE_NAME}/*/*")]

    def _describe_output(self, path: Path) -> str:
        return describe_content(self._node, path, has_root_mtime=path.parent.name == "queued")

    def _create_directory(self, path: Path) -> None:
        path.mkdir()
        sync_path(path.parent)

    def _add_subscription(self, directory_name: str, *options: str) -> Path:
        self._create_directory(directory := self._root / directory_name)
        self._subscriptions.append(self._node.run_command("subscribe", directory, *options, phase=Phase.VERIFY))
        return directory

    def _list_jobs(self, phase: Phase) -> list[Job]:
        jobs = self._node.run_command("jobs", phase=phase).reply.get("jobs", [])
        return [job for job in jobs if Path(job["path"]).is_relative_to(self._root)]

    def _has_all_subscribed_files(self, jobs: list[Job]) -> bool:
        """A file counts once it has a job or an output, since the queue forgets the oldest completed jobs."""
        queued = {(job.get("root_directory", str(Path(job["path"]).parent)), job["file_id"]) for job in jobs}
        paths = {str(path) for path in self._list_outputs()} | self._deleted_paths
        files = self._group.catalog.list_files()[self._first_file_index :]
        if any(file.project for file in files):
            listed_files = self._node.run_command("list", phase=Phase.RESOLVE).reply.get("files", [])
            readable_ids = {file["file_id"] for file in listed_files if "private_name" in file}
            files = [file for file in files if not file.project or file.file_id in readable_ids]
        return all(
            (rule.operand, file.file_id) in queued or derive_output_path(rule, file.name) in paths
            for file in files
            if file.is_live and file.state == "saved" and file.sharer != self._damaged_device
            for rule in self._subscriptions
            if rule.device != self._damaged_device and is_subscribed(rule, file.name, file.tag, file.sharer)
        )


def _is_marker(path: Path) -> bool:
    return path.name.startswith(OUTPUT_MARKER_PREFIX) and path.is_file() and path.stat().st_size == 0


def _read_mtimes(paths: list[Path]) -> dict[str, float]:
    return {str(path): path.stat().st_mtime for path in paths if path.exists()}


def _is_active(job: Job) -> bool:
    """A queued job with a reason has failed, and waits for its next attempt."""
    return bool(job["state"] == "running" or (job["state"] == "queued" and not job["reason"]))


def create_job_observers(group: Group, plan: Round, seed: int) -> dict[Node, JobObserver]:
    observers = {node: JobObserver(group, node, plan) for node in group.machines[:-1]}
    map_concurrently(
        lambda node: observers[node].add_subscriptions(random.Random(f"{seed}/{plan.index}/rules/{node.index}")),
        group.list_current_nodes(),
    )
    return observers
