"""Reads a local record from the redb file of a daemon, which may be running or may have crashed during a commit.

The layouts are those of redb's file format 3. Every page is checked against the checksum in its parent.
"""

import bisect
import ctypes
import os
import struct
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple

LOCAL_TABLE_NAME = b"local_records"
# The magic number, the flags, the page size, and the header and data pages of a region.
HEADER = struct.Struct("<9sB2xIII")
MAGIC_NUMBER = b"redb\x1a\x0a\xa9\x0d\x0a"
COMMIT_SLOT_OFFSETS = (64, 192)
HEADER_BYTES = 320
# A flag for its presence, then the page number and the checksum of the root.
COMMIT_ROOT = struct.Struct("<x?6xQ16s")
TABLE_ROOT = struct.Struct("<9x?Q16s")
LEAF_TYPE = 1
# A running daemon can reuse the pages of a commit while they are read.
MAX_READ_COUNT = 10


class Checksum(ctypes.Structure):
    _fields_ = (("low", ctypes.c_uint64), ("high", ctypes.c_uint64))


_compute_checksum = ctypes.CDLL("libxxhash.so.0").XXH3_128bits
_compute_checksum.argtypes, _compute_checksum.restype = (ctypes.c_char_p, ctypes.c_size_t), Checksum


class TornPageError(Exception):
    """A page is not the one that its parent refers to."""


class PageReference(NamedTuple):
    number: int
    checksum: bytes


def read_local_record(path: Path, key: bytes) -> bytes | None:
    """Returns None if the database or the record does not exist. Like redb, skips a commit that is incomplete."""
    try:
        descriptor = os.open(path, os.O_RDONLY)
    except FileNotFoundError:
        return None
    try:
        for _ in range(MAX_READ_COUNT):
            header = os.pread(descriptor, HEADER_BYTES, 0)
            if len(header) < HEADER_BYTES or not header.startswith(MAGIC_NUMBER):
                return None
            primary_index = HEADER.unpack_from(header)[1] & 1
            for slot_index in (primary_index, 1 - primary_index):
                try:
                    return _read_from_commit(descriptor, header, COMMIT_SLOT_OFFSETS[slot_index], key)
                except (TornPageError, struct.error):
                    continue
    finally:
        os.close(descriptor)
    raise TornPageError(f"{path} has no readable commit after {MAX_READ_COUNT} attempts")


def _read_from_commit(descriptor: int, header: bytes, slot_offset: int, key: bytes) -> bytes | None:
    _, _, page_bytes, region_header_pages, region_data_pages = HEADER.unpack_from(header)

    def read_page(number: int) -> bytes:
        order, region = number >> 59, number >> 20 & 0xFFFFF
        first_page = 1 + region * (region_header_pages + region_data_pages) + region_header_pages
        index = number & 0xFFFFF >> order
        return os.pread(descriptor, page_bytes << order, page_bytes * (first_page + (index << order)))

    has_root, *root = COMMIT_ROOT.unpack_from(header, slot_offset)
    if not has_root or not (table := _find_value(read_page, PageReference(*root), LOCAL_TABLE_NAME)):
        return None
    has_root, *root = TABLE_ROOT.unpack_from(table)
    return _find_value(read_page, PageReference(*root), key) if has_root else None


def _find_value(read_page: Callable[[int], bytes], reference: PageReference, key: bytes) -> bytes | None:
    """Searches a B-tree whose keys and values have variable sizes."""
    page = read_page(reference.number)
    page_type, key_count = struct.unpack_from("<BxH", page)
    is_leaf, child_count = page_type == LEAF_TYPE, key_count + 1
    # A leaf has the end offsets of its keys and values. A branch has checksums, page numbers and those of its keys.
    ends_offset, end_count = (4, 2 * key_count) if is_leaf else (8 + 24 * child_count, key_count)
    bounds = [ends_offset + 4 * end_count, *struct.unpack_from(f"<{end_count}I", page, ends_offset)]
    content = page[: bounds[-1]]
    if bytes(_compute_checksum(content, len(content))) != reference.checksum:
        raise TornPageError(f"page {reference.number} has another checksum than {reference.checksum.hex()}")

    def get_field(index: int) -> bytes:
        return page[bounds[index] : bounds[index + 1]]

    index = bisect.bisect_left(range(key_count), key, key=get_field)
    if is_leaf:
        return get_field(key_count + index) if index < key_count and get_field(index) == key else None
    (number,) = struct.unpack_from("<Q", page, 8 + 16 * child_count + 8 * index)
    return _find_value(read_page, PageReference(number, page[8 + 16 * index : 24 + 16 * index]), key)
