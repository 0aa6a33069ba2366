"""A `recover` whose client ends during the publication writes the plaintext, but leaves no audit record.

Steps: send the request, and close the connection as soon as the output exists. Repeat it 10 times for each route.
Promise: O13. Expected: each output has a record.
--control reads each reply before it closes the connection.
"""

import json
import os
import socket
import sys
import time

import lib

IS_CONTROL = "--control" in sys.argv


def write_output(node, route, file_id, path):
    body = json.dumps({"file": file_id, "path": path})
    headers = f"Host: localhost\r\nContent-Type: application/json\r\nContent-Length: {len(body)}\r\n"
    with socket.socket(socket.AF_UNIX) as connection:
        connection.connect(f"{node.data}/api.sock")
        connection.sendall(f"POST /v1/{route} HTTP/1.1\r\n{headers}\r\n{body}".encode())
        assert lib.wait(lambda: os.path.exists(path), 30, 0.0001)
        if IS_CONTROL:
            assert b" 200 " in connection.recv(4096)


def run_scenario(world):
    ana, ben, _ = [world.add(name, machine=name) for name in ("ana", "ben", "cleo")]
    file_id = ana.share()
    assert world.saved and world.converge()
    for route in ("fetch", "recover"):
        if route == "recover":
            assert ana.cli("retract", file_id)[0] == 0 and world.converge()
        paths = [f"{ben.out}/{route}-{index}" for index in range(10)]
        for path in paths:
            write_output(ben, route, file_id, path)
        time.sleep(2)
        assert all(lib.sha(path) == world.files[file_id]["sha"] for path in paths)
        details = {record["detail"] for record in json.loads(ben.cli("audit", "--json")[1])["records"]}
        missing_count = len(set(paths) - details)
        world.expect(missing_count == 0, f"each output of `{route}` has an audit record", f"{missing_count=}")


lib.run(run_scenario, sys.argv[1])
