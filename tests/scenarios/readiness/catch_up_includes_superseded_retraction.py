"""A laptop becomes `ready` and fetches a retracted cut, if the retraction is superseded between two range listings.

Steps:
1. ben shares a cut and 150 other files. cleo seeds the cut, and stops her daemon with all of those entries. From then
   on she only dials out, with a round trip of 300 ms, and has a link to ana but none to ben, as in a large group.
2. ben retracts the cut, and ana has that retraction.
3. ben retracts the other files, one command each. Meanwhile cleo's daemon starts; she lists and fetches the cut.

The entry IDs are random, so steps 2 and 3 run up to ATTEMPT_COUNT times from a copy of cleo's data directory.
Promises: L3, L6 (a stale disk revives nothing), S18.
Expected: the cut is not listed, and the fetch fails.
--control retracts the other files before cleo's daemon starts.
"""

import os
import queue
import shutil
import socket
import sys
import threading
import time

import lib

IS_CONTROL = "--control" in sys.argv
ONE_WAY_DELAY_SECONDS = 0.15
PROXY_PORT = 27000
ATTEMPT_COUNT = 3
FILES_PER_ATTEMPT = 50


def start_thread(function, *arguments):
    thread = threading.Thread(target=function, args=arguments, daemon=True)
    thread.start()
    return thread


def read_chunks(source, chunks):
    data = True
    while data:
        try:
            data = source.recv(1 << 20)
        except OSError:
            data = b""
        chunks.put((time.monotonic() + ONE_WAY_DELAY_SECONDS, data))


def forward_with_delay(source, destination):
    chunks = queue.SimpleQueue()
    start_thread(read_chunks, source, chunks)
    try:
        destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        while True:
            due_time, data = chunks.get()
            time.sleep(max(0, due_time - time.monotonic()))
            if not data:
                return destination.shutdown(socket.SHUT_RDWR)
            destination.sendall(data)
    except OSError:
        pass


def run_proxy(listener, target_ip):
    while True:
        client, _ = listener.accept()
        server = socket.create_connection((target_ip, 26000))
        start_thread(forward_with_delay, client, server)
        start_thread(forward_with_delay, server, client)


def move_behind_slow_firewall(node, peers):
    rules = "add table ip n\nadd chain ip n p { type nat hook prerouting priority -100; }\n"
    gateway_ip = node.ip[:-1] + "1"
    for port, peer in enumerate(peers, PROXY_PORT):
        start_thread(run_proxy, socket.create_server((gateway_ip, port)), peer.ip)
        rules += f"add rule ip n p ip saddr {node.ip} ip daddr {peer.ip} tcp dport 26000 dnat to {gateway_ip}:{port}\n"
    lib.sh("nft -f -", rules + f"add rule ip t f ip daddr {node.ip} drop\n")


def retract_files(node, file_ids, stop_event):
    while file_ids and not stop_event.wait(0.1):
        node.post("retract", file=file_ids.pop(0))


def run_scenario(world):
    ana, ben = world.add("ana", machine="ana"), world.add("ben", machine="ben")
    cleo = world.add("cleo", machine="cleo", site="home")
    assert world.converge()
    cut_id = ben.share()
    assert cut_id in world.saved and not lib.err(cleo.post("seed", file=cut_id))
    other_ids = [ben.share(size=100, saved=0) for _ in range(ATTEMPT_COUNT * FILES_PER_ATTEMPT)]
    assert all(ben.wait_saved(file_id, 60).get("state") == "saved" for file_id in other_ids) and world.converge()
    cleo.stop()
    shutil.copytree(cleo.data, cleo.home + "/backup", ignore=shutil.ignore_patterns("api.sock"))
    assert ben.post("retract", file=cut_id)["is_propagated"]
    assert world.converge() and cut_id not in ana.ids()
    move_behind_slow_firewall(cleo, [ana])
    for _ in range(1 if IS_CONTROL else ATTEMPT_COUNT):
        stop_event = threading.Event()
        thread = start_thread(retract_files, ben, other_ids, stop_event)
        if IS_CONTROL:
            time.sleep(3)
            stop_event.set()
            thread.join()
        assert cleo.start()
        is_listed = cut_id in cleo.ids()
        result = cleo.cli("fetch", world.files[cut_id]["name"], "--output", cleo.out + "/cut.mov", "--timeout", "10")
        world.expect(not is_listed, "the ready device does not list the retracted cut")
        world.expect(not os.path.exists(cleo.out + "/cut.mov"), "the retracted cut is not fetched", result)
        stop_event.set()
        thread.join()
        if world.failures:
            return
        cleo.stop()
        shutil.rmtree(cleo.data)
        shutil.copytree(cleo.home + "/backup", cleo.data)


lib.run(run_scenario, sys.argv[1], os.environ.get("RECORD_DIRECTORY"))
