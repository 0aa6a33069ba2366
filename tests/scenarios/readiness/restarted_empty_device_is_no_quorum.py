"""A storage device that has lost its database, copied a stale index and restarted counts as a quorum.

Steps:
1. cleo seeds a cut, and stops her daemon. ben retracts it, and the other devices have that retraction.
2. The site of cleo and of vault, the only storage device, is cut off. vault loses `entries.redb`. Both daemons start.
3. vault copies the index of cleo, and restarts. cleo fetches the cut by name.

Promises: L3, L4, L6 (an old or empty disk revives nothing).
Expected: cleo is not `ready`, and the fetch fails.
--control keeps the database of vault.
"""

import os
import sys

import lib


def run_scenario(world):
    _ana, ben, _dan = (world.add(name, machine=name) for name in ("ana", "ben", "dan"))
    cleo = world.add("cleo", machine="cleo", site="paris")
    vault = world.add("vault", machine="vault", site="paris", storage_role="storage")
    cut_id = ben.share(name="cut.mov")
    assert cut_id in world.saved and not lib.err(cleo.post("seed", file=cut_id)) and world.converge()
    cleo.stop()
    assert ben.post("retract", file=cut_id)["is_propagated"] and world.converge()
    vault.stop()
    if "--control" not in sys.argv:
        os.unlink(vault.data + "/entries.redb")
    world.cut([cleo, vault])
    assert cleo.start(ready=False) and vault.start(ready=False)
    assert lib.wait(lambda: vault.get("status")["index_digest"] == cleo.get("status")["index_digest"], 60)
    vault.stop()
    assert vault.start(ready=False)
    lib.wait(lambda: cleo.state() == "ready", 40)
    result = cleo.cli("fetch", "cut.mov", "--output", cleo.out + "/cut.mov", "--timeout", 10)
    world.expect(not os.path.exists(cleo.out + "/cut.mov"), "the retracted cut is not fetched", cleo.state(), result)


lib.run(run_scenario, sys.argv[1])
