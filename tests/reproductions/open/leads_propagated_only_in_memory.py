"""`retract` reports is_propagated although no other device has stored the retraction; the file then comes back.

Steps:
1. ana shares a file, and it is saved. The volumes of ben and cleo fill up.
2. ana shares 40 small files, whose entries use up the free pages of both entry databases.
3. ana retracts the first file. If is_propagated is true, her laptop goes off.
4. ben and cleo stop their daemons with SIGTERM, free the space, start again, and fetch the file by name.

Promises: L7 (`retract` waits for another device to store the change, else is_propagated is false), S21, L6.
Expected: is_propagated is false, or the file stays retracted.
--control leaves the volumes with free space.
"""

import json
import os
import subprocess
import sys
import time

import lib

IS_CONTROL = "--control" in sys.argv
SHARE_COUNT = 40


def run_scenario(world):
    ana = world.add("ana", machine="ana")
    peers = [world.add(name, machine=name, volume_mb=48) for name in ("ben", "cleo")]
    assert world.converge()
    file_id = ana.share()
    assert file_id in world.saved and world.converge()
    name = world.files[file_id]["name"]
    for peer in peers:
        size = "1k" if IS_CONTROL else "64M"
        subprocess.run(f"head -c {size} /dev/zero > {peer.home}/render.tmp", shell=True, stderr=subprocess.DEVNULL)
    for _ in range(SHARE_COUNT):
        assert ana.share(size=1000, saved=0), ana.last
        time.sleep(0.2)
    exit_code, stdout, stderr = ana.cli("--json", "retract", file_id)
    assert exit_code == 0, stderr
    is_propagated = json.loads(stdout)["is_propagated"]
    world.say(f"{is_propagated=} {stderr=}")
    if not is_propagated:
        return
    time.sleep(5)
    ana.stop()
    for peer in peers:
        peer.stop()
    for peer in peers:
        os.unlink(f"{peer.home}/render.tmp")
        assert peer.start(ready=False)
    assert world.converge()
    result = peers[0].cli("fetch", name, "--output", peers[0].out + "/cut.mov", "--timeout", "10")
    world.expect(result[0] == 6 and file_id not in peers[0].ids(), "the propagated retraction stays in force", result)


lib.run(run_scenario, sys.argv[1], os.environ.get("RECORD_DIRECTORY"))
