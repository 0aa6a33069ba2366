"""libtorrent as the baseline of a crowd on separate machines."""

from bench.concurrency import Timeline
from bench.libtorrent_swarm import PORT, LibtorrentSwarm
from bench.machine_trial import CUT_NAME, MachineTrial


class LibtorrentTrial(MachineTrial):
    """Each file has its own process and port on a machine, so the cut has no priority over the others."""

    swarm: LibtorrentSwarm

    def prepare_node(self) -> None:
        self._swarms: dict[str, LibtorrentSwarm] = {}
        for index, name in enumerate(self.shares):
            if name not in self.own_shares | self.fetches:
                continue
            swarm = self.swarm
            if name != CUT_NAME:
                swarm = LibtorrentSwarm(swarm.hosts, swarm.directories, swarm.profile, PORT + index)
                self.cleanup.callback(swarm.stop_processes)
            if name in self.own_shares:
                self.rendezvous.publish_value(name, swarm.create_torrent(self.directory / name).hex())
            torrent_path = self.directory / f"{name}.torrent"
            torrent_path.write_bytes(bytes.fromhex(self.rendezvous.wait_for_values(name, 1)[0]))
            swarm.start_node(self.host, torrent_path, self.directory, is_seeder=name in self.own_shares)
            swarm.expect_line(self.host, "ready")
            self._swarms[name] = swarm

    def share_file(self, timeline: Timeline, name: str) -> None:
        self._connect_peers(name)

    def fetch_file(self, name: str) -> None:
        self._connect_peers(name)
        self._swarms[name].expect_line(self.host, "done")

    def _connect_peers(self, name: str) -> None:
        swarm, share = self._swarms[name], self.shares[name]
        participants = [swarm.hosts[index] for index in (share.sharer, *share.arrivals_s)]
        swarm.send_line(self.host, swarm.select_peers(self.host, participants))
