"""A device that has lost its store fetches all of its former pins again, whatever its quota and free space.

Steps: vault pins 8 files of 5 MiB on a 200 MiB store volume. That drive fails. The operator sets `store_directory` to
an empty 32 MiB volume, sets `quota` to 12 MiB, and starts the daemon. Store size and free space are sampled for 40 s.
Promise: S17 (a store stays within `quota`), S15 (no volume fills; the reserve is 20%).
Expected: the new store never exceeds the quota by more than 1 MiB of metadata, and half of the reserve stays free.
--control: the small volume and quota are set on a device that has no former pins; repair fills it.
"""

import contextlib
import glob
import os
import shutil
import sys
import time

import lib

IS_CONTROL = "--control" in sys.argv
QUOTA_MIB, VOLUME_MIB = 12, 32


def mount_volume(world, name, size_mib):
    path = f"{world.dir}/{name}"
    os.mkdir(path)
    lib.sh(f"mount -t tmpfs -o size={size_mib}m tmpfs {path}")
    world.mounts.append(path)
    return path


def measure_store_mib(directory):
    total_bytes = 0
    for path in glob.glob(directory + "/*.copy"):
        with contextlib.suppress(FileNotFoundError):
            total_bytes += os.stat(path).st_blocks * 512
    return round(total_bytes / lib.MB, 1)


def run_scenario(world):
    old_volume, new_volume = mount_volume(world, "old", 200), mount_volume(world, "new", VOLUME_MIB)
    alice = world.add("alice", machine="m1")
    vault = world.add("vault", machine="m2", store_directory=old_volume)
    carol = world.add("carol", machine="m3", quota="1 MiB")
    assert world.converge()
    file_ids = [alice.share(5 * lib.MB) for _ in range(8)]
    assert world.saved == file_ids and measure_store_mib(old_volume) >= 40
    vault.stop()
    node = carol if IS_CONTROL else vault
    node.stop()
    node.configure(store_directory=new_volume, quota=f"{QUOTA_MIB} MiB")
    assert node.start()
    if IS_CONTROL:
        assert not lib.err(alice.post("remove", member="vault"))
    samples = []
    for _ in range(80):
        samples.append((measure_store_mib(new_volume), round(shutil.disk_usage(new_volume).free / lib.MB, 1)))
        time.sleep(0.5)
    world.say("(store MiB, free MiB) every 5 s:", samples[::10])
    world.expect(max(size for size, _ in samples) <= QUOTA_MIB + 1, f"the store stays within {QUOTA_MIB} MiB")
    world.expect(min(free for _, free in samples) >= VOLUME_MIB / 10, "half of the 20% reserve stays free")


lib.run(run_scenario, sys.argv[1])
