"""Changes a staged output, or its volume, in mid-transfer. The fetch has to fail or to publish the right bytes."""

import os
import random
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

from bench.concurrency import map_concurrently
from faulttest.content import delete_path
from faulttest.group import Group
from faulttest.history import ABSENT, STAGING_DIRECTORY_PREFIX, Phase
from faulttest.node import copy_directory
from faulttest.outputs import describe_content
from faulttest.outputs_scenario.staging import FILE_SIZE_RANGE
from faulttest.outputs_scenario.subject import Subject, list_workstations, save_file
from faulttest.recovery import VERIFY_TIMEOUT_S
from faulttest.volume import BLOCK_BYTES
from faulttest.workload import Workload, retract_file

CASES = ["overwrite", "truncate", "extend", "delete", "replace_file", "move_directory", "fail_volume", "fill_volume"]
# Below the piece size, so that every piece which has arrived is changed.
OVERWRITE_INTERVAL_BYTES = 2 * BLOCK_BYTES


def damage_stagings(group: Group, workload: Workload, rng: random.Random) -> int:
    """Returns the number of faults."""
    file = save_file(group, workload, rng.randint(*FILE_SIZE_RANGE), rng.random() < 0.5, rng)
    subjects = [
        Subject(group, node, case, file, random.Random(rng.getrandbits(32)))
        for node, case in zip(list_workstations(group, rng), CASES, strict=False)
    ]

    def run_case(subject: Subject) -> None:
        _fetch_with_damage(subject)
        workload.outputs.fetch_files(subject.node, [file.file_id], VERIFY_TIMEOUT_S, Phase.VERIFY)

    map_concurrently(run_case, subjects, len(subjects))
    if sharer := group.find_node(file.sharer):
        retract_file(sharer, file, Phase.VERIFY)
    map_concurrently(Subject.delete_directory, subjects)
    return len(subjects)


def _fetch_with_damage(subject: Subject) -> None:
    node, history, volume = subject.node, subject.group.history, subject.node.external_volume
    start, arguments = history.get_time(), ["--output", subject.path, "--timeout", VERIFY_TIMEOUT_S]
    with ThreadPoolExecutor(1) as pool:
        fetch = pool.submit(node.run_command, "fetch", subject.file.file_id, *arguments)
        subject.wait_for_peak()
        # No check can notice a change between itself and the publication, so the fetch must not finish meanwhile.
        subject.set_offline(True)
        is_in_transfer = 0 < subject.get_completed_bytes() < 0.9 * subject.file.size_bytes
        if is_in_transfer:
            _apply_damage(subject)
        subject.set_offline(False)
        exit_code = fetch.result().exit_code
    volume_case = subject.case if is_in_transfer else ""
    if volume_case == "fail_volume":
        subject.unmount_volume()
        volume.mount_image()
    elif volume_case == "fill_volume":
        volume.release_free_space()
    if is_in_transfer:
        subject.record_event("fault", start, name=f"staging_{subject.case}", is_destructive=False, exit_code=exit_code)
    contents = {"existing": ABSENT, "first": ABSENT, "final": describe_content(node, subject.path)}
    history.record_event("output", node.index, start, path=str(subject.path), is_retained=False, **contents)


def _apply_damage(subject: Subject) -> None:
    directory, volume = subject.path.parent, subject.node.external_volume
    match subject.case:
        case "fail_volume":
            volume.fail_file_system()
        case "fill_volume":
            volume.consume_free_space(0)
        case "move_directory":
            # Like a move to another volume: the paths stay, and the daemon's descriptors refer to deleted files.
            _replace_with_copy(directory)
        case _:
            for path in list(directory.glob(f"{STAGING_DIRECTORY_PREFIX}*/**/*")):
                with suppress(FileNotFoundError):
                    if path.is_file() and not path.is_symlink():
                        _damage_file(path, subject.case)


def _replace_with_copy(path: Path) -> None:
    copy_path = path.with_name("replacement")
    copy_directory(path, copy_path)
    delete_path(path)
    copy_path.rename(path)


def _damage_file(path: Path, case: str) -> None:
    size_bytes = path.stat().st_size
    match case:
        case "overwrite":
            with open(path, "r+b", buffering=0) as file:
                for offset in range(0, size_bytes, OVERWRITE_INTERVAL_BYTES):
                    os.pwrite(file.fileno(), b"!", offset)
        case "truncate":
            os.truncate(path, 0)
        case "extend":
            os.truncate(path, size_bytes + BLOCK_BYTES)
        case "delete":
            path.unlink()
        case "replace_file":
            _replace_with_copy(path)
