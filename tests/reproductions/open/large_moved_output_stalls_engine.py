"""Renaming a large seeded output, while a second fetch copies from it, blocks every transfer of the device.

Steps: b fetches 4 GiB, then fetches it to a second path. One second later the user renames the first output. Meanwhile
b repeatedly requests one byte of an unrelated small file through `play`. Promises F19 (no transfer starves), F4, F14.
Expected: each request is answered within 3 s, and the second fetch succeeds. --control leaves out the rename.
"""

import os
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from lib import MB, run

IS_CONTROL = "--control" in sys.argv
SIZE_BYTES = int(os.environ.get("SIZE_MB", 4096)) * MB


def run_scenario(world):
    sharer, fetcher = world.add("a"), world.add("b", quota="1 MB")
    small_id = sharer.post("share", path=world.source(200_000))["file_id"]
    source_path = world.dir + "/cut.mov"
    with open(source_path, "wb") as source:
        source.truncate(SIZE_BYTES)
    file_id = sharer.post("share", path=source_path)["file_id"]
    assert "digest" in fetcher.post("fetch", file=file_id, path=fetcher.out + "/first.mov", limit=200)
    url = fetcher.post("play", file=small_id)["url"]
    world.say("first fetch completed")

    def measure_latency():
        start_time = time.monotonic()
        subprocess.run(
            ["nsenter", "--net=" + fetcher.ns, "curl", "-s", "--noproxy", "*", "-m", "90", "-r", "0-0", url],
            capture_output=True,
        )
        time.sleep(0.2)
        return round(time.monotonic() - start_time - 0.2, 2)

    fetch = ThreadPoolExecutor(1).submit(
        fetcher.post, "fetch", file=file_id, path=fetcher.out + "/second.mov", limit=200
    )
    world.say("latencies before the rename", [measure_latency() for _ in range(5)])
    if not IS_CONTROL:
        os.rename(fetcher.out + "/first.mov", fetcher.out + "/renamed.mov")
    deadline, latencies = time.monotonic() + 12, []
    while time.monotonic() < deadline:
        latencies.append(measure_latency())
    world.expect(max(latencies) < 3, "an unrelated playback is answered within 3 s", sorted(latencies)[-5:])
    world.expect(
        not fetch.done() or "digest" in fetch.result(),
        "the second fetch does not fail",
        fetch.done() and fetch.result().get("error"),
    )


run(run_scenario, sys.argv[1])
