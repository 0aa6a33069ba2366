"""A file without pins is never repaired from a seeded output if the output's device has no room for a pin.

Steps: alice and bob pin a saved file. carol, whose `quota` is smaller than the file, fetches it and seeds the output.
admin and dave are online with empty, unlimited stores. The machines of alice and bob die (`repair_delay` is 5 s).
After 100 s carol deletes her output, and dave fetches the file.
Promise: S10 (with no pin left, a cached copy or output becomes one), S8 (silent holders are replaced).
Expected: a device with room pins the file, so dave's fetch succeeds.
--control: carol has room.
"""

import os
import sys

import lib

IS_CONTROL = "--control" in sys.argv


def run_scenario(world):
    world.settings.update(repair_delay="5s")
    admin, carol, dave = [world.add(name, machine=name, quota="1 MB") for name in ("admin", "carol", "dave")]
    alice, bob = [world.add(name, machine=name) for name in ("alice", "bob")]
    assert world.converge()
    file_id = alice.share(2 * lib.MB)
    assert file_id in world.saved
    output_path = carol.out + "/cut.mov"
    assert not lib.err(carol.fetch(file_id, path=output_path, keep=True)) and world.converge()
    alice.destroy()
    bob.destroy()
    for node in [admin, dave] + ([carol] if IS_CONTROL else []):
        node.stop()
        node.configure(quota="unlimited")
        assert node.start()
    assert lib.wait(lambda: carol.device_id in str(admin.get("seeders", file=file_id)), 20)
    seconds = lib.wait(lambda: len(world.holders(file_id)) >= 2, 100, 1)
    world.expect(
        seconds,
        "the file is stored on two machines again",
        [file["copy_count"] for file in admin.get("at-risk")["files"]],
    )
    os.unlink(output_path)
    reply = dave.fetch(file_id, timeout=10)
    world.expect(not lib.err(reply), "the file survives the deletion of the output", reply)


lib.run(run_scenario, sys.argv[1])
