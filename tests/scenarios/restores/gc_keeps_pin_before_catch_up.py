"""After a restore of the data directory, `gc` deletes a pinned copy if the device has not caught up yet.

Steps: cleo (store outside the data directory) has the file as cache when her backup is made. She then takes over a
pin. Her data directory is restored, and she runs `gc` while the other machines are off. The other holder's disk dies.
Promises: S14, O8, S20, B16. Expected: the copy stays, and the saved file can be fetched.
--control leaves out the restore.
"""

import os
import shutil
import sys

import lib

IS_CONTROL = "--control" in sys.argv


def run_scenario(world):
    store = f"{world.dir}/cleo-store"
    os.mkdir(store)
    ana, ben = [world.add(name, machine=name) for name in ("ana", "ben")]
    cleo = world.add("cleo", machine="cleo", store_directory=store)
    assert world.converge() and cleo.cli("drain")[0] == 0
    file_id = ana.share()
    assert world.saved and world.converge()
    assert not lib.err(cleo.fetch(file_id, path=f"{cleo.out}/cut.mov", keep=True))
    assert cleo.cli("drain", "--cancel")[0] == 0
    cleo.stop()
    lib.sh(f"cp -a {cleo.data} {world.dir}/backup")
    assert cleo.start()
    assert ben.cli("drain", "--timeout", "60")[0] == 0
    assert ben.cli("gc")[0] == 0 and not ben.has_copy(file_id)
    assert cleo.get("status")["pinned_bytes"] > 0 and world.converge()
    os.unlink(f"{cleo.out}/cut.mov")
    for node in (cleo, ben, ana):
        node.stop()
    if not IS_CONTROL:
        lib.sh(f"rm -r {cleo.data} && cp -a {world.dir}/backup {cleo.data}")
    assert cleo.start(ready=False)
    world.say("gc:", cleo.cli("gc"))
    world.expect(os.path.exists(f"{store}/{file_id}.copy"), "`gc` leaves the pinned copy")
    shutil.rmtree(f"{ana.data}/store")
    assert ana.start(ready=False) and ben.start()
    reply = ben.fetch(file_id, timeout=8 if world.failures else 40)
    world.expect(not lib.err(reply), "the saved file survives the loss of one store", reply.get("error"))


lib.run(run_scenario, sys.argv[1])
