"""After a version is lost, `share --replaces NAME` forks the stack, so `fetch --latest` fails on release 62e5c46.

Steps:
1. ana saves version 1 of cut.mov. She shares version 2, and her store is emptied before it is saved, so it fails.
2. ana shares the cut again with `--replaces cut.mov`, and it is saved.
3. cleo, who runs release 62e5c46, runs `fetch cut.mov --latest`.

Promises: F16 (all members see one order), F17, O9.
Expected: cleo gets the new version, as she does if ana runs 62e5c46.
--control names the full ID of version 2 in `--replaces`.
"""

import os
import shutil
import sys

import lib


def run_scenario(world):
    ana = world.add("ana", machine="ana", lan_rate_limit="100 kB/s")
    ben = world.add("ben", machine="ben")
    new_binary, old_binary = world.binary, os.environ["REELSWARM_EARLIER_BINARY"]
    world.binary = old_binary
    cleo = world.add("cleo", machine="cleo")
    world.binary = new_binary
    first_id = ana.share(50_000, name="cut.mov")
    lost_id = ana.share(4_000_000, saved=0, name="cut.mov", replaces=first_id)
    assert first_id in world.saved and lib.wait(lambda: lost_id in ben.ids(), 20, 0.05)
    ana.stop()
    assert world.holders(lost_id) == [ana]
    shutil.rmtree(ana.data + "/store")
    ana.configure(lan_rate_limit="unlimited")
    assert ana.start() and ana.wait_saved(lost_id, 90)["state"] == "failed" and world.converge()
    lib.wait(lambda: len(ana.get("versions", file=first_id)["versions"]) == 1, 5)
    new_id = ana.share(60_000, name="cut.mov", replaces=lost_id if "--control" in sys.argv else "cut.mov")
    assert new_id in world.saved and world.converge()

    world.binary, path = old_binary, cleo.out + "/cut.mov"
    result = cleo.cli("fetch", "cut.mov", "--latest", "--output", path, "--timeout", 20)
    is_delivered = result[0] == 0 and lib.sha(path) == world.files[new_id]["sha"]
    world.expect(is_delivered, "--latest delivers the new version on the earlier release", result)


lib.run(run_scenario, sys.argv[1])
