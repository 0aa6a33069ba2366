"""After `rm -rf STORE && mkdir STORE`, the deleted pins still count, and nothing repairs them.

Steps:
1. ana and ben pin a saved file. ben has a configured store_directory on a volume that stays mounted.
2. The directory is deleted and created again while ben's daemon runs. The presence check runs each second.
3. After 15 s, ana's machine crashes, and cleo fetches the file.

Promises: S8, S9, S11.
Expected: as at 62e5c46, the copy is withdrawn and fetched again within seconds.
--control deletes only the content of the directory.
"""

import os
import sys

import lib


def run_scenario(world):
    store_directory = f"{world.dir}/raid"
    os.mkdir(store_directory)
    ana = world.add("ana", machine="ana")
    ben = world.add("ben", machine="ben", store_directory=store_directory, scrub_interval="1s")
    cleo = world.add("cleo", machine="cleo", quota="1 kB")
    assert world.converge()
    file_id = ana.share()
    assert file_id in world.saved
    if "--control" in sys.argv:
        lib.sh(f"rm -f {store_directory}/*")
    else:
        lib.sh(f"rm -rf {store_directory}; mkdir -p {store_directory}")
    is_repaired = lib.wait(lambda: os.path.exists(f"{store_directory}/{file_id}.copy"), 15)
    world.expect(
        is_repaired or file_id in ana.ids("at-risk"),
        "the deleted copy is repaired or reported",
        ana.cli("at-risk"),
        ben.get("status").get("warnings"),
    )
    ana.share(saved=3)
    ana.destroy()
    reply = cleo.fetch(file_id, timeout=5)
    world.expect(not lib.err(reply), "the saved share survives a later crash", reply.get("error"))


lib.run(run_scenario, sys.argv[1], os.environ.get("RECORD_DIRECTORY"))
