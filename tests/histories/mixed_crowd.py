"""Times one crowd of 19 fetchers in a new group whose machines run either of two binaries. Needs root.

Usage, with tests/scenarios in PYTHONPATH: mixed_crowd.py BINARY EARLIER_BINARY TOPOLOGY UPGRADED

TOPOLOGY is `flat`, or `switches` with two switches of six machines. UPGRADED selects the machines that run BINARY:
`none`, `even`, `odd` or `all`. Machine 0 shares. The time runs from the share to each verified output.
"""

import json
import os
import statistics
import sys
import time

import lib
from machines import LINK_MBIT_S, Network, select_binary
from steps import require

NODE_COUNT, CROWD_BYTES = 20, 100_000_000
UPGRADED_PARITIES = {"none": [], "even": [0], "odd": [1], "all": [0, 1]}


def run_scenario(world):
    network, (topology, upgraded) = Network(world), sys.argv[3:5]
    for switch in "ab":
        network.add_switch(switch)

    def prepare_machine(node):
        index = len(world.nodes)
        select_binary(node, world.binary if index % 2 in UPGRADED_PARITIES[upgraded] else os.path.abspath(sys.argv[2]))
        network.attach_machine(node, "ab"[index >= 14] if topology == "switches" and index >= 8 else None)

    sharer, *fetchers = (world.add(f"n{n}", prepare=prepare_machine, machine=f"n{n}") for n in range(NODE_COUNT))
    require(world.converge(), "the group did not converge")
    source_path = world.source(CROWD_BYTES)
    start_time = time.monotonic()
    file_id = sharer.post("share", path=source_path)["file_id"]

    def time_fetch(node):
        reply = node.post("fetch", file=file_id, path=node.out + "/cut", timeout_seconds=200, limit=220)
        require(not lib.err(reply), f"the fetch of {node.name} failed: {reply}")
        return round(time.monotonic() - start_time, 1)

    seconds = lib.parallel(time_fetch, fetchers)
    require({lib.sha(node.out + "/cut") for node in fetchers} == {lib.sha(source_path)}, "an output differs")
    result = {
        "median_s": statistics.median(seconds),
        "last_s": max(seconds),
        "link_s": CROWD_BYTES / LINK_MBIT_S / 125e3,
    }
    print(json.dumps({"topology": topology, "upgraded": upgraded, **result}))


lib.run(run_scenario, sys.argv[1])
