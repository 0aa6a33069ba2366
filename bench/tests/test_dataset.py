"""Output verification has to detect every kind of difference."""

import shutil
from collections.abc import Callable
from pathlib import Path

import pytest

from bench.dataset import CHUNK_BYTES, count_mismatches, generate_source, load_source

CORRUPTIONS: dict[str, Callable[[bytes], bytes]] = {
    "flipped_last_bit": lambda content: content[:-1] + bytes([content[-1] ^ 1]),
    "truncated_at_chunk_boundary": lambda content: content[:CHUNK_BYTES],
    "appended_byte": lambda content: content + b"\0",
    "swapped_chunks": lambda content: content[CHUNK_BYTES:] + content[:CHUNK_BYTES],
}


@pytest.mark.parametrize("corruption", CORRUPTIONS)
def test_counts_only_the_corrupted_output(tmp_path: Path, corruption: str) -> None:
    source = generate_source(tmp_path / "source", 2 * CHUNK_BYTES)
    shutil.copy(source.path, tmp_path / "intact")
    (tmp_path / "corrupted").write_bytes(CORRUPTIONS[corruption](source.path.read_bytes()))
    assert count_mismatches(source, [tmp_path / "intact"]) == 0
    assert count_mismatches(source, [tmp_path / "intact", tmp_path / "corrupted"]) == 1


def test_counts_a_missing_output_of_an_empty_file(tmp_path: Path) -> None:
    assert count_mismatches(generate_source(tmp_path / "source", 0), [tmp_path / "missing"]) == 1


def test_compares_the_names_in_a_directory(tmp_path: Path) -> None:
    source, output_path = generate_source(tmp_path / "frames", 1003, frame_count=10), tmp_path / "output"
    assert load_source(source.path) == source
    shutil.copytree(source.path, output_path)
    assert count_mismatches(source, [output_path]) == 0
    next(output_path.iterdir()).rename(output_path / "renamed.dpx")
    assert count_mismatches(source, [output_path]) == 1


def test_generates_different_data_each_time(tmp_path: Path) -> None:
    assert generate_source(tmp_path / "first", 100).digests != generate_source(tmp_path / "second", 100).digests
