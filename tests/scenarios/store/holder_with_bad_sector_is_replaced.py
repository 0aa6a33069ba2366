"""A holder whose drive keeps damaging the same sector is never replaced, and one crash then loses the saved file.

Steps:
1. ben's store is ext4 on a drive that this script emulates with FUSE. ana shares a file, which is saved on ana and ben.
2. One bit of the drive, inside ben's copy, reads inverted from now on. ben's `scrub` finds that.
3. After 18 s, ana's machine dies. cleo, who had room all the time, fetches the file.

Promises: S8 (a damaged holder is replaced after 3 s), S11, B16.
Expected: cleo or ben gets an intact copy, so the fetch succeeds.
--control lets the next write to the sector end the fault.
"""

import ctypes
import errno
import os
import struct
import sys
import threading
import time

import lib

IS_CONTROL = "--control" in sys.argv
DRIVE_BYTES = 96 * lib.MB
LOOKUP, FORGET, GETATTR, OPEN, READ, WRITE, INIT, INTERRUPT, BATCH_FORGET = 1, 2, 3, 14, 15, 16, 26, 36, 42
FOPEN_DIRECT_IO, FUSE_BIG_WRITES = 1, 32


class EmulatedDrive:
    """A FUSE file system with the one file `drive`. Reads invert one bit of the byte at `fault_offset`."""

    def __init__(self, mount_path):
        self.content, self.fault_offset = bytearray(DRIVE_BYTES), -1
        self.descriptor = os.open("/dev/fuse", os.O_RDWR)
        options = f"fd={self.descriptor},rootmode=40000,user_id=0,group_id=0"
        assert ctypes.CDLL(None).mount(b"drive", mount_path.encode(), b"fuse", 0, options.encode()) == 0
        threading.Thread(target=self.serve_requests, daemon=True).start()

    def serve_requests(self):
        while True:
            try:
                request = os.read(self.descriptor, 1 << 18)
            except OSError:
                return
            _, opcode, request_id, inode = struct.unpack_from("IIQQ", request)
            if opcode not in (FORGET, INTERRUPT, BATCH_FORGET):
                reply = self.build_reply(opcode, inode, request[40:])
                status, reply = (-errno.ENOSYS, b"") if reply is None else (0, reply)
                os.write(self.descriptor, struct.pack("IiQ", 16 + len(reply), status, request_id) + reply)

    def build_reply(self, opcode, inode, body):
        if opcode == INIT:
            return struct.pack("4I2HI40x", 7, 31, 0, FUSE_BIG_WRITES, 16, 12, 1 << 17)
        if opcode == LOOKUP:
            return struct.pack("4Q8x", 2, 0, 3600, 3600) + encode_attributes(2)
        if opcode == GETATTR:
            return struct.pack("Q8x", 3600) + encode_attributes(inode)
        if opcode == OPEN:
            return struct.pack("QI4x", 0, FOPEN_DIRECT_IO)
        if opcode not in (READ, WRITE):
            return None
        offset, size = struct.unpack_from("8xQI", body)
        has_fault = offset <= self.fault_offset < offset + size
        if opcode == WRITE:
            self.content[offset : offset + size] = body[40:]
            if has_fault and IS_CONTROL:
                self.fault_offset = -1
            return struct.pack("I4x", size)
        data = self.content[offset : offset + size]
        if has_fault:
            data[self.fault_offset - offset] ^= 1
        return data


def encode_attributes(inode):
    return struct.pack("3Q36x2I20x", inode, DRIVE_BYTES, DRIVE_BYTES // 512, 0o40700 if inode == 1 else 0o100600, 1)


def check_repair(world, drive, store_path):
    ana = world.add("ana", machine="ana")
    ben = world.add("ben", machine="ben", store_directory=store_path)
    cleo = world.add("cleo", machine="cleo", site="rome")
    assert world.converge()
    file_id = ana.share(size=32 * lib.MB, saved=120)
    copy_path = f"{store_path}/{file_id}.copy"
    assert file_id in world.saved and os.path.exists(copy_path) and not cleo.has_copy(file_id)
    with open(copy_path, "rb") as file:
        drive.fault_offset = drive.content.index(os.pread(file.fileno(), 64, 2 * lib.MB))
    assert ben.post("scrub")["damaged_files"] == [file_id]
    samples = []
    lib.wait(lambda: samples.append(file_id in cleo.ids("at-risk")) or cleo.has_copy(file_id), 18, 0.1)
    world.say(f"cleo has a copy: {cleo.has_copy(file_id)}; at-risk in {sum(samples)} of {len(samples)} samples")
    world.say("ben's warnings:", ben.get("status")["warnings"])
    ana.destroy()
    time.sleep(2)
    reply = cleo.fetch(file_id, timeout=7)
    world.expect(not lib.err(reply), "the saved file survives the loss of ana's machine", reply.get("error"))


def run_scenario(world):
    mount_path, store_path = world.dir + "/fuse", world.dir + "/store"
    lib.sh(f"mkdir {mount_path} {store_path}")
    drive = EmulatedDrive(mount_path)
    world.mounts.append(mount_path)
    lib.sh(f"mkfs.ext4 -q -b 4096 {mount_path}/drive && mount -o loop {mount_path}/drive {store_path}")
    try:
        check_repair(world, drive, store_path)
    finally:
        # The unmount writes to the drive, so it must end while this process still serves FUSE requests.
        for node in world.nodes:
            node.kill(fault=False)
        lib.sh(f"umount {store_path}")


lib.run(run_scenario, sys.argv[1], os.environ.get("RECORD_DIRECTORY"))
