"""Both permanent admins change the networks and the limit of one site, also on opposite sides of a partition."""

import random
import threading

from bench.concurrency import map_concurrently
from faulttest.group import Group
from faulttest.history import Phase
from faulttest.node import Node

SITE = "site1"
# Few values, so that a command often repeats what its device already has. No machine has an address in these networks.
NETWORKS = ("192.0.2.0/24", "198.51.100.0/24", "2001:db8::/32")
# The site's link has 25 MB/s. Under a limit, each transfer with another site depends on the site's allocator.
LIMITS_BYTES_PER_SECOND = (None, 15_000_000, 20_000_000)
REQUEST_DELAY_RANGE_S = (2, 8)


def change_sites(admin: Node, rng: random.Random, stop_event: threading.Event) -> None:
    """Each call has the setting that it writes in its context."""
    while not stop_event.wait(rng.uniform(*REQUEST_DELAY_RANGE_S)):
        name, action = rng.choice((SITE, SITE.upper())), rng.choice(("add", "remove", "limit", "limit"))
        if action == "limit":
            limit = rng.choice(LIMITS_BYTES_PER_SECOND)
            admin.run_command("site", action, name, f"{limit} B/s" if limit else "unlimited", key=action, value=limit)
        else:
            network = rng.choice(NETWORKS)
            value = SITE if action == "add" else None
            admin.run_command("site", action, name, "--network", network, key=network, value=value)


def audit_sites(group: Group) -> None:
    """Records the settings that each device lists. The group must have converged."""

    def read_settings(node: Node) -> tuple[int, dict[str, object]]:
        settings: dict[str, object] = {}
        for site in node.run_command("site", "list", phase=Phase.VERIFY).reply.get("sites", []):
            settings |= dict.fromkeys(site["networks"], site["name"])
            if site["limit_bytes_per_second"]:
                settings["limit" if site["name"] == SITE else site["name"]] = site["limit_bytes_per_second"]
        return node.index, settings

    start = group.history.get_time()
    settings = dict(map_concurrently(read_settings, group.list_current_nodes()))
    group.history.record_event("site_audit", None, start, settings=settings)
