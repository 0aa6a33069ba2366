"""A removed device never learns of its removal, nor uploads its last copy, if its inviter had over 8,000 entries.

Steps:
1. ben's workstation admits his laptop, signs 8,192 reshares, and is removed with --keep-admitted.
2. The laptop shares a file of which it has the only copy, and is removed with --force while it is stopped.
3. The laptop starts. Its `Present` request includes both parts of the workstation's `Remove`, and exceeds 256 KiB.

Promises: S10 (a running removed device uploads its copy), O11.
Expected: `status` on the laptop reports the removal, and ana can fetch the file.
--control signs 1,024 entries. The `Grant`s come from `contacts`; --reshare runs `reshare` instead, for minutes.
"""

import os
import re
import sys

import lib
from blake3 import blake3
from entries import compute_entry_id, encode_bytes, read_identity
from nacl.signing import SigningKey
from steps import add_device, fetch_file, require, run_command, share_path

FILE_COUNT, GRANT_TAG = 32, 9
ENTRY_COUNT = 1024 if "--control" in sys.argv else 8192


def write_grants_to_contacts(node, file_id):
    """Each `Grant` has one random wrap for a random device."""
    group_id, seed, _ = read_identity(node)
    signing_key, record = SigningKey(seed), [bytes([1, ENTRY_COUNT & 127 | 128, ENTRY_COUNT >> 7])]
    prefix = (
        b"\1" + group_id + bytes.fromhex(node.device_id) + bytes([GRANT_TAG]) + encode_bytes(bytes.fromhex(file_id))
    )
    for _ in range(ENTRY_COUNT):
        body = prefix + b"\0\1" + encode_bytes(os.urandom(32)) + encode_bytes(os.urandom(80))
        message = blake3(compute_entry_id(body), derive_key_context="reelswarm log entry").digest()
        record.append(encode_bytes(body + signing_key.sign(message).signature))
    record = b"".join(record)
    with open(node.data + "/contacts", "wb") as file:
        file.write(record + blake3(b"contacts\0" + record, derive_key_context="reelswarm v1 record checksum").digest(8))


def sign_entries(node):
    file_ids = [node.share(size=100, saved=0) for _ in range(FILE_COUNT if "--reshare" in sys.argv else 1)]
    require(lib.wait(lambda: len(node.ids()) == len(file_ids), 60), "sealing did not end")
    if "--reshare" in sys.argv:
        for _ in range(ENTRY_COUNT // FILE_COUNT - 1):
            require(not lib.err(node.post("reshare", files=file_ids)), "reshare failed")
        return
    node.stop()
    write_grants_to_contacts(node, file_ids[0])
    require(node.start(), "the workstation did not become ready")


def has_all_entries(node):
    return int(re.search(r"log_entries (\d+)", node.cli("metrics")[1])[1]) >= ENTRY_COUNT


def run_scenario(world):
    ana, ben = add_device(world, "ana"), add_device(world, "ben")
    laptop = add_device(world, "laptop", device_of=ben)
    sign_entries(ben)
    require(lib.wait(lambda: has_all_entries(ana) and has_all_entries(laptop), 180, 1), "the entries did not spread")
    ben.stop()
    run_command(ana, "remove", "--device", ben.device_id, "--force", "--keep-admitted")
    require(world.converge(), "no convergence after the first removal")

    ana.post("drain", is_draining=True)
    source_path = world.source(100_000)
    file_id = share_path(world, laptop, source_path)
    laptop.stop()
    require(not ana.has_copy(file_id), "ana has a copy")
    ana.post("drain", is_draining=False)
    run_command(ana, "remove", "ben", "--force", "--yes")
    require(laptop.start(ready=False), "the laptop did not start")
    seconds = lib.wait(lambda: laptop.get("status").get("is_removed"), 15, 1)
    world.expect(seconds, "the laptop learns of its removal", laptop.state(), laptop.get("status").get("warnings"))
    exit_code, digest, stderr = fetch_file(world, ana, file_id, timeout=60 if seconds else 5)
    world.expect(digest == lib.sha(source_path), "the laptop uploads its copy", f"exit {exit_code}", stderr[:200])


if __name__ == "__main__":
    lib.run(run_scenario, sys.argv[1])
