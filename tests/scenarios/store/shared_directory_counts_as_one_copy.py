"""Machines with the same store_directory save a share with one physical copy, and a `gc` then deletes that copy.

Steps:
1. Three members on different machines set store_directory to one directory, as with a NAS path in a copied config.toml.
2. ana shares a file. The script counts the copies on disk, and runs `doctor` on each device.
3. The device without a pin restarts and runs `gc`. ana fetches the file.

Promises: B15, B16, S1 (saved needs the full ciphertext on two machines), S14 (`gc` leaves pins), O10.
Expected: the second daemon refuses the directory, or the share stays pending, or it has two copies and survives.
--control gives each device its own directory.
"""

import glob
import os
import sys
import time

import lib

IS_CONTROL = "--control" in sys.argv


def run_scenario(world):
    nodes = [world.add(name, machine=name) for name in ("ana", "ben", "cleo")]
    ana = nodes[0]
    for node in nodes:
        store_directory = f"{world.dir}/nas/{node.name if IS_CONTROL else 'reelswarm'}"
        os.makedirs(store_directory, exist_ok=True)
        node.stop()
        node.configure(store_directory=store_directory)
        if not node.start():
            assert node is not ana and not IS_CONTROL and node.proc.poll(), "the daemon did not start"
            return
    assert world.converge()
    file_id = ana.share(size=2 * lib.MB, saved=20)
    assert file_id and (file_id in world.saved or not IS_CONTROL), ana.last
    if file_id not in world.saved:
        return

    def count_copies():
        return len(glob.glob(f"{world.dir}/**/{file_id}.copy", recursive=True))

    world.say("doctor exit codes:", [node.cli("doctor")[0] for node in nodes])
    world.expect(count_copies() >= 2, "a saved share has two copies on disk", count_copies())
    assert world.converge()
    unpinned_node = min(nodes, key=lambda node: node.get("status")["pinned_bytes"])
    unpinned_node.stop()
    assert unpinned_node.start()
    time.sleep(3)
    world.say("copies before gc:", count_copies(), unpinned_node.cli("gc"), "copies after gc:", count_copies())
    reply = ana.fetch(file_id, timeout=10)
    world.expect(not lib.err(reply), "the saved share survives `gc`", reply.get("error"))


lib.run(run_scenario, sys.argv[1], os.environ.get("RECORD_DIRECTORY"))
