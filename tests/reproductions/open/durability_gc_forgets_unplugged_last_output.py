"""`gc` forgets an output on an unplugged volume although the file has no pin, so the group never regains the file.

Steps: a saved file is pinned by alice and bob, and carol fetches it to an external volume, which she unplugs. The
store directories of alice and bob are emptied. Once carol's `at-risk` reports 0 copies, she runs `gc` and connects the
volume again.
Promise: S10 (with no pin left, an output becomes one, and `gc` spares it), F10 (an output returns with its volume).
Expected: alice can fetch the file within 60 s of the volume's return.
--control: no `gc`.
"""

import os
import sys

import lib

IS_CONTROL = "--control" in sys.argv


def run_scenario(world):
    alice, bob = [world.add(name, machine=name, scrub_interval="2s") for name in ("alice", "bob")]
    carol = world.add("carol", machine="carol", scrub_interval="2s", quota="1 kB")
    assert world.converge()
    file_id = alice.share(lib.MB)
    assert file_id in world.saved
    carol.stop()
    carol.configure(quota="unlimited")
    assert carol.start()
    drive_path, mount_point = world.dir + "/drive", world.dir + "/Media"
    lib.sh(
        f"mkdir {drive_path} {mount_point} && mount -t tmpfs -o size=50m tmpfs {drive_path} && "
        f"mount --bind {drive_path} {mount_point}"
    )
    world.mounts += [drive_path, mount_point]
    assert not lib.err(carol.fetch(file_id, path=mount_point + "/cut.mov", keep=True))

    def is_carol_listed():
        return carol.device_id in str(carol.get("seeders", file=file_id))

    assert lib.wait(is_carol_listed, 20)
    lib.sh(f"umount -l {mount_point}")
    assert lib.wait(lambda: not is_carol_listed(), 70) and not carol.has_copy(file_id)
    for node in (alice, bob):
        os.unlink(f"{node.data}/store/{file_id}.copy")
    assert lib.wait(lambda: [file["copy_count"] for file in carol.get("at-risk")["files"]] == [0], 40, 1)
    world.say("carol's at-risk reports 0 copies")
    if not IS_CONTROL:
        world.say("gc:", carol.cli("gc"))
    lib.sh(f"mount --bind {drive_path} {mount_point}")
    reply = alice.fetch(file_id, timeout=60)
    world.expect(not lib.err(reply), "the file can be fetched after the volume has returned", reply)


lib.run(run_scenario, sys.argv[1])
