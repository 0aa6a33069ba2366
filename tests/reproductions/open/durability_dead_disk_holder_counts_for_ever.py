"""A holder whose disk has failed, while its daemon keeps running, counts as a copy indefinitely and is never replaced.

Steps: bob's data directory (with the default store) is on its own ext4 volume. alice and bob pin a saved file; carol
and dave have room. All repair delays are 5 s and `scrub_interval` is 2 s. bob's volume fails (the ext4 shutdown ioctl:
all I/O returns EIO). After 90 s, alice's machine dies and carol fetches the file.
Promise: S8 (an emptied or damaged holder is replaced), S9, S11 (`at-risk`), and docs/durability.md, Repair ("The
store's volume is disconnected: after the lower of the two delays ... the other holders replace them").
Expected: another device pins the file within 90 s, and carol's fetch succeeds.
--control: only bob's store is on the volume that fails.
"""

import fcntl
import os
import struct
import sys

import lib

IS_CONTROL = "--control" in sys.argv
EXT4_IOC_SHUTDOWN, NOLOGFLUSH = 0x8004587D, 2


def run_scenario(world):
    world.settings.update(repair_delay="5s", storage_repair_delay="5s", scrub_interval="2s")
    alice, bob = [world.add(name, machine=name, storage_role="storage") for name in ("alice", "bob")]
    carol, dave = [world.add(name, machine=name) for name in ("carol", "dave")]
    bob.stop()
    image_path, volume = world.dir + "/image", bob.data + "/store" if IS_CONTROL else bob.home
    lib.sh(f"mkfs.ext4 -q -d {volume} {image_path} 100M >/dev/null && mount -o loop {image_path} {volume}")
    world.mounts.append(volume)
    assert bob.start() and world.converge()
    file_id = alice.share(lib.MB)
    assert file_id in world.saved and world.converge() and world.holders(file_id) == [alice, bob]
    descriptor = os.open(volume, os.O_RDONLY)
    fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", NOLOGFLUSH))
    os.close(descriptor)
    assert not bob.has_copy(file_id)
    seconds = lib.wait(lambda: carol.has_copy(file_id) or dave.has_copy(file_id), 90, 1)
    world.say("alice's at-risk:", alice.get("at-risk"), "| bob's state:", bob.state())
    world.say("alice's status FILE:", alice.cli("status", file_id)[1:], "| alice's status:", alice.cli("status")[1:])
    world.expect(seconds, "bob's pin is replaced", seconds)
    alice.destroy()
    reply = carol.fetch(file_id, timeout=25)
    world.expect(not lib.err(reply), "the file survives the later loss of alice's machine", reply.get("error"))


lib.run(run_scenario, sys.argv[1])
