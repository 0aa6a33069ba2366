"""The configuration and the role of each machine, by its index."""

from dataclasses import dataclass

GRACE_PERIOD_S = 20
# The defaults are days. These values make repair, scrubbing and expiry happen many times in one run.
COMMON_SETTINGS = {"repair_delay": "60s", "grace_period": f"{GRACE_PERIOD_S}s", "scrub_interval": "10s"}
# Nodes below this index are admins and are never removed, so they can unwrap every file key. Node 0 has the root key.
PERMANENT_NODE_COUNT = 2
SMALL_QUOTA_BYTES = 8_000_000
LARGE_QUOTA_BYTES = 128_000_000
# What the fault `lower_quota` leaves of LARGE_QUOTA_BYTES.
LOWERED_QUOTA_BYTES = 1_000_000
# An image is sparse and mounted with `discard`, so it occupies only what the file system currently stores.
LARGE_IMAGE_BYTES = 3 << 30
# A fetch or share leaves this part of a volume below 13 GB to the entry database and the copies' metadata.
FLOOR_FRACTION = 0.02
# A new storage device has to reach this part of an equal share. Moves begin only at a difference of several files.
MIN_BALANCE_RATIO = 0.75
# With the initial address, one more than a device publishes.
SPARE_ADDRESS_COUNT = 4


@dataclass(frozen=True)
class MachineProfile:
    settings: dict[str, str]
    image_bytes: int = LARGE_IMAGE_BYTES
    # A second volume, for outputs, which can be unmounted while the daemon runs.
    has_external_volume: bool = False
    # The device has no `listen`, and the machine can change its address.
    is_roaming: bool = False
    is_gateway: bool = False


def has_storage_role(node_index: int) -> bool:
    return node_index % 6 == 3


def has_admin_role(node_index: int) -> bool:
    return node_index < PERMANENT_NODE_COUNT or node_index % 12 == 7


def is_roaming(node_index: int) -> bool:
    return node_index % 6 >= 4


def get_quota_bytes(node_index: int) -> int | None:
    """The permanent nodes verify every file and have no quota. A third of the nodes are always at theirs."""
    if node_index < PERMANENT_NODE_COUNT or has_storage_role(node_index):
        return None
    return SMALL_QUOTA_BYTES if node_index % 3 == 2 else LARGE_QUOTA_BYTES


def select_profile(node_index: int) -> MachineProfile:
    if has_storage_role(node_index):
        return MachineProfile(COMMON_SETTINGS | {"storage_role": "storage"})
    quota_bytes = get_quota_bytes(node_index)
    settings = COMMON_SETTINGS | ({"quota": f"{quota_bytes} B"} if quota_bytes else {})
    return MachineProfile(settings, is_roaming=is_roaming(node_index))


def select_profile_without_quota(node_index: int) -> MachineProfile:
    return select_profile(node_index) if has_storage_role(node_index) else MachineProfile(COMMON_SETTINGS)


def list_sibling_pairs(node_count: int) -> dict[int, int]:
    """Maps each node that starts as a member's second device to the node of that member's first device."""
    return {index: (index + 5) % node_count for index in range(5, node_count, 6)}
