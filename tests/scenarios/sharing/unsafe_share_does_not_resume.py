"""A share must not resume if a nonce could seal a second plaintext, or the source is not the one that was shared.

Steps: ben fetches a share, and ana's daemon is killed during its sealing. Before its next start:
- rewritten: a byte that was not sealed yet changes, and the mtime is restored.
- corrupted: a sealed byte changes on the unmounted drive, so that all metadata stays.
- deleted: the source is deleted.
- restored: the data directory is replaced by a copy.
- rolled_back: the database returns to its state at the start of sealing, without a sign of a restore.
- foreign: nothing changes, but the source is on FUSE, whose timestamps prove nothing.
Promises: S3, S4, I8.
Expected: each share fails with its reason, and the fetch exits 6 without an output.
"""

import os
import sys

import lib
from sealing import SOURCE_BYTES, attach_drive, start_fetch, wait_for_command, wait_for_pieces
from steps import add_device, mount_fuse, require, write_file

EXPECTED_REASONS = {
    "rewritten": "changed",
    "corrupted": "changed",
    "deleted": "No such file",
    "restored": "interrupted",
    "rolled_back": "older than the piece store",
    "foreign": "interrupted",
}


def flip_byte(path, offset):
    with open(path, "r+b", buffering=0) as file:
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ 1]), offset)
        os.fsync(file.fileno())


def run_case(world, ana, ben, drive, name):
    path, output_path = f"{drive.path}/{name}", f"{ben.out}/{name}"
    file_id = ana.post("share", path=f"{world.dir}/fuse/{name}" if name == "foreign" else path)["file_id"]
    if name == "rolled_back":
        ana.pause()
        lib.sh(f"cp {ana.data}/entries.redb {ana.data}/commit-count {world.dir}/")
        ana.resume()
    fetch = start_fetch(ana, ben, file_id, output_path)
    if name == "rolled_back":
        wait_for_pieces(ben, file_id, 4 * lib.MB)
        ana.stop()
    ana.kill()
    drive.speed_up()
    if name == "rewritten":
        status = os.stat(path)
        flip_byte(path, SOURCE_BYTES - 1)
        os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))
    elif name == "corrupted":
        with open(path, "rb") as source:
            prefix = source.read(64)
        drive.unmount()
        with open(drive.device_path, "rb") as device:
            flip_byte(drive.device_path, device.read().index(prefix))
        drive.mount()
    elif name == "deleted":
        os.unlink(path)
    elif name == "restored":
        lib.sh(f"cp -a {ana.data} {ana.data}.copy && rm -r {ana.data} && mv {ana.data}.copy {ana.data}")
    elif name == "rolled_back":
        lib.sh(f"cp {world.dir}/entries.redb {world.dir}/commit-count {ana.data}/")
    require(ana.start(), "ana is not ready")
    status = ana.get("share", file=file_id, should_wait=True, timeout_seconds=40)
    world.expect(status.get("state") == "failed" and EXPECTED_REASONS[name] in status["reason"], name, status)
    result = wait_for_command(fetch)
    world.expect(result[0] == 6 and not os.path.exists(output_path), "the fetch fails", result)
    world.expect(name in [share["name"] for share in ana.get("shares")["shares"]], "`shares` has the failure")


def run_scenario(world):
    ana, ben = (add_device(world, name) for name in ("ana", "ben"))
    require(world.converge(), "the daemons did not converge")
    with attach_drive(world) as drive:
        for name in EXPECTED_REASONS:
            lib.sh(f"find {drive.path} -type f -delete")
            write_file(f"{drive.path}/{name}", SOURCE_BYTES)
            drive.slow_down()
            if name == "foreign":
                with mount_fuse(["bindfs", "-f", drive.path], world.dir + "/fuse"):
                    run_case(world, ana, ben, drive, name)
            else:
                run_case(world, ana, ben, drive, name)


lib.run(run_scenario, sys.argv[1])
