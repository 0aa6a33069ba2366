"""After a restore of only the database, or a block-level rollback, `gc` before the catch-up deletes a pinned copy.

Steps:
1. cleo has a file as cache when her database is backed up. She then takes over ben's pin.
2. Her database is restored, and she runs `gc` while the other machines are off.

Promises: S14, S20. Expected: the copy stays. --control leaves out the restore.
"""

import shutil
import sys

import lib


def run_scenario(world):
    ana, ben, cleo = (world.add(name, machine=name) for name in ("ana", "ben", "cleo"))
    assert world.converge() and ben.cli("drain")[0] == 0
    file_id = ana.share()
    assert file_id in world.saved and world.converge()
    assert ben.cli("drain", "--cancel")[0] == 0 and cleo.cli("drain", "--timeout", 60)[0] == 0
    assert cleo.cli("drain", "--cancel")[0] == 0
    cleo.stop()
    shutil.copyfile(f"{cleo.data}/entries.redb", f"{world.dir}/backup")
    assert cleo.start()
    assert ben.cli("drain", "--timeout", 60)[0] == 0 and cleo.get("status")["pinned_bytes"] > 0 and world.converge()
    for node in (cleo, ben, ana):
        node.stop()
    if "--control" not in sys.argv:
        shutil.copyfile(f"{world.dir}/backup", f"{cleo.data}/entries.redb")
        # As after a block-level rollback, nothing shows the restore.
        lib.sh(f"rm -f {cleo.data}/commit-count")
    assert cleo.start(ready=False) and lib.wait(lambda: cleo.state() == "isolated", 60)
    result = cleo.cli("gc")
    world.expect(result[0] == 0 and cleo.has_copy(file_id), "`gc` leaves the pinned copy", result)
    assert ana.start(ready=False) and ben.start()
    world.expect(lib.wait(lambda: cleo.get("status")["pinned_bytes"] > 0, 20), "the copy is a pin again")


lib.run(run_scenario, sys.argv[1])
