"""`remove` counts a retracted file's copy that a restored holder cannot decrypt or serve, and loses the file.

Steps:
1. vault has its store on a separate path. Its data directory is backed up.
2. ben shares a cut, which ben and vault pin, and retracts it.
3. vault's data directory is restored. Its store still has the ciphertext, and it announces the pin again.
4. ana removes ben without --force, and runs `recover`.

Promises: M7, S19, O8. Expected: `remove` exits 1, or the file stays recoverable.
--control does not restore the backup.
"""

import os
import sys

import lib
import steps


def run_scenario(world):
    ana = steps.add_device(world, "ana", quota="1 kB")
    steps.add_device(world, "dan", quota="1 kB")
    ben, store_directory = steps.add_device(world, "ben"), f"{world.dir}/raid"
    os.mkdir(store_directory)
    vault = steps.add_device(world, "vault", store_directory=store_directory)
    assert world.converge()
    vault.stop()
    lib.sh(f"cp -a {vault.data} {vault.home}/backup")
    assert vault.start()
    file_id, digest = steps.share_file(world, ben, "cut.mov")
    assert world.converge() and ben.post("retract", file=file_id)["is_propagated"] and world.converge()
    vault.stop()
    if "--control" not in sys.argv:
        lib.sh(f"rm -r {vault.data} && cp -a {vault.home}/backup {vault.data}")
    assert vault.start() and world.converge()
    output_path = f"{ana.out}/cut.mov"
    # The restored copy counts after its reread.
    is_removed = lib.wait(lambda: ana.cli("remove", "ben")[0] == 0, 15, 1)
    is_recovered = lib.wait(lambda: ana.cli("recover", file_id, "--output", output_path)[0] == 0, 10, 1)
    holds = is_recovered and lib.sha(output_path) == digest
    world.expect(holds, "the file is recoverable", f"is_removed={bool(is_removed)}", ana.cli("recover"))


lib.run(run_scenario, sys.argv[1], os.environ.get("RECORD_DIRECTORY"))
