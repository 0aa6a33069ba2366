"""Starts many machines at once, each with a deployed `config.toml` and its member's token, and times their enrolment.

All daemons run on the loopback interface of this host. Each member approves once, when all its further machines wait.
"""

import argparse
import json
import statistics
import subprocess
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path
from typing import Any

from bench.concurrency import map_concurrently, wait_until

PORT = 7420
STORAGE_DEVICE_COUNT = 4
POLL_INTERVAL_S = 1


class Machine:
    def __init__(self, binary: Path, root: Path, index: int) -> None:
        self.directory = root / str(index)
        self.address = f"127.77.{index // 250}.{index % 250 + 1}:{PORT}"
        self.command = [str(binary), "--json", "--data-dir", str(self.directory)]

    def run_json(self, *arguments: object) -> Any:
        command = [*self.command, *map(str, arguments)]
        return json.loads(subprocess.run(command, stdin=subprocess.DEVNULL, capture_output=True).stdout)

    def deploy_token(self, token: str, config: str = "") -> None:
        """Only `listen` differs between the machines, because they share one host."""
        self.directory.mkdir()
        (self.directory / "config.toml").write_text(f'site = "london"\nlisten = "{self.address}"\n{config}')
        (self.directory / "enrollment-token").write_text(token)

    def start_daemon(self, cleanup: ExitStack) -> None:
        command = [*self.command, "daemon", "--enrollment-file", "--key-storage", "file"]
        process = cleanup.enter_context(subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
        cleanup.callback(process.kill)

    def find_join_time(self) -> float | None:
        """Returns the Unix time at which the machine stored its identity."""
        path = self.directory / "identity"
        return path.stat().st_mtime if path.exists() else None

    def wait_for_devices(self, count: int, timeout_s: float) -> None:
        wait_until(lambda: self.run_json("status").get("device_count") == count, timeout_s, f"{count} devices")


def approve_machines(machines: list[Machine]) -> bool:
    """Returns whether the member has nothing left to approve."""
    joined = [machine for machine in machines if machine.find_join_time()]
    if not joined or len(joined[0].run_json("enrollment").get("machines", [])) < len(machines) - 1:
        return False
    return len(joined[0].run_json("enrollment", "approve").get("machines", [])) == len(machines) - 1


def summarize_times(times_s: list[float]) -> dict[str, float]:
    deciles = statistics.quantiles(times_s, n=10, method="inclusive")
    return {"median": round(deciles[4], 1), "p90": round(deciles[8], 1), "last": round(max(times_s), 1)}


def measure_enrollment(arguments: argparse.Namespace, root: Path, cleanup: ExitStack) -> dict[str, Any]:
    member_count, device_count, timeout_s = arguments.member_count, arguments.device_count, arguments.timeout_s
    total_count = 1 + STORAGE_DEVICE_COUNT + member_count * device_count
    admin, *machines = (Machine(arguments.binary.resolve(), root, index) for index in range(total_count))
    options = ["--site", "london", "--listen", admin.address, "--key-storage", "file"]
    admin.run_json("init", "--group", "test", "--name", "admin", *options)
    admin.start_daemon(cleanup)
    admin.wait_for_devices(1, timeout_s)
    for index in range(STORAGE_DEVICE_COUNT):
        storage = machines.pop()
        storage.deploy_token(admin.run_json("invite", f"storage{index}")["token"], 'storage_role = "storage"')
        storage.start_daemon(cleanup)

    def count_storage_devices() -> int:
        return sum(device["is_storage"] for item in admin.run_json("members")["members"] for device in item["devices"])

    wait_until(lambda: count_storage_devices() == STORAGE_DEVICE_COUNT, timeout_s, "all storage devices")

    (root / "roster").write_text("\n".join(f"editor {index}" for index in range(member_count)))
    invitations = admin.run_json("invite", "--from-file", root / "roster", "--device-count", device_count)
    members = [machines[index::member_count] for index in range(member_count)]
    for member, invitation in zip(members, invitations["invitations"], strict=True):
        for machine in member:
            machine.deploy_token(invitation["token"])
    start_time = time.time()
    for machine in machines:
        machine.start_daemon(cleanup)
    launch_s, pending = time.time() - start_time, members
    while pending and time.time() < start_time + timeout_s:
        time.sleep(POLL_INTERVAL_S)
        results = map_concurrently(approve_machines, pending, 16)
        pending = [member for member, is_approved in zip(pending, results, strict=True) if not is_approved]
    wait_until(lambda: all(machine.find_join_time() for machine in machines), timeout_s, "all joins")
    admin.wait_for_devices(total_count, timeout_s)
    times_s = [[(machine.find_join_time() or 0) - start_time for machine in member] for member in members]
    return {
        "machine_count": len(machines),
        "launch_s": round(launch_s, 1),
        "first_machines_s": summarize_times([min(times) for times in times_s]),
        "all_machines_s": summarize_times([time_s for times in times_s for time_s in times]),
        "listed_by_admin_s": round(time.time() - start_time, 1),
    }


def main() -> None:
    parser = argparse.ArgumentParser("python3 -m bench.enrollment", description=__doc__)
    parser.add_argument("binary", type=Path)
    parser.add_argument("--member-count", type=int, default=150)
    parser.add_argument("--device-count", type=int, default=3)
    parser.add_argument("--timeout-s", type=float, default=600)
    parser.add_argument("--work-dir", type=Path, default=Path("/var/tmp"))
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=arguments.work_dir) as root, ExitStack() as cleanup:
        print(json.dumps(measure_enrollment(arguments, Path(root), cleanup)))


if __name__ == "__main__":
    main()
