"""Pins are read from a data directory that a real daemon has written."""

import tarfile
import tempfile
import threading
import unittest
import unittest.mock
from pathlib import Path
from types import SimpleNamespace
from typing import cast

from faulttest import database, stores
from faulttest.node import Node

FIXTURE_PATH = Path(__file__).parents[2] / "crates/reelswarm/tests/fixtures/data-directory-62e5c46.tar.gz"


class PinTests(unittest.TestCase):
    def setUp(self) -> None:
        root = Path(self.enterContext(tempfile.TemporaryDirectory()))
        with tarfile.open(FIXTURE_PATH) as archive:
            archive.extractall(root, filter="data")
        volume = SimpleNamespace(lock=threading.RLock())
        self.node = cast(Node, SimpleNamespace(data_directory=root / "ana.data", volume=volume))
        self.database_path = self.node.data_directory / stores.DATABASE_FILE_NAME
        self.sizes = {
            path.stem: int.from_bytes(path.read_bytes()[stores.HEADER_SIZE_FIELD], "little")
            for path in self.node.data_directory.glob("store/*.copy")
        }

    def test_pin_has_the_hash_of_its_copy_and_a_copy_without_a_record_is_no_pin(self) -> None:
        self.assertEqual(len(self.sizes), 4)
        hashes = [stores.hash_copy(self.node, *copy) for copy in self.sizes.items()]
        self.assertNotIn(None, hashes)
        self.assertEqual([stores.hash_pin(self.node, *copy) for copy in self.sizes.items()], hashes)
        self.database_path.unlink()
        self.assertEqual([stores.hash_pin(self.node, *copy) for copy in self.sizes.items()], [None] * 4)

    def test_cached_copy_is_no_pin(self) -> None:
        # Size 200, last used at 1 s, seeded, no pin.
        with unittest.mock.patch.object(stores, "read_local_record", return_value=bytes([200, 1, 1, 0, 1, 0])):
            self.assertEqual([stores.hash_pin(self.node, *copy) for copy in self.sizes.items()], [None] * 4)

    def test_damaged_page_is_an_error(self) -> None:
        content = self.database_path.read_bytes()
        self.database_path.write_bytes(content.replace(database.LOCAL_TABLE_NAME, database.LOCAL_TABLE_NAME.upper()))
        with self.assertRaises(database.TornPageError):
            stores.hash_pin(self.node, *self.sizes.popitem())
