"""A storage device that was restored from a backup counts as a quorum, so a stale laptop fetches a retracted cut.

Steps:
1. cleo seeds a cut, and she and eve stop their daemons. vault, the only storage device, is backed up.
2. ben retracts the cut, and the four running devices, vault among them, have that retraction.
3. The site of cleo, eve and vault is cut off. vault is restored. The three daemons start, and cleo fetches the cut.

Promises: L3, L4, L6 (a restored disk revives nothing).
Expected: cleo is not `ready`, and the fetch fails.
--control does not restore the backup.
"""

import os
import sys

import lib

IS_CONTROL = "--control" in sys.argv


def run_scenario(world):
    _ana, ben, _dan = (world.add(name, machine=name) for name in ("ana", "ben", "dan"))
    cleo = world.add("cleo", machine="cleo", site="paris")
    eve = world.add("eve", machine="eve", site="paris")
    vault = world.add("vault", machine="vault", site="paris", storage_role="storage")
    assert world.converge()
    cut_id = ben.share()
    assert cut_id in world.saved and not lib.err(cleo.post("seed", file=cut_id)) and world.converge()
    cleo.stop()
    eve.stop()
    vault.stop()
    lib.sh(f"cp -a {vault.data} {vault.home}/backup")
    assert vault.start()
    assert ben.post("retract", file=cut_id)["is_propagated"]
    assert world.converge() and cut_id not in vault.ids()
    vault.stop()
    if not IS_CONTROL:
        lib.sh(f"rm -r {vault.data} && cp -a {vault.home}/backup {vault.data}")
    world.cut([cleo, eve, vault])
    assert all(node.start(ready=False) for node in (cleo, eve, vault))
    lib.wait(lambda: cleo.state() == "ready", 40)
    result = cleo.cli("fetch", world.files[cut_id]["name"], "--output", cleo.out + "/cut.mov", "--timeout", "10")
    is_written = os.path.exists(cleo.out + "/cut.mov")
    world.expect(not is_written, "the retracted cut is not fetched", cleo.state(), vault.state(), result)


lib.run(run_scenario, sys.argv[1], os.environ.get("RECORD_DIRECTORY"))
