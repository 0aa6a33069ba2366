"""One unencrypted TCP flow per fetcher: the baseline between sites, and a check of what a link can carry."""

import sys
from collections.abc import Collection
from pathlib import Path

from bench.network import Host
from bench.swarm import Swarm


class TcpSwarm(Swarm):
    def prepare(self, sharer: Host, fetchers: list[Host], source_path: Path, deferred: Collection[Host] = ()) -> None:
        if source_path.is_dir():
            raise SystemExit(f"the tcp baseline copies one file, but {source_path} is a directory")
        script = str(Path(__file__).with_name("tcp_node.py"))
        receivers = [(host, "receive", self.directories[host.index] / source_path.name) for host in fetchers]
        for host, role, path in [(sharer, "send", source_path), *receivers]:
            command = host.wrap_command([sys.executable, script, role, sharer.address, str(path)])
            self.start_process(host, command, has_pipes=True)
            self.expect_line(host, "ready")

    def share_file(self, sharer: Host, source_path: Path) -> str:
        return source_path.name

    def fetch_file(self, host: Host, file_id: str, output_path: Path) -> None:
        self.send_line(host, "start")
        self.expect_line(host, "done")
