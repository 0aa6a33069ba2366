"""The tool's own handling of daemons causes no failure that the checker would blame on them."""

import os
import signal
import tempfile
import unittest
from pathlib import Path

from bench.network import UNLIMITED_LINK, Host
from faulttest.node import VolumeCluster


class DaemonStartTests(unittest.TestCase):
    def test_daemon_that_is_paused_at_once_has_left_the_session_of_the_tool(self) -> None:
        directory = Path(self.enterContext(tempfile.TemporaryDirectory()))
        binary = directory / "daemon"
        binary.write_text("#!/bin/sh\nexec sleep 60\n")
        binary.chmod(0o755)
        host = Host(0, 0, "", "127.0.0.1", UNLIMITED_LINK)
        cluster = VolumeCluster([host], [directory], binary)
        for _ in range(20):
            cluster.start_daemon(host)
            cluster.signal_daemon(host, signal.SIGSTOP)
            process_id = cluster.processes[host.index].pid
            session_id = os.getsid(process_id)
            cluster.stop_daemon(host)
            self.assertEqual(session_id, process_id)
