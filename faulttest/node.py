"""One machine under test: its daemon, its volume and its recorded command line."""

import json
import os
import re
import shutil
import signal
import subprocess
import threading
from collections.abc import Mapping
from contextlib import suppress
from pathlib import Path
from typing import Any

from bench.cluster import PORT, Cluster
from bench.concurrency import wait_until
from bench.network import Host
from faulttest.history import Call, HistoryWriter, Phase, get_member_name, hash_bytes
from faulttest.settings import MachineProfile
from faulttest.volume import Volume, sync_path, write_durably

# Longer than every --timeout that the driver passes.
CLIENT_TIMEOUT_S = 90.0
MAX_STDERR_CHARACTERS = 600


class VolumeCluster(Cluster):
    """Keeps each data directory on the node's volume, and the daemon's log outside it."""

    def __init__(self, hosts: list[Host], directories: list[Path], binary: Path) -> None:
        super().__init__(hosts, directories, binary)
        self.enrolling_indexes: set[int] = set()

    def get_data_directory(self, host: Host) -> Path:
        return self.directories[host.index] / "volume" / "data"

    def start_daemon(self, host: Host) -> None:
        options = ["--enrollment-file"] if host.index in self.enrolling_indexes else []
        # In the tool's own session, a paused daemon gets SIGHUP when the shell that started the tool exits.
        self.start_process(host, self.build_command(host, "daemon", *options), has_session=True)


class Node:
    def __init__(self, host: Host, cluster: VolumeCluster, history: HistoryWriter, profile: MachineProfile) -> None:
        self.host, self.index = host, host.index
        self.directory = cluster.directories[host.index]
        self.volume = Volume(self.directory, profile.image_bytes)
        self.external_volume = Volume(self.directory / "external")
        self.volumes = [self.volume, *([self.external_volume] if profile.has_external_volume else [])]
        self.data_directory = cluster.get_data_directory(host)
        self.token_path = self.data_directory / "enrollment-token"
        self.listen_address = f"{host.address}:{PORT}"
        self.is_roaming, self._is_gateway = profile.is_roaming, profile.is_gateway
        # All daemons share one kernel, so they would otherwise detect a single machine.
        self.machine_name = f"machine{self.index}"
        # Empty while the machine has no identity. A name, as defined for `Call.device`, is never reused.
        self.device = self.device_id = ""
        # Held for the duration of a fault, so that faults on one machine never overlap.
        self.fault_lock = threading.Lock()
        self._cluster, self._history, self._settings = cluster, history, profile.settings

    @property
    def member(self) -> str:
        return get_member_name(self.device)

    def build_command(self, *arguments: object) -> list[str]:
        return self._cluster.build_command(self.host, *arguments)

    def run_command(
        self, *arguments: object, phase: Phase = Phase.LOAD, kill_after_s: float = CLIENT_TIMEOUT_S, **context: Any
    ) -> Call:
        """Runs the command line on this machine and records the call."""
        device, start = self.device, self._history.get_time()
        command = self.build_command(*arguments)
        try:
            result = subprocess.run(command, stdin=subprocess.DEVNULL, capture_output=True, timeout=kill_after_s)
            exit_code, stdout, stderr = result.returncode, result.stdout, result.stderr
        except subprocess.TimeoutExpired as error:
            exit_code, stdout, stderr = None, b"{}", error.stderr or b""
        try:
            reply = dict(json.loads(stdout))
        except (ValueError, TypeError):
            reply = {"malformed_stdout": stdout.decode(errors="replace")}
        call = Call(
            start=start,
            end=self._history.get_time(),
            node=self.index,
            device=device,
            phase=phase,
            arguments=[str(argument) for argument in arguments],
            exit_code=exit_code,
            reply=reply,
            reply_hash=hash_bytes(stdout),
            stderr=stderr.decode(errors="replace")[:MAX_STDERR_CHARACTERS],
            context=context,
        )
        self._history.record_call(call)
        return call

    def create_device(self, device: str, phase: Phase, *arguments: str) -> None:
        """Runs `init` or `join`, given in `arguments`. On success, configures and starts the daemon."""
        address_options = ["--port", str(PORT)] if self.is_roaming else ["--listen", self.listen_address]
        options = ["--site", f"site{self.host.site_index}", *address_options]
        if (call := self.run_command(*arguments, *options, phase=phase, device=device)).is_success:
            self.update_config(self._settings | {"machine": self.machine_name})
            if self._is_gateway:
                self.update_config({"gateway": True, "advertise": self.listen_address})
            self.start_daemon()
            self.device_id, self.device = call.reply["device_id"], device

    def deploy_token(self, token: str) -> None:
        """Does what device management does, on a machine without a device."""
        self.data_directory.mkdir(exist_ok=True)
        sync_path(self.volume.path)
        address = f"port = {PORT}" if self.is_roaming else f'listen = "{self.listen_address}"'
        write_durably(self.data_directory / "config.toml", address.encode())
        self.update_config(self._settings | {"site": f"site{self.host.site_index}", "machine": self.machine_name})
        write_durably(self.token_path, token.encode())
        self._cluster.enrolling_indexes.add(self.index)
        self.start_daemon()

    def update_config(self, settings: Mapping[str, str | bool]) -> None:
        path = self.data_directory / "config.toml"
        text = path.read_text()
        for key, value in settings.items():
            text = re.sub(rf"(?m)^{key} *=.*\n", "", text) + f"\n{key} = {json.dumps(value)}\n"
        write_durably(path, text.encode())

    def start_daemon(self) -> None:
        self._cluster.start_daemon(self.host)

    def wait_until_ready(self) -> None:
        self._cluster.wait_until_ready(self.host)

    def signal_daemon(self, signal_number: signal.Signals) -> None:
        """Records a daemon that has exited by itself, and signals its replacement."""
        self.restart_if_exited()
        self._cluster.signal_daemon(self.host, signal_number)

    def pause_daemon(self) -> None:
        """Returns once every thread has stopped."""
        self.signal_daemon(signal.SIGSTOP)
        with suppress(ChildProcessError):
            os.waitid(os.P_PID, self._cluster.processes[self.index].pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)

    def wait_for_exit(self) -> None:
        """Follows `signal_daemon` with SIGKILL."""
        self._cluster.stop_daemon(self.host)

    def kill_daemon(self) -> None:
        self.signal_daemon(signal.SIGKILL)
        self.wait_for_exit()

    def terminate_daemon(self) -> None:
        """Sends SIGTERM. A daemon that has answered a request has to exit with status 0."""
        self.restart_if_exited()
        process, is_started = self._cluster.processes[self.index], self.run_command("status").is_success
        self._cluster.stop_daemon(self.host, signal.SIGTERM)
        if is_started and process.returncode:
            self._history.record_event("crash", self.index, message=f"exit status {process.returncode} after SIGTERM")

    def read_log(self) -> str:
        return self._cluster.get_log_path(self.host).read_text(errors="replace")

    def restart_if_exited(self) -> None:
        if (exit_status := self._cluster.processes[self.index].poll()) is not None:
            log_tail = self.read_log()[-MAX_STDERR_CHARACTERS:]
            self._history.record_event("crash", self.index, message=f"exit status {exit_status}: {log_tail}")
            self.start_daemon()

    def copy_data_directory(self, destination: Path) -> None:
        """Takes a crash-consistent snapshot, by stopping the daemon for the duration of the copy."""
        self.pause_daemon()
        copy_directory(self.data_directory, destination)
        self.signal_daemon(signal.SIGCONT)

    def delete_data_directory(self) -> None:
        """Running clients create and delete their tickets meanwhile."""

        def try_deletion() -> bool:
            shutil.rmtree(self.data_directory, ignore_errors=True)
            return not self.data_directory.exists()

        with self.volume.lock:
            wait_until(try_deletion, 30, f"deletion of {self.data_directory}")

    def retire_device(self) -> None:
        """Leaves the machine without a daemon, an identity or data."""
        self.kill_daemon()
        self.device = ""
        self.delete_data_directory()


def copy_directory(source: Path, destination: Path) -> None:
    subprocess.run(["cp", "--archive", "--no-target-directory", source, destination], check=True)
