"""A device that has joined with the current build, but whose daemon has not run yet, is reported as running release
0.1.0. `doctor` then fails on every device, and `remove` exits 1.

Steps (docs/guide-admins.md, "When an editor leaves"), in a group of three devices:
1. ben runs `invite --device`, and the archive device runs `join`. Its daemon does not start yet.
2. ana runs `remove --device ID --keep-admitted` for ben's machine, and `doctor`.

Promises: M14, M8, O10 (`doctor` names outdated devices). Expected: both commands exit 0, and no device is outdated.
--control runs the daemon of the archive device once before step 2.
"""

import json
import sys

import lib

IS_CONTROL = "--control" in sys.argv


def run_scenario(world):
    ana, ben, cleo = [world.add(name, machine=name) for name in ("ana", "ben", "cleo")]
    assert world.converge()
    archive = lib.Node(world, "archive", "ben", 1)
    archive.ns = ana.ns
    token = ben.post("invite", invitee="device")["token"]
    assert archive.cli("join", token, "--site", "london", "--listen", f"{ana.ip}:26001")[0] == 0
    if IS_CONTROL:
        world.nodes.append(archive)
        assert archive.start() and world.converge()
        archive.stop()
    assert lib.wait(lambda: ana.get("status")["device_count"] == 4, 20) and world.converge()
    result = ana.cli("remove", "--device", ben.device_id, "--keep-admitted")
    world.expect(result[0] == 0, "`remove` exits 0", result)
    for node in (ana, cleo):
        exit_code, output, _ = node.cli("doctor", "--json")
        errors = [check["message"] for check in json.loads(output)["checks"] if check["severity"] == "error"]
        world.expect(exit_code == 0, f"`doctor` exits 0 on {node.name}", errors)


lib.run(run_scenario, sys.argv[1])
