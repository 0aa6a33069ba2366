"""The `mounts` scenario: every machine reads through `reelswarm mount` while daemons, mounts and caches fail."""

import errno
import itertools
import json
import os
import random
import signal
import subprocess
import threading
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from functools import partial
from pathlib import Path

from bench.concurrency import map_concurrently, wait_until
from faulttest.catalog import SharedFile
from faulttest.content import list_regular_files
from faulttest.driver import RoundDriver, RoundResult
from faulttest.faults import inject_fault
from faulttest.group import Group
from faulttest.history import Phase, get_member_name, hash_bytes
from faulttest.load import start_load
from faulttest.node import Node
from faulttest.schedule import PARTITIONS, ROUND_DURATION_S, Fault
from faulttest.versions.stack import PLAINTEXT_MARKER, Stack
from faulttest.workload import retract_file

# The size of each stack's first version, and whether it is a directory. A cache has 32 MiB in memory.
STACK_SHAPES = [(40_000_000, False), (16_000_000, True), (4_000_000, False)]
CACHE_SIZE = "16 MB"
FAULT_NAMES = ["kill", "pause", "offline"] * 3 + ["full_disk", "corrupt_store"]
MOUNT_FAULT_NAMES = ["power_loss", "kill_mount", "damage_cache", "damage_cache", "damage_cache"]
MAX_FAULT_DURATION_S = 4
MAX_RANGE_BYTES = 20_000_000
MEAN_REQUEST_DELAY_S = 0.5
# From the daemon's index to the kernel's caches.
PROPAGATION_TIMEOUT_S = 10


class MountClient:
    def __init__(self, group: Group, node: Node) -> None:
        self.node, self._group = node, group
        # Beside the volume, which a power loss unmounts.
        self._mount_point = node.directory.with_name(f"mount-{node.index}")
        self._process: subprocess.Popen[bytes] | None = None

    def start_mount(self, *options: str) -> None:
        """Waits for the daemon. It has to replace the mount of a killed process."""

        def try_start() -> bool:
            command = self.node.build_command("mount", self._mount_point, "--cache-size", CACHE_SIZE, *options)
            self._process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
            assert self._process.stdout
            with self._process.stdout as stdout:
                error = json.loads(stdout.readline()).get("error")
            if error and self._process.wait() and error["kind"] != "daemon_not_running":
                raise RuntimeError(f"node {self.node.index}: mount failed: {error}")
            return not error

        wait_until(try_start, 120, f"mount of node {self.node.index}", 0.5)

    def stop_mount(self, signal_number: signal.Signals = signal.SIGTERM) -> None:
        process, self._process = self._process, None
        if process:
            is_running = process.poll() is None
            process.send_signal(signal_number)
            if process.wait() not in (0, -signal.SIGKILL) or not is_running:
                message = f"the mount has exited with status {process.returncode}"
                self._group.history.record_event("crash", self.node.index, message=message)

    def inject_fault(self, fault: Fault) -> None:
        start = self._group.history.get_time()
        if fault.name == "damage_cache":
            return self._damage_cache(random.Random(fault.seed))
        self.stop_mount(signal.SIGKILL)
        if fault.name == "power_loss":
            inject_fault(self._group, fault)
        # A partition may keep the daemon from catching up.
        self.start_mount("--offline")
        self._group.history.record_event("mount_restart", self.node.index, start)

    def run_reader(self, stacks: list[Stack], rng: random.Random, stop_event: threading.Event) -> None:
        while not stop_event.wait(rng.expovariate(1 / MEAN_REQUEST_DELAY_S)):
            stack = rng.choice(stacks)
            with self.open_item(stack, rng.choice(stack.list_live_versions()), rng) as read_range:
                read_range(Phase.LOAD)

    @contextmanager
    def open_item(self, stack: Stack, file: SharedFile, rng: random.Random) -> Iterator[Callable[[Phase], None]]:
        """Yields a function that reads one random range. Its first successful open serves the later calls."""
        root, descriptors = stack.get_reference_path(file), list[int]()
        reference_path = rng.choice([child for child in list_regular_files(root) if child.stat().st_size])
        size_bytes, path = reference_path.stat().st_size, self.get_path(file) / reference_path.relative_to(root)
        length = min(size_bytes, round(MAX_RANGE_BYTES ** rng.random() ** 0.2))
        offset = rng.choice([0, size_bytes - length, rng.randrange(size_bytes - length + 1)])
        with open(reference_path, "rb") as reference:
            expected = os.pread(reference.fileno(), length, offset)

        def read_range(phase: Phase) -> None:
            start, content, error_name, was_open = self._group.history.get_time(), b"", None, bool(descriptors)
            try:
                descriptors.extend([] if was_open else [os.open(path, os.O_RDONLY)])
                if phase == Phase.LOAD:
                    os.posix_fadvise(descriptors[0], 0, 0, os.POSIX_FADV_DONTNEED)
                # The kernel returns the pages before a failed one, and the error in the next call.
                while chunk := os.pread(descriptors[0], length - len(content), offset + len(content)):
                    content += chunk
            except OSError as error:
                error_name = errno.errorcode[error.errno or 0]
            self._group.history.record_event(
                "mount_read",
                self.node.index,
                start,
                file_id=file.file_id,
                phase=phase,
                error=error_name,
                was_open=was_open,
                actual=hash_bytes(content),
                expected=hash_bytes(expected[: len(content)] if error_name else expected),
            )

        try:
            yield read_range
        finally:
            for descriptor in descriptors:
                # The close of a killed mount's file reports an error, and succeeds.
                with suppress(OSError):
                    os.close(descriptor)

    def get_path(self, file: SharedFile) -> Path:
        directory = self._mount_point / "everyone" / get_member_name(file.sharer)
        return directory / f"{file.name} [{file.file_id[:12]}]" / file.name

    def wait_for_path(self, file: SharedFile, should_exist: bool) -> None:
        """After a timeout, the next read records the violation."""
        with suppress(TimeoutError):
            wait_until(lambda: self.get_path(file).exists() == should_exist, PROPAGATION_TIMEOUT_S, "path")

    def audit_cache(self) -> None:
        with open(self._find_cache(), "rb") as cache:
            content = cache.read()
        paths = ["the mount's cache"] if PLAINTEXT_MARKER.encode() in content else []
        self._group.history.record_event("plaintext_audit", self.node.index, paths=paths, output_count=0)
        self._group.history.record_event("mount_cache", self.node.index, size_bytes=len(content))

    def _find_cache(self) -> Path:
        """The cache has no name, so this returns the mount's descriptor of it."""
        assert self._process
        for path in Path(f"/proc/{self._process.pid}/fd").iterdir():
            with suppress(FileNotFoundError):
                if os.readlink(path).endswith("(deleted)"):
                    return path
        raise RuntimeError(f"the mount of node {self.node.index} has no cache")

    def _damage_cache(self, rng: random.Random) -> None:
        with open(self._find_cache(), "r+b", buffering=0) as cache, suppress(OSError):
            size_bytes = os.fstat(cache.fileno()).st_size
            for offset in range(rng.randrange(100_000), size_bytes, 100_000):
                os.pwrite(cache.fileno(), bytes(32), offset)
            self._group.history.record_event("mount_damage", self.node.index, size_bytes=size_bytes)


class MountDriver(RoundDriver):
    def __init__(self, group: Group, seed: int) -> None:
        super().__init__(group, seed)
        self._clients = [MountClient(group, node) for node in group.list_current_nodes()]
        self._stacks: list[Stack] = []

    def run_rounds(self, duration_s: float, min_fault_count: int) -> None:
        with ExitStack() as cleanup:
            for client in self._clients:
                cleanup.callback(client.stop_mount)
                client.start_mount()
            super().run_rounds(duration_s, min_fault_count)

    def iterate_rounds(self) -> Iterator[RoundResult]:
        sharers = random.Random(self._seed).sample(self._group.list_current_nodes(), len(STACK_SHAPES))
        for sharer, shape in zip(sharers, STACK_SHAPES, strict=True):
            self._stacks.append(Stack(self._workload, sharer, *shape, f"{self._seed}/stack/{sharer.index}"))
        for index, stack in enumerate(itertools.cycle(self._stacks)):
            rng = random.Random(f"{self._seed}/{index}")
            self._run_load_and_faults(stack, PARTITIONS[index % len(PARTITIONS)], rng)
            self._recovery.restore_group()
            self._probe_retraction(stack, rng)
            yield RoundResult(f"round {index}", len(FAULT_NAMES) + len(MOUNT_FAULT_NAMES) + 1)

    def _run_clients(self, action: Callable[[MountClient], object]) -> None:
        map_concurrently(action, self._clients, len(self._clients))

    def _run_load_and_faults(self, stack: Stack, partition_name: str, rng: random.Random) -> None:
        group = self._group

        def draw_fault(client: MountClient, name: str) -> Fault:
            offset_s = rng.uniform(1, ROUND_DURATION_S - MAX_FAULT_DURATION_S)
            duration_s = rng.uniform(0.1, MAX_FAULT_DURATION_S)
            return Fault(name, offset_s, duration_s, (client.node.index,), rng.getrandbits(32))

        stack.share_version(stack.create_version(), Phase.VERIFY)
        faults = [draw_fault(rng.choice(self._clients), name) for name in FAULT_NAMES]
        offset_s, order = rng.uniform(5, 15), tuple(rng.sample(range(len(group.machines)), len(group.machines)))
        partition = Fault(partition_name, offset_s, ROUND_DURATION_S - offset_s, order, rng.getrandbits(32))
        with start_load(group, self._workload, [], faults, "") as load:
            for client, name in zip(rng.sample(self._clients, len(MOUNT_FAULT_NAMES)), MOUNT_FAULT_NAMES, strict=True):
                fault = draw_fault(client, name)
                load.start_fault(partial(client.inject_fault, fault), fault.offset_s)
            for client in self._clients * 2:
                load.start_task(partial(client.run_reader, self._stacks, random.Random(rng.random()), load.stop_event))
            load.run_partition(partition)
            self._recovery.measure_convergence("heal")

    def _probe_retraction(self, stack: Stack, rng: random.Random) -> None:
        """Every device reads the oldest version, and after its retraction the same descriptor and its path again."""
        if len(versions := stack.list_live_versions("saved")) < 2:
            return
        file = versions[0]
        with ExitStack() as cleanup:
            first_reads, second_reads = (
                {client: cleanup.enter_context(client.open_item(stack, file, rng)) for client in self._clients}
                for _ in range(2)
            )
            self._run_clients(lambda client: client.wait_for_path(file, True))
            self._run_clients(lambda client: first_reads[client](Phase.VERIFY))
            self._run_clients(MountClient.audit_cache)
            retract_file(stack.sharer, file, Phase.VERIFY)
            self._recovery.measure_convergence("retraction")
            self._run_clients(lambda client: client.wait_for_path(file, False))
            for reads in (first_reads, second_reads):
                map_concurrently(lambda read_range: read_range(Phase.VERIFY), reads.values(), len(reads))
        stack.delete_unused_references()
