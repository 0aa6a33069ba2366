"""A storage device whose database alone was rolled back counts as a quorum, so a laptop fetches a retracted cut.

Steps:
1. cleo seeds a cut, and stops her daemon. The database of vault, the only storage device, is backed up.
2. ben retracts the cut, and vault has that retraction.
3. The site of cleo and vault is cut off. vault gets its earlier database. Both daemons start, and cleo fetches the cut.

Promises: L3, L4, L6. Expected: the fetch fails.
--control keeps the database. --rsync restores the data directory in place, which skips the unchanged identity file.
--snapshot also rolls back `commit-count` without a trace, as a block-level rollback does.
"""

import os
import sys

import lib
from steps import restore_in_place


def run_scenario(world):
    _ana, ben, _dan = (world.add(name, machine=name) for name in ("ana", "ben", "dan"))
    cleo = world.add("cleo", machine="cleo", site="paris")
    vault = world.add("vault", machine="vault", site="paris", storage_role="storage")
    cut_id = ben.share(name="cut.mov")
    assert cut_id in world.saved and not lib.err(cleo.post("seed", file=cut_id)) and world.converge()
    cleo.stop()
    vault.stop()
    lib.sh(f"cp -a {vault.data} {vault.home}/backup")
    assert vault.start() and ben.post("retract", file=cut_id)["is_propagated"] and world.converge()
    vault.stop()
    restore_in_place(f"{vault.home}/backup", vault.data)
    world.cut([cleo, vault])
    assert cleo.start(ready=False) and vault.start(ready=False)
    lib.wait(lambda: cleo.state() == "ready", 40)
    result = cleo.cli("fetch", "cut.mov", "--output", cleo.out + "/cut.mov", "--timeout", 10)
    world.expect(not os.path.exists(cleo.out + "/cut.mov"), "the retracted cut is not fetched", result)


lib.run(run_scenario, sys.argv[1])
