"""The description of a directory follows the specification of the packed stream."""

import os
import random
import shutil
import tempfile
import unittest
from pathlib import Path

from faulttest.content import describe_plaintext, edit_content, read_plaintext, write_file
from faulttest.digest_table import describe_shared_directory


class ContentTests(unittest.TestCase):
    def test_packed_stream_equals_the_documented_vector(self) -> None:
        root = Path(self.enterContext(tempfile.TemporaryDirectory()))
        (root / "a").write_bytes(b"x" * 300)
        for path in (root / "a", root):
            os.utime(path, ns=(0, 1_000_000_002))
        listing = bytes.fromhex("5253574d5041434b 01000000 20000000 02000000  00 02 02 00  0161 02 02 01 ac02 00")
        self.assertEqual(read_plaintext(root), listing + b"x" * 300)

    @unittest.skipUnless(shutil.which("b3sum"), "b3sum is not on PATH")
    def test_stream_with_digests_equals_the_vector_of_a_daemon(self) -> None:
        root = Path(self.enterContext(tempfile.TemporaryDirectory()))
        (root / "a").write_bytes(bytes(range(251)) * 5000)
        for path in (root / "a", root):
            os.utime(path, ns=(0, 1_000_000_002))
        digest = "b59fbba948d147947bacbb5b52efaf022ae4232b28843c1fdf68f5df68c5c0ba"
        self.assertEqual(describe_shared_directory(root), (1_287_923, digest))

    def test_description_of_a_file_covers_its_bytes_mode_and_mtime(self) -> None:
        path = Path(self.enterContext(tempfile.TemporaryDirectory())) / "a"
        write_file(path, b"content")
        status, descriptions = path.stat(), [describe_plaintext(path)]
        edit_content(path, random.Random(1), should_restore_mtime=True)
        self.assertEqual((path.stat().st_size, path.stat().st_mtime_ns), (status.st_size, status.st_mtime_ns))
        descriptions.append(describe_plaintext(path))
        path.chmod(status.st_mode ^ 0o111)
        descriptions.append(describe_plaintext(path))
        os.utime(path, ns=(0, 1))
        self.assertEqual(len({*descriptions, describe_plaintext(path)}), 4)
