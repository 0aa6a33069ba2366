"""A holder whose store volume stops answering, as a disconnected hard mount does, counts as a copy indefinitely.

Steps: bob's store is on a FUSE mount (bindfs). alice and bob pin a saved file; carol and dave have room. All repair
delays are 5 s and `scrub_interval` is 2 s. The FUSE server gets SIGSTOP. After 90 s, alice's machine dies and carol
fetches the file.
Promise: S8, S11, and docs/durability.md, Repair ("The store's volume is disconnected: after the lower of the two
delays, the device withdraws its copies, and the other holders replace them").
Expected: another device pins the file within 90 s, and carol's fetch succeeds.
--control: the FUSE server gets SIGKILL, so that I/O fails instead of blocking.
"""

import os
import signal
import subprocess
import sys

import lib

IS_CONTROL = "--control" in sys.argv


def run_scenario(world):
    backing_directory, store_path = world.dir + "/backing", world.dir + "/nas"
    lib.sh(f"mkdir {backing_directory} {store_path}")
    server = subprocess.Popen(["bindfs", "-f", backing_directory, store_path])
    try:
        assert lib.wait(lambda: os.path.ismount(store_path), 10)
        world.mounts.append(store_path)
        world.settings.update(repair_delay="5s", storage_repair_delay="5s", scrub_interval="2s")
        alice = world.add("alice", machine="alice", storage_role="storage")
        bob = world.add("bob", machine="bob", storage_role="storage", store_directory=store_path)
        carol, dave = [world.add(name, machine=name) for name in ("carol", "dave")]
        assert world.converge()
        file_id = alice.share(lib.MB)
        assert file_id in world.saved and world.converge() and os.path.exists(f"{backing_directory}/{file_id}.copy")
        assert world.holders(file_id) == [alice]
        server.send_signal(signal.SIGKILL if IS_CONTROL else signal.SIGSTOP)
        seconds = lib.wait(lambda: carol.has_copy(file_id) or dave.has_copy(file_id), 90, 1)
        world.say(
            "alice's at-risk:", alice.get("at-risk"), "| bob's warnings:", bob.get("status", limit=5).get("warnings")
        )
        world.say("alice's status:", alice.cli("status")[1:])
        world.expect(seconds, "bob's pin is replaced", seconds)
        alice.destroy()
        reply = carol.fetch(file_id, timeout=25)
        world.expect(not lib.err(reply), "the file survives the later loss of alice's machine", reply.get("error"))
    finally:
        server.kill()
        server.wait()


lib.run(run_scenario, sys.argv[1])
