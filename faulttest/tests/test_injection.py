"""The injected faults have their intended effect on a real kernel."""

import errno
import itertools
import os
import subprocess
import sys
import tempfile
import unittest
from pathlib import Path

from bench.cluster import PORT
from bench.network import UNLIMITED_LINK, Host, Network, Site, wrap_in_namespace
from faulttest.partitions import apply_partition, list_blocked_pairs
from faulttest.schedule import PARTITIONS, Fault
from faulttest.volume import Volume, enter_private_mount_namespace, write_durably


def is_forwarded(network: Network, source: Host, destination: Host, port: int) -> bool:
    """Asks the kernel of the source's router for its forwarding decision."""
    query = f"ip route get {destination.address} from {source.address} iif port{source.index} ipproto 6 dport {port}"
    command = wrap_in_namespace(network.routers[source.site_index], query.split())
    return subprocess.run(command, capture_output=True).returncode == 0


@unittest.skipUnless(sys.platform == "linux" and os.geteuid() == 0, "loop devices and namespaces require root")
class InjectionTests(unittest.TestCase):
    @classmethod
    def setUpClass(cls) -> None:
        enter_private_mount_namespace()

    def create_volume(self) -> Volume:
        volume = Volume(Path(self.enterContext(tempfile.TemporaryDirectory())))
        volume.create_file_system()
        self.addCleanup(volume.unmount_image)
        return volume

    def test_power_loss_keeps_only_synced_data(self) -> None:
        volume = self.create_volume()
        (volume.path / "unsynced").write_bytes(b"unsynced")
        write_durably(volume.path / "synced", b"synced")
        self.assertTrue(volume.drop_unsynced_writes())
        self.assertEqual((volume.path / "synced").read_bytes(), b"synced")
        self.assertEqual((volume.path / "unsynced").read_bytes(), b"")

    def test_full_disk_refuses_writes(self) -> None:
        volume, content = self.create_volume(), bytes(16 << 10)
        volume.consume_free_space(0)
        with self.assertRaises(OSError) as raised:
            write_durably(volume.path / "file", content)
        self.assertEqual(raised.exception.errno, errno.ENOSPC)
        volume.release_free_space()
        write_durably(volume.path / "file", content)

    def test_partitions_drop_exactly_the_blocked_pairs(self) -> None:
        network = self.enterContext(Network([Site(UNLIMITED_LINK, [UNLIMITED_LINK] * 2)] * 2))
        pairs = set(itertools.permutations(network.hosts, 2))

        def find_dropped_pairs(port: int) -> set[tuple[Host, Host]]:
            return {pair for pair in pairs if not is_forwarded(network, *pair, port)}

        for name in PARTITIONS:
            partition = Fault(name, 0, 0, (0, 2, 1, 3), 1)
            expected = set(list_blocked_pairs(partition, network.hosts)) & pairs
            with self.subTest(name), apply_partition(network, partition):
                self.assertTrue(expected)
                self.assertEqual(find_dropped_pairs(PORT), expected)
                self.assertEqual(find_dropped_pairs(PORT + 1), set() if name == "outbound_only" else expected)
        self.assertEqual(find_dropped_pairs(PORT), set())
