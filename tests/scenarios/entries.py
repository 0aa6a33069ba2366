"""Signs an entry as a member's modified daemon could, in the formats of docs/formats."""

import os

from blake3 import blake3
from nacl.signing import SigningKey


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


def compute_entry_id(body):
    return blake3(body, key=b"reelswarm log entry identifier  ").digest()


def sign_entry(node, payload, version=1):
    group_id, seed, _ = read_identity(node)
    body = bytes([version]) + group_id + bytes.fromhex(node.device_id) + payload
    message = blake3(compute_entry_id(body), derive_key_context="reelswarm log entry").digest()
    return body + SigningKey(seed).sign(message).signature


def write_entry_to_contacts(node, payload, version=1):
    """The daemon of `node` publishes the entry at its next start."""
    record = b"\1\1" + encode_bytes(sign_entry(node, payload, version))
    checksum = blake3(b"contacts\0" + record, derive_key_context="reelswarm v1 record checksum").digest(8)
    with open(node.data + "/contacts", "wb") as file:
        file.write(record + checksum)
