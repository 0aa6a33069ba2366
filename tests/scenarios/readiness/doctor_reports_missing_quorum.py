"""`doctor` says "no other device answers; check the network" while it reaches devices and only lacks a quorum.

Steps:
1. A group has four devices. All stop, and dan's stays off.
2. The other three are restored from backups of their data directories, and start.
3. Once they are `isolated`, ana runs `doctor`.

Promises: O10 (each problem and its correction), O8. The correction is in CHANGELOG.md: start or remove dan's device.
Expected: the device is ready, or `doctor` does not claim that no other device answers. --control starts dan's too.
"""

import sys

import lib
import steps


def run_scenario(world):
    nodes = [steps.add_device(world, name) for name in ("ana", "ben", "cleo", "dan")]
    assert world.converge()
    for node in nodes:
        node.stop()
    for node in nodes if "--control" in sys.argv else nodes[:3]:
        lib.sh(f"cp -a {node.data} {node.home}/backup && rm -r {node.data} && mv {node.home}/backup {node.data}")
        assert node.start(ready=False)
    world.converge(limit=35)
    lines = [line for line in nodes[0].cli("doctor")[1].splitlines() if "answer" in line]
    assert any("dialed devices" in line and " 0 of " not in line for line in lines), lines
    world.expect("no other device answers" not in str(lines), "`doctor` names the actual problem", lines)


lib.run(run_scenario, sys.argv[1])
