"""Reads and damages a data directory behind its daemon. With `database`, only this module knows the formats."""

import os
import random
import shutil
from contextlib import ExitStack, suppress
from pathlib import Path

from faulttest.content import compute_piece_bytes, delete_path, describe_plaintext
from faulttest.database import read_local_record
from faulttest.history import hash_bytes
from faulttest.node import Node
from faulttest.volume import sync_path

STORE_DIRECTORY_NAME = "store"
DATABASE_FILE_NAME = "entries.redb"
IDENTITY_FILE_NAMES = {"identity", "contacts", "root.key", "config.toml"}

# docs/formats/pieces.md specifies a stored copy: a header, the piece data, then a page-aligned metadata log.
HEADER_BYTES = 40
HEADER_SIZE_FIELD = slice(16, 24)
LOG_ALIGNMENT_BYTES = 4096
COMMIT_FRAME_BYTES = 21
COMMIT_FRAME_PREFIX = b"\x01\x00\x00\x00\x02"
# Metadata logs differ between intact copies, so damage to one is recognized by this content instead of by its hash.
LOG_DAMAGE = b"FAULTTEST-DAMAGE"
# In the first frame of an output's record, the format version, the size, the kind and the path follow these bytes.
OUTPUT_RECORD_MAGIC = b"RSWMOUTP"
# docs/formats/durability.md specifies the local record of a copy. The file ID follows, as a byte string.
COPY_RECORD_KEY_PREFIX = b"replica/\x01"


def hash_copy(node: Node, file_id: str, size_bytes: int) -> str | None:
    """Returns the hash of the header and piece data of a committed copy, or None if `node` has none."""
    data_offset, log_offset = _compute_offsets(size_bytes)
    path = node.data_directory / STORE_DIRECTORY_NAME / f"{file_id}.copy"
    with node.volume.lock, suppress(FileNotFoundError), open(path, "rb", buffering=0) as file:
        file.seek(log_offset)
        log = file.read()
        if log[-COMMIT_FRAME_BYTES:].startswith(COMMIT_FRAME_PREFIX) and LOG_DAMAGE not in log:
            descriptor = file.fileno()
            data_hash = hash_bytes(os.pread(descriptor, size_bytes, data_offset))
            return hash_bytes(os.pread(descriptor, HEADER_BYTES, 0) + data_hash.encode())
    return None


def hash_pin(node: Node, file_id: str, size_bytes: int) -> str | None:
    """Like `hash_copy`, but None for cache, which the daemon may delete at any time."""
    id_bytes = bytes.fromhex(file_id)
    key = COPY_RECORD_KEY_PREFIX + bytes([len(id_bytes)]) + id_bytes
    with node.volume.lock:
        if not (record := read_local_record(node.data_directory / DATABASE_FILE_NAME, key)):
            return None
        offset = 0
        for _ in ("size_bytes", "last use in seconds", "its nanoseconds", "is_seeded"):
            _, offset = _decode_varint(record, offset)
        return hash_copy(node, file_id, size_bytes) if record[offset] else None


def list_recorded_ids(node: Node) -> set[str]:
    """Returns the files that have the record of a staged or published output."""
    with node.volume.lock:
        paths = list((node.data_directory / STORE_DIRECTORY_NAME).glob("*"))
    return {path.name.partition(".")[0] for path in paths if path.suffix in (".staging", ".output")}


def describe_recorded_output(node: Node, file_id: str) -> str | None:
    """Reads the output from which `node` serves a file, without the mtime of its root. Returns None if it has none."""
    with node.volume.lock, suppress(FileNotFoundError):
        record = (node.data_directory / STORE_DIRECTORY_NAME / f"{file_id}.output").read_bytes()
        offset = record.index(OUTPUT_RECORD_MAGIC) + len(OUTPUT_RECORD_MAGIC) + 4
        for _ in ("size", "kind"):
            _, offset = _decode_varint(record, offset)
        path_bytes, offset = _decode_varint(record, offset)
        return describe_plaintext(Path(os.fsdecode(record[offset : offset + path_bytes])), has_root_mtime=False)
    return None


def measure_copies(node: Node) -> dict[str, int]:
    """Returns the bytes of ciphertext by file ID, for copies that all existed at one instant."""
    with node.volume.lock, ExitStack() as open_files:
        descriptors, sizes = {}, {}
        for path in (node.data_directory / STORE_DIRECTORY_NAME).glob("*.copy"):
            with suppress(FileNotFoundError):
                file = open_files.enter_context(open(path, "rb", buffering=0))
                size_bytes = int.from_bytes(file.read(HEADER_BYTES)[HEADER_SIZE_FIELD], "little")
                descriptors[path.stem] = file.fileno()
                sizes[path.stem] = min(size_bytes, 512 * os.fstat(file.fileno()).st_blocks)
        return {file_id: sizes[file_id] for file_id, descriptor in descriptors.items() if os.fstat(descriptor).st_nlink}


def read_entry_database(node: Node) -> bytes:
    with node.volume.lock, suppress(FileNotFoundError):
        return (node.data_directory / DATABASE_FILE_NAME).read_bytes()
    return b""


def corrupt_files(node: Node, rng: random.Random) -> dict[str, str]:
    """Damages about two thirds of the copies. Returns the kind of damage by file ID."""
    damage = {}
    with node.volume.lock:
        for path in sorted((node.data_directory / STORE_DIRECTORY_NAME).glob("*.copy")):
            if kind := rng.choice([None, None, None, "data", "data", "header", "log", "truncation", "deletion"]):
                with suppress(FileNotFoundError):
                    _damage_copy(path, kind, rng)
                    damage[path.stem] = kind
        sync_path(node.data_directory)
    return damage


def tear_copies(node: Node) -> None:
    """Zeroes the second half of the piece data of every copy, as in a backup that was taken during its transfer."""
    with node.volume.lock:
        for path in (node.data_directory / STORE_DIRECTORY_NAME).glob("*.copy"):
            with suppress(FileNotFoundError), open(path, "r+b", buffering=0) as file:
                size_bytes = int.from_bytes(file.read(HEADER_BYTES)[HEADER_SIZE_FIELD], "little")
                os.pwrite(file.fileno(), bytes(size_bytes // 2), _compute_offsets(size_bytes)[0] + size_bytes // 2)
                os.fsync(file.fileno())


def damage_recipes(node: Node, rng: random.Random) -> dict[str, str]:
    """Damages every file of recipes. Returns the kind of damage by file ID."""
    damage, previous_content = {}, b""
    with node.volume.lock:
        for path in sorted((node.data_directory / STORE_DIRECTORY_NAME).glob("recipes/*")):
            with suppress(FileNotFoundError), open(path, "r+b", buffering=0) as file:
                content = file.read()
                offset = rng.randint(0, len(content))
                damage[path.name] = rng.choice(["data", "header", "substitution", "truncation", "deletion"])
                match damage[path.name]:
                    case "data":
                        os.pwrite(file.fileno(), LOG_DAMAGE, offset)
                    case "header":
                        os.pwrite(file.fileno(), LOG_DAMAGE, rng.randrange(HEADER_BYTES))
                    case "substitution":
                        os.pwrite(file.fileno(), previous_content, 0)
                    case "truncation":
                        file.truncate(offset)
                    case "deletion":
                        path.unlink()
                previous_content = content
    return damage


def delete_files(node: Node) -> None:
    """Deletes the store directory. The running daemon may add a file meanwhile, which then keeps the directory."""
    with node.volume.lock:
        shutil.rmtree(node.data_directory / STORE_DIRECTORY_NAME, ignore_errors=True)
        sync_path(node.data_directory)


def delete_state(node: Node) -> None:
    """Deletes everything except the identity and the configuration. The daemon must be stopped."""
    with node.volume.lock:
        for path in node.data_directory.iterdir():
            if path.is_dir():
                shutil.rmtree(path)
            elif path.name not in IDENTITY_FILE_NAMES:
                path.unlink(missing_ok=True)


def delete_rules_and_jobs(node: Node) -> None:
    """For a clone. All machines share one mount namespace, so these would write to the original's volume."""
    for name in ("jobs", "stagings", "subscriptions", "watches"):
        delete_path(node.data_directory / name)
    for path in (node.data_directory / STORE_DIRECTORY_NAME).glob("*.staging"):
        path.unlink()


def _decode_varint(data: bytes, offset: int) -> tuple[int, int]:
    """Returns the value and the offset of its end."""
    if data[offset] < 0x80:
        return data[offset], offset + 1
    value, end = _decode_varint(data, offset + 1)
    return value << 7 | data[offset] & 0x7F, end


def _compute_offsets(size_bytes: int) -> tuple[int, int]:
    """Returns the offsets of the piece data and of the log. The first is the piece size."""
    data_offset = compute_piece_bytes(size_bytes)
    return data_offset, ((data_offset + size_bytes) // LOG_ALIGNMENT_BYTES + 1) * LOG_ALIGNMENT_BYTES


def _damage_copy(path: Path, kind: str, rng: random.Random) -> None:
    with open(path, "r+b", buffering=0) as file:
        descriptor, content = file.fileno(), file.read()
        size_bytes = int.from_bytes(content[HEADER_SIZE_FIELD], "little")
        data_offset, log_offset = _compute_offsets(size_bytes)
        if kind == "data" and size_bytes and len(content) >= log_offset:
            offset = data_offset + rng.randrange(size_bytes)
            os.pwrite(descriptor, bytes([content[offset] ^ (1 << rng.randrange(8))]), offset)
        elif kind == "log" and len(content) > log_offset + len(LOG_DAMAGE):
            os.pwrite(descriptor, LOG_DAMAGE, rng.randrange(log_offset, len(content) - len(LOG_DAMAGE)))
        elif kind == "header":
            os.pwrite(descriptor, bytes(HEADER_BYTES), 0)
        elif kind == "truncation":
            file.truncate(rng.randint(0, len(content)))
        elif kind == "deletion":
            path.unlink()
        os.fsync(descriptor)
