"""Generates random sources and compares outputs with them, in chunks on every core."""

import hashlib
import os
import ssl
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from random import Random
from typing import NamedTuple

from bench.concurrency import map_concurrently

CHUNK_BYTES = 8 << 20
# About ProRes HQ at 1080p24 with stereo audio, in shots of 2 s.
FRAME_BYTES, AUDIO_BYTES, SHOT_FRAME_COUNT = 917_001, 12_000, 48

# The SHA-256 of each chunk, by path relative to the source (`.` for a single file) and offset.
ChunkDigests = dict[tuple[Path, int], bytes]


class Chunk(NamedTuple):
    root: Path
    path: Path
    offset: int
    size_bytes: int


@dataclass(frozen=True)
class Source:
    """A file or directory, with its digests from before the system under test could modify it."""

    path: Path
    size_bytes: int
    digests: ChunkDigests

    def compute_digest(self) -> str:
        """Returns one digest of the names and the content, for comparison with a copy on another machine."""
        return hashlib.sha256(repr(sorted(self.digests.items())).encode()).hexdigest()


def generate_source(path: Path, size_bytes: int, frame_count: int = 0) -> Source:
    """Creates a file of random bytes, or a directory of `frame_count` files with `size_bytes` in total."""
    sizes = {path: size_bytes}
    if frame_count:
        path.mkdir()
        sizes = {path / f"{index:07}.dpx": len(range(index, size_bytes, frame_count)) for index in range(frame_count)}
    for file_path, file_bytes in sizes.items():
        with open(file_path, "xb") as file:
            file.truncate(file_bytes)
    return Source(path, size_bytes, hash_chunks([path], write_random_chunk)[path])


def generate_previous_version(source_path: Path, path: Path) -> None:
    """Writes a version in which a tenth of the shots differ, a tenth are elsewhere, and every frame has other audio."""
    rng, shot_bytes = Random(), FRAME_BYTES * SHOT_FRAME_COUNT
    offsets = list(range(0, source_path.stat().st_size, shot_bytes))
    changed_offsets = rng.sample(offsets, round(len(offsets) / 10))
    for _ in changed_offsets:
        offsets.insert(rng.randrange(len(offsets)), offsets.pop(rng.randrange(len(offsets))))
    with open(source_path, "rb") as source, open(path, "xb") as output:
        for offset in offsets:
            source.seek(offset)
            for _ in range(SHOT_FRAME_COUNT):
                frame = ssl.RAND_bytes(FRAME_BYTES) if offset in changed_offsets else source.read(FRAME_BYTES)
                output.writelines([frame[AUDIO_BYTES:], ssl.RAND_bytes(rng.randrange(2 * AUDIO_BYTES))])


def load_source(path: Path) -> Source:
    size_bytes = sum(chunk.size_bytes for chunk in list_chunks(path))
    return Source(path, size_bytes, hash_chunks([path], read_chunk)[path])


def count_mismatches(source: Source, output_paths: list[Path]) -> int:
    """Counts the outputs that are missing, or differ from `source` in a file name or a byte."""
    digests = hash_chunks([path for path in output_paths if path.exists()], read_chunk)
    return sum(digests.get(path) != source.digests for path in output_paths)


def evict_from_page_cache(source: Source) -> None:
    """Makes the sharer read `source` from its disk, and keeps its writeback out of the measurement."""
    evict_files(list_files(source.path))


def evict_files(paths: list[Path]) -> None:
    for path in paths:
        with open(path, "rb") as file:
            os.fsync(file)
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def list_files(root: Path) -> list[Path]:
    return [path for path in root.rglob("*") if path.is_file()] if root.is_dir() else [root]


def list_chunks(root: Path) -> list[Chunk]:
    """An empty file has one empty chunk, so that its name is compared too."""
    chunks = []
    for path in list_files(root):
        size_bytes = path.stat().st_size
        offsets = range(0, max(1, size_bytes), CHUNK_BYTES)
        chunks += [Chunk(root, path, offset, min(CHUNK_BYTES, size_bytes - offset)) for offset in offsets]
    return chunks


def hash_chunks(roots: list[Path], get_content: Callable[[Chunk], bytes]) -> dict[Path, ChunkDigests]:
    chunks = [chunk for root in roots for chunk in list_chunks(root)]
    hashes = map_concurrently(lambda chunk: hashlib.sha256(get_content(chunk)).digest(), chunks)
    digests: dict[Path, ChunkDigests] = {root: {} for root in roots}
    for chunk, digest in zip(chunks, hashes, strict=True):
        digests[chunk.root][chunk.path.relative_to(chunk.root), chunk.offset] = digest
    return digests


def read_chunk(chunk: Chunk) -> bytes:
    with open(chunk.path, "rb") as file:
        file.seek(chunk.offset)
        content = file.read(chunk.size_bytes)
        # The next chunk reuses these pages. A virtual machine's first use of a page is slow.
        os.posix_fadvise(file.fileno(), chunk.offset, chunk.size_bytes, os.POSIX_FADV_DONTNEED)
    return content


def write_random_chunk(chunk: Chunk) -> bytes:
    content = ssl.RAND_bytes(chunk.size_bytes)
    with open(chunk.path, "r+b") as file:
        file.seek(chunk.offset)
        file.write(content)
    return content
