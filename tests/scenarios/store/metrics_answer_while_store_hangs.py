"""While the store's volume hangs, /metrics does not answer, and each scrape takes a thread until the daemon hangs.

Steps:
1. ben's store is on a FUSE volume, like a NAS, and he has `metrics_listen`. The volume's server stops.
2. A scraper polls /metrics with a timeout. It makes 600 requests, which at an interval of 15 s take 2.5 hours.
3. ana shares a file, and ben is asked for his list.

Promises: O12, O3, B12, and the rule of section H. Expected: the scrape answers, and ben stays in the group.
--control stops the server, but does not scrape.
"""

import http.client
import os
import signal
import subprocess
import sys
import time

import lib

SCRAPE_COUNT = 600


def scrape_metrics(node, timeout):
    connection = http.client.HTTPConnection(node.ip, 9740, timeout=timeout)
    try:
        connection.request("GET", "/metrics")
        return connection.getresponse().status == 200
    except OSError:
        return False
    finally:
        connection.close()


def stall_store(world, server, mount_point):
    assert lib.wait(lambda: os.path.ismount(mount_point), 10)
    ana = world.add("ana")
    ben = world.add("ben", store_directory=mount_point, metrics_listen="0.0.0.0:9740", quota="1 kB")
    assert world.converge() and scrape_metrics(ben, 20)
    server.send_signal(signal.SIGSTOP)
    time.sleep(2)
    if "--control" not in sys.argv:
        world.expect(scrape_metrics(ben, 10), "a scrape is answered")
        for _ in range(SCRAPE_COUNT // 30):
            lib.parallel(lambda _: scrape_metrics(ben, 0.3), range(30))
    thread_count = len(os.listdir(f"/proc/{ben.proc.pid}/task"))
    world.expect(thread_count < 100, "the threads are bounded", thread_count)
    file_id = ana.share(saved=0)
    is_listed = lib.wait(lambda: file_id in str(ben.get("files", limit=3)), 10)
    world.expect(is_listed, "ben lists a new share", ben.get("status", limit=3))


def run_scenario(world):
    source_directory, mount_point = f"{world.dir}/export", f"{world.dir}/nas"
    lib.sh(f"mkdir {source_directory} {mount_point}")
    server = subprocess.Popen(["bindfs", "-f", source_directory, mount_point])
    world.mounts.append(mount_point)
    try:
        stall_store(world, server, mount_point)
    finally:
        server.kill()


lib.run(run_scenario, sys.argv[1], os.environ.get("RECORD_DIRECTORY"))
