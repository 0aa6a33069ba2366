"""`remove` of an admin reports is_propagated although no other disk has it; the removed admin then gets new keys.

Steps:
1. The volumes of ben and cleo fill up. ana shares 40 small files, whose entries use up their databases' free pages.
2. ana removes the admin tom, whose laptop is stolen. If is_propagated is true, her laptop goes off.
3. ben and cleo stop their daemons, free the space and start again. ben shares a cut, and tom fetches it.

Promises: L7 (`remove` waits for another device to store the change, else is_propagated is false), M6, S21.
Expected: is_propagated is false, or tom cannot fetch the cut.
--control makes tom a regular member, whose removal ana's own key signs.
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
    ana, tom = world.add("ana", machine="ana"), world.add("tom", admin=not IS_CONTROL, machine="tom")
    peers = [world.add(name, machine=name, volume_mb=48) for name in ("ben", "cleo")]
    assert world.converge()
    tom.stop()
    for peer in peers:
        subprocess.run(f"head -c 64M /dev/zero > {peer.home}/render.tmp", shell=True, stderr=subprocess.DEVNULL)
    for _ in range(SHARE_COUNT):
        assert ana.share(size=1000, saved=0), ana.last
        time.sleep(0.2)
    exit_code, stdout, stderr = ana.cli("--json", "remove", "tom", "--force")
    assert exit_code == 0, stderr
    is_propagated = json.loads(stdout)["is_propagated"]
    world.say(f"{is_propagated=}")
    if not is_propagated:
        return
    ana.stop()
    for peer in peers:
        peer.stop()
        os.unlink(f"{peer.home}/render.tmp")
    lib.parallel(lambda node: node.start(ready=False), [*peers, tom])
    assert world.converge(peers)
    cut_id = peers[0].share(saved=0)
    assert cut_id, peers[0].last
    reply = tom.fetch(cut_id, timeout=15)
    world.expect(lib.err(reply), "the removed admin cannot fetch a later share", reply)


lib.run(run_scenario, sys.argv[1], os.environ.get("RECORD_DIRECTORY"))
