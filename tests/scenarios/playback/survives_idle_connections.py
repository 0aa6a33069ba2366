"""At 64 connections, the playback port closes a running playback instead of an idle connection.

Steps: start to read a playback address. Open 64 further connections to its port, which send nothing. Continue to read.
Promise: F15, M18 (the body ends early only if the address ends).
--control: 8 further connections.
"""

import ctypes
import http.client
import socket
import sys
import time
import urllib.parse

import lib

IS_CONTROL = "--control" in sys.argv


def run_scenario(world):
    viewer = world.add("ana")
    size_bytes = 40 * lib.MB
    url = urllib.parse.urlparse(viewer.post("play", file=viewer.share(size=size_bytes, saved=0))["url"])
    with open(viewer.ns) as namespace:
        assert ctypes.CDLL(None).setns(namespace.fileno(), 0x40000000) == 0  # CLONE_NEWNET
    connection = http.client.HTTPConnection(url.netloc, timeout=60)
    connection.request("GET", url.path)
    response = connection.getresponse()
    received_bytes, idle_connections = len(response.read(lib.MB)), []
    for _ in range(8 if IS_CONTROL else 64):
        idle_connections.append(socket.create_connection((url.hostname, url.port)))
        received_bytes += len(response.read(1 << 16))
    time.sleep(1)
    while chunk := response.read(lib.MB):
        received_bytes += len(chunk)
    world.expect(received_bytes == size_bytes, f"the player receives {size_bytes} bytes", received_bytes)


lib.run(run_scenario, sys.argv[1])
