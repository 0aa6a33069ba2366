"""rclone from nginx over HTTPS, the fastest other tool for one fetcher. It neither hashes nor syncs."""

import os
import signal
import subprocess
from collections.abc import Collection
from contextlib import suppress
from pathlib import Path

from bench.concurrency import wait_until
from bench.network import Host
from bench.swarm import Swarm
from bench.usage import list_process_tree

PORT = 7443
STREAM_COUNT = 4
START_TIMEOUT_S = 30
# `reuseport` spreads the streams over the workers, and the temporary paths keep nginx out of /var.
NGINX_CONFIGURATION = """
daemon off;
user root;
worker_processes {worker_count};
pid {directory}/nginx.pid;
events {{}}
http {{
    access_log off;
    client_body_temp_path {directory}; fastcgi_temp_path {directory}; proxy_temp_path {directory};
    scgi_temp_path {directory}; uwsgi_temp_path {directory};
    server {{
        listen {address}:{port} ssl reuseport;
        ssl_protocols TLSv1.3;
        ssl_certificate {directory}/certificate.pem;
        ssl_certificate_key {directory}/key.pem;
        root {root};
        autoindex on;
    }}
}}
"""
# Runs its arguments after a line on stdin. It then stays alive, so that its resource usage can be read.
DELAYED_COMMAND = 'read -r _ && "$@" >&2 && echo done && read -r _'


class RcloneSwarm(Swarm):
    def prepare(self, sharer: Host, fetchers: list[Host], source_path: Path, deferred: Collection[Host] = ()) -> None:
        certificate_path = self._start_server(sharer, source_path.parent)
        for host in fetchers:
            output_path = self.directories[host.index] / source_path.name
            command = [
                *("rclone", "copyto", f":http:{source_path.name}", str(output_path)),
                *("--http-url", f"https://{sharer.address}:{PORT}", "--ca-cert", str(certificate_path)),
                *("--multi-thread-streams", str(STREAM_COUNT), "--config", os.devnull),
            ]
            self.start_process(host, host.wrap_command(["sh", "-c", DELAYED_COMMAND, "sh", *command]), has_pipes=True)

    def share_file(self, sharer: Host, source_path: Path) -> str:
        return source_path.name

    def fetch_file(self, host: Host, file_id: str, output_path: Path) -> None:
        self.send_line(host, "start")
        self.expect_line(host, "done")

    def stop_processes(self) -> None:
        """After SIGKILL, the workers of nginx and a running rclone would outlive their parents."""
        for process in self.processes.values():
            for pid in list_process_tree(process.pid) if process.poll() is None else []:
                with suppress(ProcessLookupError):
                    os.kill(pid, signal.SIGKILL)
        super().stop_processes()

    def _start_server(self, host: Host, root: Path) -> Path:
        """Returns the path of the server's certificate."""
        directory = self.directories[host.index]
        request = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=sharer"
        outputs = f"-keyout key.pem -out certificate.pem -addext subjectAltName=IP:{host.address}"
        subprocess.run(f"{request} {outputs}".split(), cwd=directory, check=True, capture_output=True)
        configuration = NGINX_CONFIGURATION.format(
            worker_count=len(os.sched_getaffinity(0)), directory=directory, address=host.address, port=PORT, root=root
        )
        (directory / "nginx.conf").write_text(configuration)
        self.start_process(host, host.wrap_command(["nginx", "-e", "stderr", "-c", str(directory / "nginx.conf")]))
        wait_until((directory / "nginx.pid").exists, START_TIMEOUT_S, "nginx listening")
        return directory / "certificate.pem"
