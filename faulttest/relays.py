"""Half of the devices fetch a new file. The idle ones, which relay its pieces, fail in mid-crowd."""

import itertools
import random
import re
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from bench.concurrency import map_concurrently
from faulttest.catalog import SharedFile
from faulttest.driver import RoundDriver, RoundResult
from faulttest.faults import inject_fault
from faulttest.history import Phase
from faulttest.node import Node
from faulttest.recovery import VERIFY_TIMEOUT_S, poll_until
from faulttest.schedule import Fault
from faulttest.workload import retract_file

# A site recruits relays only for several fetchers of its own.
SITE_COUNT = 2
# At the link rate these take 6 to 13 s. The pieces of a file above 64 MiB travel on lanes.
FILE_SIZE_RANGE = (40_000_000, 80_000_000)
# The part of the idle devices that fails, in turn. The crowds without faults are the reference for the others' times.
FAILING_FRACTIONS = [0, 0.5, 1]
FAULT_NAMES = ["kill", "pause", "offline", "power_loss"]
# The longest fault outlasts a crowd.
FAULT_DURATIONS_S = [0.1, 1, 3, 20]
PEAK_FRACTION_RANGE = (0.1, 0.7)
RELAYED_BYTES_METRIC = re.compile(r"(?m)^reelswarm_relayed_bytes_total (\d+)")


class RelayDriver(RoundDriver):
    def iterate_rounds(self) -> Iterator[RoundResult]:
        for index, fraction in enumerate(itertools.cycle(FAILING_FRACTIONS)):
            yield RoundResult(f"round {index}", self._run_round(fraction, random.Random(f"{self._seed}/{index}")))

    def _run_round(self, failing_fraction: float, rng: random.Random) -> int:
        """Returns the number of faults. Neither the sharer nor a fetcher fails, so every fetch has to succeed."""
        group, workload, history = self._group, self._workload, self._group.history
        sharer, *nodes = rng.sample(group.list_current_nodes(), len(group.list_current_nodes()))
        nodes.sort(key=lambda node: node.host.site_index)
        fetchers, idle_nodes = nodes[::2], nodes[1::2]
        victims = rng.sample(idle_nodes, round(failing_fraction * len(idle_nodes)))
        faults = [
            Fault(rng.choice(FAULT_NAMES), 0, rng.choice(FAULT_DURATIONS_S), (node.index,), 0) for node in victims
        ]
        file = workload.create_source(sharer, rng.randint(*FILE_SIZE_RANGE), rng)
        previous_bytes, start = _read_relayed_bytes(idle_nodes), history.get_time()
        workload.share_source(sharer, file, "--no-wait", phase=Phase.VERIFY)
        with ThreadPoolExecutor(len(fetchers)) as pool:
            fetch_file = partial(workload.outputs.fetch_files, timeout_s=VERIFY_TIMEOUT_S, phase=Phase.VERIFY)
            fetches = [pool.submit(fetch_file, node, [file.file_id]) for node in fetchers]
            _wait_for_progress(fetchers[0], file, rng.uniform(*PEAK_FRACTION_RANGE))
            relayed_bytes = _read_relayed_bytes(idle_nodes)
            relays = [node.index for node in idle_nodes if relayed_bytes[node] > previous_bytes[node]]
            peak_time = history.get_time()
            map_concurrently(partial(inject_fault, group), faults, len(idle_nodes))
            end = max(call.end for fetch in fetches for call in fetch.result())
        details = {"size_bytes": file.size_bytes, "duration_s": end - start, "failing_fraction": failing_fraction}
        failed_relays = [node.index for node in victims if node.index in relays and peak_time < end]
        history.record_event(
            "relayed_crowd", sharer.index, start, relays=relays, failed_relays=failed_relays, **details
        )
        self._recovery.measure_convergence("heal")
        self._recovery.restore_group()
        # It keeps the disk images small.
        for earlier_file in group.catalog.list_live_files()[:-2]:
            if earlier_sharer := group.find_node(earlier_file.sharer):
                retract_file(earlier_sharer, earlier_file, Phase.VERIFY)
        map_concurrently(workload.outputs.inspect_directory, group.machines, 2)
        return len(faults)


def _read_relayed_bytes(nodes: list[Node]) -> dict[Node, int]:
    def read_counter(node: Node) -> tuple[Node, int]:
        match = RELAYED_BYTES_METRIC.search(node.run_command("metrics").reply.get("text", ""))
        return node, int(match[1]) if match else 0

    return dict(map_concurrently(read_counter, nodes, len(nodes)))


def _wait_for_progress(node: Node, file: SharedFile, fraction: float) -> None:
    def has_progress() -> bool:
        transfers = node.run_command("transfers").reply.get("transfers", [])
        sizes = [transfer["completed_bytes"] for transfer in transfers if transfer["file_id"] == file.file_id]
        return bool(max(sizes, default=0) >= fraction * file.size_bytes)

    poll_until(has_progress, time.monotonic() + VERIFY_TIMEOUT_S, 0.1)
