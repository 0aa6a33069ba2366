"""Clients that send files to members, and ask who has them."""

import random
import threading

from faulttest.group import Group
from faulttest.jobs import get_inbox_tag
from faulttest.node import Node
from faulttest.workload import REQUEST_TIMEOUT_S, Workload, draw_file_size, draw_request_delay_s

# Relative to the delay of the other clients.
REQUEST_DELAY_FACTOR = 5
SEND_PROBABILITY = 0.2


def run_delivery_client(
    group: Group,
    workload: Workload,
    node: Node,
    round_index: int,
    rng: random.Random,
    activity_rank: int,
    stop_event: threading.Event,
) -> None:
    while not stop_event.wait(REQUEST_DELAY_FACTOR * draw_request_delay_s(activity_rank, rng)):
        members = sorted({other.member for other in group.machines if other.device} - {node.member})
        if not (node.device and members):
            continue
        if rng.random() < SEND_PROBABILITY:
            member, file = rng.choice(members), workload.create_source(node, draw_file_size(rng), rng)
            file.tag, file.is_permanent = get_inbox_tag(round_index, member), False
            workload.share_source(node, file, "--to", member, "--timeout", REQUEST_TIMEOUT_S)
        else:
            queried = rng.choice([group.catalog.select_popular_file(rng), *group.catalog.list_files()[-3:]])
            if queried and queried.file_id:
                node.run_command("delivery", queried.file_id, kill_after_s=2 * REQUEST_TIMEOUT_S)
