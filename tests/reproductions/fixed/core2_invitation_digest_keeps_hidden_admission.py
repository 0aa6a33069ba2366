"""A removed and rejected admin admits a member, because a name digest of its `Invite` counts as a surviving entry ID.

Steps:
1. The admin tom admits mallory while the others are off, and returns to his earlier data directory.
2. tom publishes an `Invite` whose name digest is the entry ID of that `Admit`. It enters his log through `contacts`.
3. While ben sleeps, ana removes and rejects tom. Neither command nor `members` mentions mallory.
4. mallory presents her admission to ben before he has the removal. ana shares a new cut, and mallory fetches it.

Promises: M6 (a removed device admits nobody), M11, M12, B13.
Expected: mallory is no member, and cannot decrypt the cut.
--control publishes an `Invite` with a random name digest.
"""

import hashlib
import os
import shutil
import struct
import sys

import lib

IS_CONTROL = "--control" in sys.argv
BLAKE3_IV = struct.unpack(">8I", bytes.fromhex("6a09e667bb67ae853c6ef372a54ff53a510e527f9b05688c1f83d9ab5be0cd19"))
BLAKE3_PERMUTATION = [2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8]
BLAKE3_LANES = [(0, 4, 8, 12), (1, 5, 9, 13), (2, 6, 10, 14), (3, 7, 11, 15)]
BLAKE3_LANES += [(0, 5, 10, 15), (1, 6, 11, 12), (2, 7, 8, 13), (3, 4, 9, 14)]
CHUNK_START, CHUNK_END, PARENT, ROOT, KEYED_HASH, DERIVE_CONTEXT, DERIVE_MATERIAL = 1, 2, 4, 8, 16, 32, 64
FIELD_PRIME, GROUP_ORDER = 2**255 - 19, 2**252 + 27742317777372353535851937790883648493
CURVE_D = -121665 * pow(121666, -1, FIELD_PRIME) % FIELD_PRIME
BASE_X = 15112221349535400772501151409588531511454012693041857206046113283949847762202
BASE_POINT = BASE_X, 4 * pow(5, -1, FIELD_PRIME) % FIELD_PRIME
ADMIT_TAG, INVITE_TAG = 1, 13


def compress_block(key, block, counter, flags):
    state = [*struct.unpack("<8I", key), *BLAKE3_IV[:4], counter, 0, len(block), flags]
    words = struct.unpack("<16I", block.ljust(64, b"\0"))
    for _ in range(7):
        for index, (a, b, c, d) in enumerate(BLAKE3_LANES):
            for word, shifts in ((words[2 * index], (16, 12)), (words[2 * index + 1], (8, 7))):
                for target, addend, rotated, shift in ((a, word, d, shifts[0]), (c, 0, b, shifts[1])):
                    state[target] = (state[target] + state[b if target == a else d] + addend) & 0xFFFFFFFF
                    value = state[rotated] ^ state[target]
                    state[rotated] = (value >> shift | value << 32 - shift) & 0xFFFFFFFF
        words = [words[index] for index in BLAKE3_PERMUTATION]
    return struct.pack("<8I", *(state[index] ^ state[index + 8] for index in range(8)))


def hash_blake3(key, data, flags, counter=0, root_flag=ROOT):
    if len(data) > 1024:
        left_count = 1 << ((len(data) - 1) // 1024).bit_length() - 1
        left = hash_blake3(key, data[: left_count * 1024], flags, counter, 0)
        right = hash_blake3(key, data[left_count * 1024 :], flags, counter + left_count, 0)
        return compress_block(key, left + right, 0, flags | PARENT | root_flag)
    for offset in range(0, len(data), 64):
        end_flags = CHUNK_END | root_flag if offset + 64 >= len(data) else 0
        key = compress_block(key, data[offset : offset + 64], counter, flags | end_flags | CHUNK_START * (offset == 0))
    return key


def derive_key(context, data):
    return hash_blake3(hash_blake3(struct.pack("<8I", *BLAKE3_IV), context, DERIVE_CONTEXT), data, DERIVE_MATERIAL)


def add_points(first, second):
    (x1, y1), (x2, y2) = first, second
    product = CURVE_D * x1 * x2 * y1 * y2
    x = (x1 * y2 + x2 * y1) * pow(1 + product, -1, FIELD_PRIME)
    y = (y1 * y2 + x1 * x2) * pow(1 - product, -1, FIELD_PRIME)
    return x % FIELD_PRIME, y % FIELD_PRIME


def multiply_base_point(scalar):
    point = 0, 1
    for bit in bin(scalar)[2:]:
        point = add_points(point, point)
        if bit == "1":
            point = add_points(point, BASE_POINT)
    return (point[1] | (point[0] & 1) << 255).to_bytes(32, "little")


def sign_ed25519(seed, message):
    expanded = hashlib.sha512(seed).digest()
    secret = int.from_bytes(expanded[:32], "little") & (1 << 254) - 8 | 1 << 254
    nonce = int.from_bytes(hashlib.sha512(expanded[32:] + message).digest(), "little") % GROUP_ORDER
    commitment = multiply_base_point(nonce)
    challenge = int.from_bytes(hashlib.sha512(commitment + multiply_base_point(secret) + message).digest(), "little")
    return commitment + ((nonce + challenge * secret) % GROUP_ORDER).to_bytes(32, "little")


def compute_entry_id(body):
    return hash_blake3(b"reelswarm log entry identifier  ", body, KEYED_HASH)


def encode_bytes(data):
    length = len(data)
    return (bytes([length]) if length < 128 else bytes([length & 127 | 128, length >> 7])) + data


def read_bytes(file):
    length = file.read(1)[0]
    return file.read(length if length < 128 else length & 127 | file.read(1)[0] << 7)


def read_identity(node):
    """Returns the group ID, the signing seed and the admission chain."""
    with open(node.data + "/identity", "rb") as file:
        file.read(1)
        group_id, fields = read_bytes(file), file.read(66)
        if fields[0] == fields[33] == 32:
            seed = fields[1:33]
        else:
            seed = fields[:32]
            file.seek(-2, os.SEEK_CUR)
        return group_id, seed, [read_bytes(file) for _ in range(file.read(1)[0])]


def write_invite_to_contacts(node, name_digest):
    group_id, seed, _ = read_identity(node)
    payload = bytes([INVITE_TAG]) + encode_bytes(name_digest) + b"\1" + encode_bytes(os.urandom(32)) + b"\0"
    body = b"\2" + group_id + bytes.fromhex(node.device_id) + payload
    entry = body + sign_ed25519(seed, derive_key(b"reelswarm log entry", compute_entry_id(body)))
    record = b"\1\1" + encode_bytes(entry)
    with open(node.data + "/contacts", "wb") as file:
        file.write(record + derive_key(b"reelswarm v1 record checksum", b"contacts\0" + record)[:8])


def list_member_names(node):
    return sorted(member["name"] for member in node.get("members")["members"])


def run_scenario(world):
    ana, tom = world.add("ana", machine="ana"), world.add("tom", admin=True, machine="tom")
    ben = world.add("ben", machine="ben")
    assert world.converge()
    tom.stop()
    shutil.copytree(tom.data, tom.home + "/backup", ignore=shutil.ignore_patterns("api.sock"))
    assert tom.start() and world.converge()
    ana.stop(), ben.stop()
    mallory = world.add("mallory", inviter=tom, machine="mallory")
    mallory.stop(), tom.stop()
    shutil.rmtree(tom.data)
    shutil.copytree(tom.home + "/backup", tom.data)
    chain = read_identity(mallory)[2]
    (admit,) = [entry for entry in chain if entry[65] == ADMIT_TAG and entry[33:65].hex() == tom.device_id]
    write_invite_to_contacts(tom, os.urandom(32) if IS_CONTROL else compute_entry_id(admit[:-64]))
    assert all(lib.parallel(lambda node: node.start(), [ana, ben, tom])) and world.converge()
    cut_id = tom.share()
    assert cut_id in world.saved and world.converge()
    tom.stop(), ben.stop()

    removal, rejection = ana.cli("remove", "tom", "--force", "--yes"), ana.cli("reject", "tom", "--yes")
    world.say("remove:", removal, "reject:", rejection)
    assert removal[0] == 0 and list_member_names(ana) == ["ana", "ben"]
    world.cut([ana])
    ben.start(ready=False), mallory.start(ready=False)
    assert lib.wait(lambda: ben.has_entry("mallory"), 40)
    world.heal()
    assert world.converge([ana, ben])
    names = list_member_names(ana)
    world.expect("mallory" not in names, "the removed admin's member is not current", names, ana.get("unconfirmed"))
    cut_id = ana.share(saved=0)
    reply = mallory.fetch(cut_id, timeout=10)
    world.expect(lib.err(reply), "the removed admin's member cannot fetch a later share", reply)


lib.run(run_scenario, sys.argv[1], os.environ.get("RECORD_DIRECTORY"))
