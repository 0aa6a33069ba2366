"""Daemons of the binary at `REELSWARM_BINARY`, on the loopback interface."""

import errno
import json
import os
import random
import socket
import subprocess
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

TIMEOUT_SECONDS = 60
DAEMON_NOT_RUNNING_EXIT_CODE = 8
# Below the ephemeral ports, so that no socket of a concurrent test takes the port of a stopped daemon.
PORT_RANGE = range(12_000, 32_000)


def wait_until(predicate: Callable[[], object]) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not predicate():
        assert time.monotonic() < deadline, f"predicate is false after {TIMEOUT_SECONDS} s"
        time.sleep(0.1)


def reserve_port() -> socket.socket:
    """Returns a UDP socket that reserves the free TCP port of the same number, as in the end-to-end tests."""
    lock = socket.socket(type=socket.SOCK_DGRAM)
    address = ("127.0.0.1", random.choice(PORT_RANGE))
    try:
        lock.bind(address)
        socket.create_server(address).close()
    except OSError as error:
        lock.close()
        if error.errno != errno.EADDRINUSE:
            raise
        return reserve_port()
    return lock


class Node:
    def __init__(self, data_directory: Path, site: str, enrollment: list[str], config: str) -> None:
        self.command = [os.environ["REELSWARM_BINARY"], "--json", "--data-dir", str(data_directory)]
        self.home_directory = data_directory.with_name(f"{data_directory.name}-home")
        self.home_directory.mkdir()
        self.port_lock = reserve_port()
        port = self.port_lock.getsockname()[1]
        self.run_json(*enrollment, "--site", site, "--listen", f"127.0.0.1:{port}")
        config_path = data_directory / "config.toml"
        config_path.write_text(f"{config}\n{config_path.read_text()}")
        self.start_daemon()

    def start_daemon(self) -> None:
        self.process = subprocess.Popen([*self.command, "daemon"], env=os.environ | {"HOME": str(self.home_directory)})

    def run_json(self, *arguments: str) -> Any:
        return json.loads(subprocess.check_output([*self.command, *arguments], timeout=TIMEOUT_SECONDS))

    def is_ready(self) -> bool:
        return self.get_state() == "ready"

    def get_state(self) -> str | None:
        try:
            return str(self.run_json("status")["state"])
        except subprocess.CalledProcessError as error:
            if error.returncode != DAEMON_NOT_RUNNING_EXIT_CODE:
                raise
            return None

    def list_file_names(self) -> list[str]:
        return [file["name"] for file in self.run_json("list")["files"]]

    def kill_daemon(self) -> None:
        self.process.kill()
        self.process.wait()


class Group:
    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.nodes: list[Node] = []

    def start_node(self, name: str, site: str = "london", token: str = "", config: str = "") -> Node:
        """The first node creates the group. A later node joins with `token`, or with a new invitation."""
        if self.nodes:
            enrollment = ["join", token or self.nodes[0].run_json("invite", name)["token"], "--key-storage", "file"]
        else:
            enrollment = ["init", "--group", "Valmora Post", "--name", name, "--key-storage", "file"]
        node = Node(self.directory / name, site, enrollment, config)
        self.nodes.append(node)
        wait_until(node.is_ready)
        return node

    def share_file(self, node: Node, name: str, *options: str, size_bytes: int = 1000) -> bytes:
        """Shares random content as `name`, waits until `node` lists it, and returns the content."""
        content = os.urandom(size_bytes)
        path = self.directory / f"source-{content[:8].hex()}"
        path.write_bytes(content)
        node.run_json("share", str(path), "--no-wait", "--name", name, *options)
        wait_until(lambda: name in node.list_file_names())
        return content
