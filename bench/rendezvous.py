"""Barriers for a trial on separate machines: a table of addresses, tokens and measurements that one machine serves."""

import json
import threading
import time
from collections.abc import Iterator
from contextlib import closing, contextmanager
from http.client import HTTPConnection, HTTPException
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Any

from bench.concurrency import wait_until

PORT = 7419
POLL_INTERVAL_S = 0.5
# Exceeds a poll interval and the longest request, so that every machine learns a start time before it passes.
START_DELAY_S = 2


class RemoteError(RuntimeError):
    """Another machine has published an `error`."""


class TableServer(ThreadingHTTPServer):
    # Closing the server then waits until the last replies are sent.
    daemon_threads = False
    request_queue_size = 1024


@contextmanager
def serve_table(address: str) -> Iterator[None]:
    """A POST to /TRIAL/KEY adds its JSON object to that row, and returns the row and the trial's errors."""
    table: dict[tuple[str, str], dict[str, Any]] = {}

    class Handler(BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            _, trial, key = self.path.split("/")
            row = table.setdefault((trial, key), {})
            request = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
            row.update(request["values"])
            values = dict(row) if 0 < request["count"] <= len(row) else {}
            self.send_response(200)
            self.end_headers()
            self.wfile.write(json.dumps({"values": values, "errors": dict(table.get((trial, "error"), {}))}).encode())

        def log_message(self, format: str, *arguments: object) -> None:
            pass

    with TableServer((address, PORT), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield
        finally:
            server.shutdown()


class Rendezvous:
    """One machine's client of the table."""

    def __init__(self, coordinator: str, trial: str, index: int, count: int, timeout_s: float) -> None:
        self._coordinator, self._trial, self._timeout_s = coordinator, trial, timeout_s
        self._index, self._count = index, count

    def publish_value(self, key: str, value: object) -> None:
        self._poll_row(key, {self._index: value}, 0, ignores_errors=True)

    def wait_for_values(self, key: str, count: int, ignores_errors: bool = False) -> list[Any]:
        """Waits until `count` machines have published `key`. Can raise RemoteError, unless `ignores_errors`."""
        return self._poll_row(key, {}, count, ignores_errors)

    def exchange_values(self, key: str, value: object = None) -> list[Any]:
        """Publishes `value`, and returns the values of all machines in order of their indices."""
        return self._poll_row(key, {self._index: value}, self._count, ignores_errors=False)

    def wait_for_start(self, key: str) -> float:
        """Returns on all machines at the same Unix time, and returns that time."""
        start_time: float = max(self.exchange_values(key, time.time())) + START_DELAY_S
        time.sleep(max(0, start_time - time.time()))
        return start_time

    def _poll_row(self, key: str, values: dict[int, object], count: int, ignores_errors: bool) -> list[Any]:
        """Repeats `values` in each request, since the previous trial's server may have received the first."""
        row: dict[str, Any] = {}

        def update_row() -> bool:
            try:
                with closing(HTTPConnection(self._coordinator, PORT, timeout=30)) as connection:
                    connection.request("POST", f"/{self._trial}/{key}", json.dumps({"values": values, "count": count}))
                    reply = json.load(connection.getresponse())
            except (OSError, HTTPException, ValueError):
                return False
            if reply["errors"] and not ignores_errors:
                raise RemoteError(f"machines {', '.join(reply['errors'])} failed")
            row.update(reply["values"])
            return len(row) >= count

        wait_until(update_row, self._timeout_s, f"{count} values of {key}", POLL_INTERVAL_S)
        return [row[index] for index in sorted(row, key=int)]
