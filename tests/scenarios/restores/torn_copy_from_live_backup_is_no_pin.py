"""A store backup that was taken while the daemon ran restores a copy with holes, which counts as a pin.

Steps:
1. ana shares a file. ben's device (the only one with room) stores the replica at 1 MB/s.
2. Meanwhile a backup reads each file of ben's data directory sequentially until EOF, as cp and dd do. It reads the
   first half of the copy before the replica completes, and the rest afterwards. The share becomes `saved`.
3. ben's data directory is replaced by the backup, and his daemon starts.
4. After 75 s (more than one presence check), `status FILE` and `at-risk` are read on cleo's device.
5. ana's machine is destroyed, and cleo fetches the file.

Promises: O8 (a restored backup needs no step), S20 (a restored disk announces only what it has), S11, B16.
Expected: at step 4 ben has repaired his copy, so that step 5 succeeds, or `at-risk` lists the file.
--control takes the same backup after the share is saved.
"""

import glob
import os
import shutil
import sys
import time

import lib

IS_CONTROL = "--control" in sys.argv
SIZE_BYTES = 4 * lib.MB


def back_up_directory(source, target, pause_function):
    """Copies files in name order. Calls pause_function in the middle of each .copy file."""
    for parent, _, names in sorted(os.walk(source)):
        os.makedirs(os.path.join(target, os.path.relpath(parent, source)), exist_ok=True)
        for path in filter(os.path.isfile, (os.path.join(parent, name) for name in sorted(names))):
            with (
                open(path, "rb", buffering=0) as reader,
                open(os.path.join(target, os.path.relpath(path, source)), "wb") as writer,
            ):
                writer.write(reader.read(SIZE_BYTES // 2))
                if path.endswith(".copy"):
                    pause_function()
                shutil.copyfileobj(reader, writer)


def run_scenario(world):
    ana = world.add("ana", machine="ana")
    ben = world.add("ben", machine="ben", lan_rate_limit="1 MB/s")
    cleo = world.add("cleo", machine="cleo", quota="1 kB")
    assert world.converge()
    file_id = ana.share(SIZE_BYTES, saved=0)
    assert lib.wait(lambda: glob.glob(ben.data + "/store/*.copy"), 30, 0.05)
    time.sleep(0.5)

    def wait_until_saved():
        return ana.wait_saved(file_id, 60)["state"] == "saved"

    assert not IS_CONTROL or wait_until_saved()
    back_up_directory(ben.data, world.dir + "/backup", wait_until_saved)
    assert wait_until_saved()
    ben.stop()
    shutil.rmtree(ben.data)
    shutil.copytree(world.dir + "/backup", ben.data)
    assert ben.start()
    lib.wait(lambda: ben.hash_copy(file_id) == ana.hash_copy(file_id) and ben.has_copy(file_id), 75, 1)
    at_risk_ids = cleo.ids("at-risk")
    world.say(
        "copies_by_site:",
        cleo.get("share", file=file_id)["copies_by_site"],
        "at-risk:",
        len(at_risk_ids),
        "ben's ciphertext is intact:",
        ben.hash_copy(file_id) == ana.hash_copy(file_id),
        "ben's warnings:",
        ben.get("status")["warnings"],
    )
    ana.destroy()
    reply = cleo.fetch(file_id, timeout=30)
    world.expect(
        file_id in at_risk_ids or not lib.err(reply),
        "a file that is not at risk survives one crash",
        reply.get("error"),
    )


lib.run(run_scenario, sys.argv[1])
