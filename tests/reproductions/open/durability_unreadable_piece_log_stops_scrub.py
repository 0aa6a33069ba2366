"""One unreadable block in a copy's piece log aborts `scrub`, and that unusable copy still counts as a pin.

Steps: bob's store is on Btrfs (a loop device), which reports bit rot as EIO, as any drive reports a bad sector. alice
and bob pin two files. While bob is stopped, one byte of the image is changed in the piece log (the signed hashes after
the ciphertext) of the first copy, and one in the ciphertext of the second. bob starts and runs `scrub`, then restarts
with `scrub_interval = "2s"`. After 70 s of background scrubs, alice's machine dies and carol fetches the first file.
Promise: S9 (a corrupt or unreadable copy is withdrawn and refetched; `scrub` checks every piece), B16.
Expected: `scrub` exits 0 and reports the second file, and carol's fetch succeeds.
--control: the damage of the first copy is in its ciphertext too.
"""

import mmap
import os
import sys
import time

import lib

IS_CONTROL = "--control" in sys.argv


def read_sample(path, offset):
    with open(path, "rb") as file:
        file.seek(offset // 4096 * 4096 + 100)
        return file.read(64)


def run_scenario(world):
    image_path, store_path = world.dir + "/image", world.dir + "/store"
    mount_command = f"mount -o loop {image_path} {store_path}"
    lib.sh(
        f"truncate -s 300M {image_path} && mkfs.btrfs -q {image_path} >/dev/null && mkdir {store_path} && "
        f"{mount_command}"
    )
    world.mounts.append(store_path)
    alice, bob = world.add("alice", machine="m1"), world.add("bob", machine="m2", store_directory=store_path)
    carol = world.add("carol", machine="m3", quota="1 kB")
    assert world.converge()
    first_id, second_id = sorted(alice.share(4 * lib.MB) for _ in range(2))
    assert len(world.saved) == 2
    bob.stop()
    first_path, second_path = [f"{store_path}/{file_id}.copy" for file_id in (first_id, second_id)]
    log_offset = os.path.getsize(first_path) - 12000
    assert log_offset > 4 * lib.MB + 16384 + 8192
    samples = [read_sample(first_path, lib.MB if IS_CONTROL else log_offset), read_sample(second_path, lib.MB)]
    lib.sh(f"umount {store_path}")
    with open(image_path, "r+b") as file, mmap.mmap(file.fileno(), 0) as image:
        for sample in samples:
            offset = image.find(sample)
            assert offset >= 0
            while offset >= 0:
                image[offset] ^= 1
                offset = image.find(sample, offset)
    lib.sh(mount_command)
    assert bob.start()
    exit_code, stdout, _stderr = bob.cli("--json", "scrub")
    world.expect(exit_code == 0 and second_id in stdout, "`scrub` checks every copy", exit_code, stdout[-300:])
    bob.stop()
    bob.configure(scrub_interval="2s")
    assert bob.start()
    time.sleep(70)
    world.say(
        "at-risk:",
        alice.get("at-risk"),
        "| copies:",
        alice.get("share", file=first_id).get("copies"),
        "| bob's warnings:",
        bob.get("status").get("warnings"),
    )
    alice.destroy()
    reply = carol.fetch(first_id, timeout=20)
    world.expect(not lib.err(reply), "the file survives the loss of alice's machine", reply.get("error"))


lib.run(run_scenario, sys.argv[1])
