"""Injects the faults of the schedule into machines. Each function returns once the machine runs again."""

import random
import shutil
import signal
import time
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path

from bench.concurrency import map_concurrently
from faulttest import stores
from faulttest.audit import audit_copies, audit_entries
from faulttest.group import Group
from faulttest.history import Phase
from faulttest.node import Node, copy_directory
from faulttest.schedule import DESTRUCTIVE_FAULTS, OPERATIONS, Fault
from faulttest.settings import FLOOR_FRACTION, LOWERED_QUOTA_BYTES

# A missing fsync affects recent writes, so a power loss is followed by an audit of this many of the newest files.
POWER_LOSS_AUDIT_FILE_COUNT = 20


def get_backup_path(node: Node, fault: Fault) -> Path:
    return node.directory / f"backup-{fault.seed}"


def inject_fault(group: Group, fault: Fault) -> None:
    nodes = [group.machines[index] for index in fault.nodes]
    is_destructive = fault.name in DESTRUCTIVE_FAULTS
    with ExitStack() as locks:
        for node in nodes:
            locks.enter_context(node.fault_lock)
        node = nodes[0]
        device, start = node.device, group.history.get_time()
        if is_destructive:
            group.damaged_node = node
        INJECTORS[fault.name](group, node, fault)
        node_index = node.index if len(nodes) == 1 else None
        kind = "operation" if fault.name in OPERATIONS else "fault"
        group.history.record_event(
            kind, node_index, start, name=fault.name, device=device, is_destructive=is_destructive
        )


def kill_daemon(group: Group, node: Node, fault: Fault) -> None:
    node.kill_daemon()
    time.sleep(fault.duration_s)
    node.start_daemon()


def pause_daemon(group: Group, node: Node, fault: Fault) -> None:
    node.signal_daemon(signal.SIGSTOP)
    time.sleep(fault.duration_s)
    node.signal_daemon(signal.SIGCONT)


def disconnect_machine(group: Group, node: Node, fault: Fault) -> None:
    group.network.set_host_offline(node.host, True)
    time.sleep(fault.duration_s)
    group.network.set_host_offline(node.host, False)


def change_address(group: Group, node: Node, fault: Fault) -> None:
    """The machine keeps its new address, which may be an earlier one."""
    group.network.set_host_address(node.host, None)
    time.sleep(fault.duration_s)
    group.network.set_host_address(node.host, random.Random(fault.seed).choice(group.network.list_addresses(node.host)))


def cut_machine_power(group: Group, node: Node, fault: Fault) -> None:
    _cut_power(group, [node], fault.duration_s)


def cut_group_power(group: Group, node: Node, fault: Fault) -> None:
    """Cuts the power of every machine as soon as a client is told that a share is saved."""
    group.catalog.wait_for_next_save(fault.duration_s - 1)
    _cut_power(group, [group.machines[index] for index in fault.nodes], 0)


def fill_disk(group: Group, node: Node, fault: Fault) -> None:
    # This is just above what the daemon leaves free, so a transfer is accepted and then runs out of space.
    marginal_bytes = round(FLOOR_FRACTION * node.volume.measure_space()[1]) + 1_200_000
    remaining_bytes = random.Random(fault.seed).choice([0, 0, 200_000, marginal_bytes])
    start, event_start, file_ids = time.monotonic(), group.history.get_time(), sorted(stores.measure_copies(node))
    while (elapsed_s := time.monotonic() - start) < fault.duration_s:
        node.volume.consume_free_space(remaining_bytes if elapsed_s < fault.duration_s / 2 else 0)
        time.sleep(0.1)
    if fault.name == "full_disk_power_loss":
        _cut_power(group, [node], 0)
    else:
        node.volume.release_free_space()
    group.history.record_event("filled_volume", node.index, event_start, file_ids=file_ids)


def corrupt_store(group: Group, node: Node, fault: Fault) -> None:
    group.history.record_event("damage", node.index, files=stores.corrupt_files(node, random.Random(fault.seed)))


def damage_recipes(group: Group, node: Node, fault: Fault) -> None:
    files = stores.damage_recipes(node, random.Random(fault.seed))
    group.history.record_event("recipe_damage", node.index, files=files)


def delete_store(group: Group, node: Node, fault: Fault) -> None:
    stores.delete_files(node)


def restore_old_disk(group: Group, node: Node, fault: Fault) -> None:
    node.kill_daemon()
    with node.volume.lock:
        node.delete_data_directory()
        copy_directory(get_backup_path(node, fault), node.data_directory)
        node.volume.sync_file_system()
    shutil.rmtree(get_backup_path(node, fault))
    node.start_daemon()


def erase_disk(group: Group, node: Node, fault: Fault) -> None:
    """Keeps only the identity and the configuration. `destroy_machine` loses those too."""
    node.kill_daemon()
    stores.delete_state(node)
    node.volume.sync_file_system()
    node.start_daemon()


def run_clone(group: Group, node: Node, fault: Fault) -> None:
    """Runs a copy of the data directory at another address, with its own clients, and then discards it."""
    clone = group.clone_host
    node.copy_data_directory(clone.data_directory)
    clone.update_config({"listen": clone.listen_address, "machine": clone.machine_name})
    stores.delete_rules_and_jobs(clone)
    clone.device = node.device
    clone.start_daemon()
    time.sleep(fault.duration_s)
    clone.retire_device()


def remove_member(group: Group, node: Node, fault: Fault) -> None:
    """The daemon and its clients keep running. If the admin is down, the removal is repeated after the heal."""
    group.removed_node, group.removed_device = node, node.device
    if fault.name == "destroy_machine":
        node.retire_device()
    group.request_removal(node, group.select_admin(node, fault.seed), Phase.LOAD, fault.duration_s)


def join_group(group: Group, node: Node, fault: Fault) -> None:
    """One joiner in three is a further device of an admin."""
    admit_node = group.admit_member if fault.seed % 3 else group.admit_sibling
    admit_node(node, group.select_admin(node, fault.seed), Phase.LOAD)


def start_drain(group: Group, node: Node, fault: Fault) -> None:
    node.run_command("drain", "--no-wait", kill_after_s=fault.duration_s)


def restart_with_quota(node: Node, quota_bytes: int) -> None:
    node.terminate_daemon()
    node.update_config({"quota": f"{quota_bytes} B"})
    node.start_daemon()


def _cut_power(group: Group, nodes: list[Node], duration_s: float) -> None:
    files = group.catalog.list_live_files("saved")[-POWER_LOSS_AUDIT_FILE_COUNT:]
    is_single_machine = len(nodes) == 1
    if is_single_machine:
        group.network.set_host_offline(nodes[0].host, True)  # A machine without power sends no FIN or RST.
    for node in nodes:
        node.signal_daemon(signal.SIGKILL)

    def drop_writes(node: Node) -> None:
        node.wait_for_exit()
        for volume in node.volumes:
            group.history.record_event("control_file", node.index, is_reverted=volume.drop_unsynced_writes())
        node.volume.release_free_space()

    map_concurrently(drop_writes, nodes, len(nodes))
    audit_copies(group, files, "power_loss")
    time.sleep(duration_s)
    if is_single_machine:
        group.network.set_host_offline(nodes[0].host, False)
    else:
        audit_entries(group, files)
    for node in nodes:
        node.start_daemon()


INJECTORS: dict[str, Callable[[Group, Node, Fault], None]] = {
    "kill": kill_daemon,
    "pause": pause_daemon,
    "offline": disconnect_machine,
    "change_address": change_address,
    "power_loss": cut_machine_power,
    "group_power_loss": cut_group_power,
    "full_disk": fill_disk,
    "full_disk_power_loss": fill_disk,
    "corrupt_store": corrupt_store,
    "damage_recipes": damage_recipes,
    "delete_store": delete_store,
    "old_disk": restore_old_disk,
    "empty_disk": erase_disk,
    "cloned_disk": run_clone,
    "remove_member": remove_member,
    "destroy_machine": remove_member,
    "late_join": join_group,
    "drain": start_drain,
    "lower_quota": lambda _, node, __: restart_with_quota(node, LOWERED_QUOTA_BYTES),
}
