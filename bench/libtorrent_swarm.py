"""Runs libtorrent as the baseline.

Creating the torrent and the peer lists is not timed. Both ends hash each piece during the transfer,
and neither encrypts or syncs to disk.
"""

import json
import random
import sys
from collections.abc import Collection
from dataclasses import dataclass, field
from pathlib import Path

import libtorrent

from bench.network import Host
from bench.swarm import Swarm

PORT = 6881


@dataclass(frozen=True)
class Profile:
    settings: dict[str, object] = field(default_factory=dict)
    piece_bytes: int = 0  # 0 selects libtorrent's default.
    random_peer_count: int = 0
    same_site_peer_count: int = 0
    other_site_peer_count: int = 0
    # Number of nodes in each site that also connect to one node of another site.
    cross_site_link_count: int = 0


PROFILES = {
    # Default settings over TCP, with the 50 random peers that a tracker returns.
    "libtorrent": Profile(random_peer_count=50),
    # The fastest configuration found by a sweep: a site-aware topology and short request queues.
    "libtorrent-tuned": Profile(
        settings={
            "unchoke_slots_limit": -1,
            "request_queue_time": 1,
            "max_out_request_queue": 6,
            "send_not_sent_low_watermark": 16384,
        },
        piece_bytes=64 << 10,
        same_site_peer_count=4,
        cross_site_link_count=8,
    ),
}
GIGABIT_PROFILES = {
    "libtorrent": Profile(piece_bytes=1 << 20, random_peer_count=50),
    "libtorrent-tuned": Profile(
        settings={**libtorrent.high_performance_seed(), "unchoke_slots_limit": -1, "request_queue_time": 1},
        piece_bytes=1 << 20,
        same_site_peer_count=4,
        other_site_peer_count=2,
    ),
}


class LibtorrentSwarm(Swarm):
    def __init__(self, hosts: list[Host], directories: list[Path], profile: Profile, port: int = PORT) -> None:
        super().__init__(hosts, directories)
        self.profile, self.port = profile, port
        self._participants: list[Host] = []
        self._initial_peers: dict[Host, str] = {}

    def create_torrent(self, source_path: Path) -> bytes:
        files = libtorrent.list_files(str(source_path))
        torrent = libtorrent.create_torrent(files, self.profile.piece_bytes, libtorrent.create_torrent.v1_only)
        libtorrent.set_piece_hashes(torrent, str(source_path.parent))
        return bytes(libtorrent.bencode(torrent.generate()))

    def start_node(self, host: Host, torrent_path: Path, output_directory: Path, is_seeder: bool) -> None:
        job = {
            "port": self.port,
            "settings": self.profile.settings,
            "torrent_path": str(torrent_path),
            "output_directory": str(output_directory),
            "flags": ["seed_mode"] if is_seeder else [],
        }
        script = str(Path(__file__).with_name("libtorrent_node.py"))
        command = host.wrap_command([sys.executable, script, host.address, json.dumps(job)])
        self.start_process(host, command, has_pipes=True)

    def prepare(self, sharer: Host, fetchers: list[Host], source_path: Path, deferred: Collection[Host] = ()) -> None:
        torrent_path = self.directories[sharer.index] / "source.torrent"
        torrent_path.write_bytes(self.create_torrent(source_path))
        self.start_node(sharer, torrent_path, source_path.parent, is_seeder=True)
        for host in fetchers:
            self.start_node(host, torrent_path, self.directories[host.index], is_seeder=False)
        self._participants = [sharer, *(host for host in fetchers if host not in deferred)]
        self._initial_peers = {host: self.select_peers(host, self._participants) for host in self._participants}
        for host in [sharer, *fetchers]:
            self.expect_line(host, "ready")

    def share_file(self, sharer: Host, source_path: Path) -> str:
        for host, peers in self._initial_peers.items():
            self.send_line(host, peers)
        return source_path.name

    def fetch_file(self, host: Host, file_id: str, output_path: Path) -> None:
        if host not in self._initial_peers:
            self._participants.append(host)
            self.send_line(host, self.select_peers(host, self._participants))
        self.expect_line(host, "done")

    def select_peers(self, host: Host, participants: list[Host]) -> str:
        """Returns the addresses that a tracker would give `host` now, as a JSON list."""

        def sample_hosts(candidates: list[Host], count: int) -> list[Host]:
            others = [candidate for candidate in candidates if candidate.index != host.index]
            return random.sample(others, min(count, len(others)))

        local = [peer for peer in participants if peer.site_index == host.site_index]
        remote = [peer for peer in participants if peer.site_index != host.site_index]
        peers = [
            *sample_hosts(participants, self.profile.random_peer_count),
            *sample_hosts(local, self.profile.same_site_peer_count),
            *sample_hosts(remote, self.profile.other_site_peer_count),
            *sample_hosts(remote, int(local.index(host) < self.profile.cross_site_link_count)),
        ]
        return json.dumps([peer.address for peer in peers])
