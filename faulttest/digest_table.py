"""Computes the size and digest of a directory share, whose stream has the table of docs/formats/pieces.md.

`b3sum` cannot print chaining values, so this module implements them. One integer holds the same 32-bit word of many
BLAKE3 nodes, each in a lane of 64 bits.
"""

import subprocess
import sys
import tempfile
from array import array
from pathlib import Path

from faulttest.content import compute_digest, compute_piece_bytes, encode_file_entry, pack_entries, read_entries

TABLE_NAME = b".reelswarm-digests"
HASH_BYTES, BLOCK_BYTES, CHUNK_BYTES = 32, 64, 1024
BATCH_BYTES = 1 << 20
CHUNK_START, CHUNK_END, PARENT = 1, 2, 4
IV = [0x6A09E667, 0xBB67AE85, 0x3C6EF372, 0xA54FF53A, 0x510E527F, 0x9B05688C, 0x1F83D9AB, 0x5BE0CD19]
PERMUTATION = [2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8]
COLUMNS = [(0, 4, 8, 12), (1, 5, 9, 13), (2, 6, 10, 14), (3, 7, 11, 15)]
DIAGONALS = [(0, 5, 10, 15), (1, 6, 11, 12), (2, 7, 8, 13), (3, 4, 9, 14)]


def describe_shared_directory(path: Path) -> tuple[int, str]:
    """Returns the size and the digest. It runs in a child process, so that it holds no client's interpreter lock."""
    command = [sys.executable, "-m", __name__, str(path)]
    size_bytes, digest = subprocess.check_output(command, cwd=Path(__file__).parents[1], text=True).split()
    return int(size_bytes), digest


def build_shared_stream(path: Path) -> bytes:
    entries = read_entries(path)
    piece_bytes, stream = 0, pack_entries(entries)
    while piece_bytes < compute_piece_bytes(len(stream)):
        piece_bytes = compute_piece_bytes(len(stream))
        table = bytes(HASH_BYTES * len(entries.keys() | {TABLE_NAME}) + 2 * piece_bytes)
        entries[TABLE_NAME] = encode_file_entry(TABLE_NAME, path.stat().st_mtime_ns, len(table), False), table
        stream = pack_entries(entries)
    batch_offsets = range(0, len(stream), BATCH_BYTES)
    piece_hashes = b"".join(_hash_pieces(stream, offset, piece_bytes) for offset in batch_offsets)
    end, segments_by_entry = len(stream) - sum(len(content) for _, content in entries.values()), []
    for name, (_, content) in sorted(entries.items()):
        start, end = end, end + len(content)
        offsets = [start, *range(start - start % piece_bytes + piece_bytes, end, piece_bytes), end]
        segments_by_entry.append(list(map(range, offsets, offsets[1:])) if content and name != TABLE_NAME else [])
    partial_segments = [segment for segments in segments_by_entry for segment in segments if len(segment) < piece_bytes]
    partial_hashes = _hash_inputs([stream[segment.start : segment.stop] for segment in partial_segments])
    hashes = dict(zip(partial_segments, partial_hashes, strict=True))
    for index, offset in enumerate(range(0, len(stream), piece_bytes)):
        hashes[range(offset, offset + piece_bytes)] = piece_hashes[index * HASH_BYTES : (index + 1) * HASH_BYTES]
    digests = _hash_inputs([b"".join(hashes[segment] for segment in segments) for segments in segments_by_entry])
    entries[TABLE_NAME] = entries[TABLE_NAME][0], b"".join([bytes(piece_bytes), *digests, bytes(piece_bytes)])
    return pack_entries(entries)


def _hash_inputs(inputs: list[bytes]) -> list[bytes]:
    with tempfile.TemporaryDirectory() as directory:
        paths = [Path(directory, str(index)) for index in range(len(inputs))]
        for path, content in zip(paths, inputs, strict=True):
            path.write_bytes(content)
        command = ["b3sum", "--no-names", "--num-threads", "1", *map(str, paths)]
        return list(map(bytes.fromhex, subprocess.check_output(command, text=True).split())) if paths else []


def _hash_pieces(stream: bytes, offset: int, piece_bytes: int) -> bytes:
    """Returns the chaining values of the pieces in the batch at `offset`, which is padded with zeros."""
    batch = stream[offset : offset + BATCH_BYTES]
    batch += bytes(-len(batch) % piece_bytes)
    counters = _pack_lanes(list(range(offset // CHUNK_BYTES, (offset + len(batch)) // CHUNK_BYTES)))
    values = _hash_nodes(batch, [CHUNK_START, *[0] * (CHUNK_BYTES // BLOCK_BYTES - 2), CHUNK_END], counters)
    while len(values) > HASH_BYTES * len(batch) // piece_bytes:
        values = _hash_nodes(values, [PARENT], 0)
    return values


def _hash_nodes(data: bytes, flags_by_block: list[int], counters: int) -> bytes:
    """Returns the chaining value of each node of `data`, which has one block for each of `flags_by_block`."""
    words, stride = array("I", data), 16 * len(flags_by_block)
    lane_count = len(words) // stride
    ones = _pack_lanes([1] * lane_count)
    mask, iv = 0xFFFFFFFF * ones, [word * ones for word in IV]
    values = iv
    for block_index, flags in enumerate(flags_by_block):
        message = [_pack_lanes(words[16 * block_index + index :: stride].tolist()) for index in range(16)]
        state = [*values, *iv[:4], counters, 0, BLOCK_BYTES * ones, flags * ones]
        for _ in range(7):
            for index, (a, b, c, d) in enumerate(COLUMNS + DIAGONALS):
                for word, d_bits, b_bits in (message[2 * index], 16, 12), (message[2 * index + 1], 8, 7):
                    state[a] = (state[a] + state[b] + word) & mask
                    state[d] = _rotate_right(state[d] ^ state[a], d_bits) & mask
                    state[c] = (state[c] + state[d]) & mask
                    state[b] = _rotate_right(state[b] ^ state[c], b_bits) & mask
            message = [message[index] for index in PERMUTATION]
        values = [state[index] ^ state[index + 8] for index in range(8)]
    result = array("I", bytes(HASH_BYTES * lane_count))
    for index, value in enumerate(values):
        result[index::8] = array("I", value.to_bytes(8 * lane_count, "little"))[::2]
    return result.tobytes()


def _pack_lanes(words: list[int]) -> int:
    return int.from_bytes(array("Q", words), "little")


def _rotate_right(lanes: int, bit_count: int) -> int:
    return lanes >> bit_count | lanes << 32 - bit_count


if __name__ == "__main__":
    shared_stream = build_shared_stream(Path(sys.argv[1]))
    print(len(shared_stream), compute_digest(shared_stream))
