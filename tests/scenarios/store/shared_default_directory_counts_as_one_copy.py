"""Devices that mount one volume at DATA_DIRECTORY/store get `saved` for one physical copy.

Steps:
1. One directory, like a NAS export, is mounted at `store` in the data directories of ana and ben.
2. ana shares a file. cleo has no room for it.

Promises: B15, B16, S1.
Expected: the second daemon refuses the store, as with a shared store_directory, or the share stays pending.
--control mounts a separate directory for each device.
"""

import glob
import os
import subprocess
import sys

import lib


def run_scenario(world):
    ana, ben = (world.add(name, machine=name) for name in ("ana", "ben"))
    world.add("cleo", machine="cleo", quota="1 kB")
    assert world.converge()
    for node in (ana, ben):
        export_directory = f"{world.dir}/nas/" + (node.name if "--control" in sys.argv else "export")
        node.stop()
        lib.sh(f"mkdir -p {export_directory} && mount --bind {export_directory} {node.data}/store")
        world.mounts.append(f"{node.data}/store")
        node.proc = subprocess.Popen(node.command("daemon"), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        assert lib.wait(lambda: node.proc.poll() is not None or node.state() == "ready", 30)
    assert ana.state()
    file_id = ana.share(saved=10)
    assert file_id, ana.last
    copy_count = len(glob.glob(f"{world.dir}/nas/*/{file_id}.copy"))
    world.expect(file_id not in world.saved or copy_count >= 2, "a saved share has two physical copies", copy_count)


lib.run(run_scenario, sys.argv[1], os.environ.get("RECORD_DIRECTORY"))
