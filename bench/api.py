"""A client of the daemon's local API. Polling 1,000 nodes through the command line would load the host."""

import json
import socket
from collections.abc import Iterable, Iterator
from contextlib import ExitStack
from typing import Any

from bench.cluster import Cluster
from bench.network import Host

REPLY_TIMEOUT_S = 120


class NotFoundError(RuntimeError):
    """The node does not know the requested file."""


def send_request(connection: socket.socket, cluster: Cluster, host: Host, route: str, body: object = None) -> None:
    """Uses HTTP/1.0, whose reply ends with the connection. `http.client` would dominate a poll of 1,000 nodes."""
    method, content = ("GET", "") if body is None else ("POST", json.dumps(body))
    headers = f"Host: localhost\r\nContent-Type: application/json\r\nContent-Length: {len(content)}"
    connection.settimeout(REPLY_TIMEOUT_S)
    connection.connect(str(cluster.get_data_directory(host) / "api.sock"))
    connection.sendall(f"{method} /v1/{route} HTTP/1.0\r\n{headers}\r\n\r\n{content}".encode())


def read_reply(connection: socket.socket, host: Host) -> bytes:
    head, _, content = b"".join(iter(lambda: connection.recv(1 << 16), b"")).partition(b"\r\n\r\n")
    if not head:
        raise ConnectionError(f"node {host.index} closed the API connection without a reply")
    if (status := int(head.split()[1])) != 200:
        error_type = NotFoundError if status == 404 else RuntimeError
        raise error_type(f"node {host.index}: HTTP status {status}: {content.decode()}")
    return content


def request_bytes(cluster: Cluster, host: Host, route: str, body: object = None) -> bytes:
    """Sends a POST if there is a `body`, and otherwise a GET."""
    with socket.socket(socket.AF_UNIX) as connection:
        send_request(connection, cluster, host, route, body)
        return read_reply(connection, host)


def request_json(cluster: Cluster, host: Host, route: str, body: object = None) -> Any:
    return json.loads(request_bytes(cluster, host, route, body))


def query_hosts(cluster: Cluster, hosts: Iterable[Host], route: str) -> Iterator[tuple[Host, Any]]:
    """Sends every request before it reads a reply, so the daemons work in parallel. A 404 reply yields None."""
    with ExitStack() as cleanup:
        connections = {host: cleanup.enter_context(socket.socket(socket.AF_UNIX)) for host in hosts}
        for host, connection in connections.items():
            send_request(connection, cluster, host, route)
        for host, connection in connections.items():
            try:
                yield host, json.loads(read_reply(connection, host))
            except NotFoundError:
                yield host, None


def read_index_digest(cluster: Cluster, host: Host) -> str | None:
    """Returns None until the daemon serves its API."""
    try:
        return str(request_json(cluster, host, "status")["index_digest"])
    except (FileNotFoundError, ConnectionRefusedError):
        return None
