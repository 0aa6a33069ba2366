"""The description of a directory follows the specification of the packed stream."""

import os
import tempfile
import unittest
from pathlib import Path

from faulttest.content import read_plaintext


class ContentTests(unittest.TestCase):
    def test_packed_stream_equals_the_documented_vector(self) -> None:
        root = Path(self.enterContext(tempfile.TemporaryDirectory()))
        (root / "a").write_bytes(b"x" * 300)
        for path in (root / "a", root):
            os.utime(path, ns=(0, 1_000_000_002))
        listing = bytes.fromhex("5253574d5041434b 01000000 20000000 02000000  00 02 02 00  0161 02 02 01 ac02 00")
        self.assertEqual(read_plaintext(root), listing + b"x" * 300)
