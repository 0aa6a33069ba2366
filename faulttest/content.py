"""Creates and reads the files and directory trees that clients share and fetch."""

import math
import os
import random
import shutil
import stat
import struct
import subprocess
from pathlib import Path

from faulttest.history import hash_bytes

# Two normalizations of one name, invalid UTF-8, a control character and the longest name.
UNUSUAL_NAMES = ["caf\u00e9.xml", "cafe\u0301.xml", os.fsdecode(b"\xff.bin"), "line\nbreak", "n" * 255]
MAX_FRAME_COUNT = 40


def write_tree(root: Path, size_bytes: int, rng: random.Random) -> None:
    """Splits `size_bytes` among frames, and adds a file with an unusual name, an empty directory and a link."""
    (root / "frames").mkdir(parents=True)
    (root / "empty").mkdir()
    offsets = sorted(rng.randint(0, size_bytes) for _ in range(rng.randrange(MAX_FRAME_COUNT)))
    for index, (start, end) in enumerate(zip([0, *offsets], [*offsets, size_bytes], strict=True)):
        (root / "frames" / f"{index:04}.exr").write_bytes(rng.randbytes(end - start))
    (root / rng.choice(UNUSUAL_NAMES)).touch(rng.choice([0o644, 0o755]))
    (root / "first").symlink_to("frames/0000.exr")
    for path in [*sorted(root.rglob("*")), root]:
        os.utime(path, ns=(0, rng.randrange(10**18, 2 * 10**18)), follow_symlinks=False)


def write_file(path: Path, content: bytes) -> None:
    """Derives the mode and the mtime from the name, so that they take no draw from a client's generator."""
    rng = random.Random(path.name)
    path.write_bytes(content)
    path.chmod(rng.choice([0o644, 0o755]))
    os.utime(path, ns=(0, rng.randrange(10**18, 2 * 10**18)))


def describe_plaintext(path: Path, has_root_mtime: bool = True) -> str:
    """Returns `HASH` for a directory, and `HASH/EXECUTABLE/MTIME` for a file. See `read_plaintext` for the flag."""
    content_hash, status = hash_bytes(read_plaintext(path, has_root_mtime)), path.stat()
    if stat.S_ISDIR(status.st_mode):
        return content_hash
    return f"{content_hash}/{bool(status.st_mode & stat.S_IXUSR):d}/{status.st_mtime_ns if has_root_mtime else 0}"


def edit_content(path: Path, rng: random.Random, should_restore_mtime: bool) -> None:
    """Flips one bit of a file, or of the largest file of a directory, in place. An empty file gets one byte."""
    path = max(list_regular_files(path), key=lambda child: child.stat().st_size)
    status = path.stat()
    offset = rng.randrange(max(status.st_size, 1))
    with open(path, "r+b", buffering=0) as file:
        os.pwrite(file.fileno(), bytes([(os.pread(file.fileno(), 1, offset) or b"\0")[0] ^ 1]), offset)
    if should_restore_mtime:
        os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))


def read_plaintext(path: Path, has_root_mtime: bool = True) -> bytes:
    """Returns the bytes of a file, or the packed stream of docs/formats/pieces.md without its table of digests.

    Without `has_root_mtime`, the mtime of `path` itself, which a subscription replaces, is packed as 0.
    """
    if not stat.S_ISDIR(path.stat().st_mode):
        return path.read_bytes()
    return pack_entries(read_entries(path, has_root_mtime))


def read_entries(root: Path, has_root_mtime: bool = True) -> dict[bytes, tuple[bytes, bytes]]:
    """Returns the encoded entry and the content of each item, by its relative path."""
    paths = {b"": root} | {os.fsencode(child.relative_to(root)): child for child in root.rglob("*")}
    entries = {}
    for name, child in paths.items():
        status = child.lstat()
        mtime_ns = status.st_mtime_ns if name or has_root_mtime else 0
        if stat.S_ISDIR(status.st_mode):
            entries[name] = _encode_entry(name, mtime_ns, b"\0"), b""
        elif stat.S_ISLNK(status.st_mode):
            entries[name] = _encode_entry(name, mtime_ns, b"\2" + _encode_bytes(os.fsencode(os.readlink(child)))), b""
        else:
            is_executable = bool(status.st_mode & stat.S_IXUSR)
            entries[name] = encode_file_entry(name, mtime_ns, status.st_size, is_executable), child.read_bytes()
    return entries


def encode_file_entry(name: bytes, mtime_ns: int, size_bytes: int, is_executable: bool) -> bytes:
    return _encode_entry(name, mtime_ns, b"\1" + _encode_varint(size_bytes) + bytes([is_executable]))


def pack_entries(entries: dict[bytes, tuple[bytes, bytes]]) -> bytes:
    listing, contents = zip(*(entries[name] for name in sorted(entries)), strict=True)
    header = struct.pack("<III", 1, 20 + sum(map(len, listing)), len(entries))
    return b"".join([b"RSWMPACK", header, *listing, *contents])


def compute_piece_bytes(size_bytes: int) -> int:
    """Valid for shares of up to 4 GiB."""
    return 1 << (max(16 << 10, min(4 * math.isqrt(size_bytes), size_bytes // 2048)) - 1).bit_length()


def list_regular_files(path: Path) -> list[Path]:
    return [child for child in [path, *sorted(path.rglob("*"))] if child.is_file() and not child.is_symlink()]


def compute_digest(plaintext: bytes) -> str:
    """Returns the BLAKE3 hash, computed by the reference program."""
    command = ["b3sum", "--no-names", "--num-threads", "1"]
    # `subprocess` writes a pipe in blocks of 4 KiB, each of which waits for the interpreter lock.
    with open(os.memfd_create("plaintext"), "w+b", buffering=0) as file:
        file.write(plaintext)
        file.seek(0)
        return subprocess.run(command, stdin=file, capture_output=True, check=True).stdout.decode().strip()


def measure_size_bytes(path: Path) -> int:
    return sum(child.stat().st_size for child in [path, *path.rglob("*")] if child.is_file())


def delete_path(path: Path) -> None:
    """Deletes a file, link or tree. Another thread may do the same concurrently."""
    if path.is_dir() and not path.is_symlink():
        shutil.rmtree(path, ignore_errors=True)
    else:
        path.unlink(missing_ok=True)


def _encode_entry(name: bytes, mtime_ns: int, kind: bytes) -> bytes:
    seconds, nanoseconds = divmod(mtime_ns, 10**9)
    # The zigzag encoding of a signed integer doubles a positive value.
    return _encode_bytes(name) + _encode_varint(2 * seconds) + _encode_varint(nanoseconds) + kind


def _encode_varint(value: int) -> bytes:
    return bytes([value]) if value < 0x80 else bytes([value & 0x7F | 0x80]) + _encode_varint(value >> 7)


def _encode_bytes(value: bytes) -> bytes:
    return _encode_varint(len(value)) + value
