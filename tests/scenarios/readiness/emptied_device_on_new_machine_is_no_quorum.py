"""A storage device without its database counts as a quorum once its machine ID changes, so a retracted cut is fetched.

Steps:
1. cleo seeds a cut, and stops her daemon. ben retracts it, and the four other devices have that retraction.
2. The site of cleo and of vault, the only storage device, is cut off. vault loses `entries.redb`, and has
   another machine ID, as after the replacement of its system disk. Both daemons start.
3. cleo fetches the cut by name.

Promises: L3, L4, L6.
Expected: cleo is not `ready`, and the fetch fails.
--control keeps the machine ID.
"""

import os
import sys

import lib


def run_scenario(world):
    ana, ben, _dan = (world.add(name, machine=name) for name in ("ana", "ben", "dan"))
    cleo = world.add("cleo", machine="cleo", site="paris")
    vault = world.add("vault", machine="vault", site="paris", storage_role="storage")
    assert world.converge()
    cut_id = ben.share(name="cut.mov")
    assert cut_id in world.saved and not lib.err(cleo.post("seed", file=cut_id)) and world.converge()
    cleo.stop()
    assert ben.post("retract", file=cut_id)["is_propagated"]
    assert world.converge() and cut_id not in ana.ids()
    vault.stop()
    os.unlink(vault.data + "/entries.redb")
    if "--control" not in sys.argv:
        vault.configure(machine="vault-2")
    world.cut([cleo, vault])
    assert cleo.start(ready=False) and vault.start(ready=False)
    lib.wait(lambda: cleo.state() == "ready", 50)
    result = cleo.cli("fetch", "cut.mov", "--output", cleo.out + "/cut.mov", "--timeout", "10")
    is_written = os.path.exists(cleo.out + "/cut.mov")
    world.expect(not is_written, "the retracted cut is not fetched", cleo.state(), vault.state(), result)


lib.run(run_scenario, sys.argv[1])
