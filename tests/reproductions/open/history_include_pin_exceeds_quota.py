"""A pin that is requested while `fetch --include` runs is counted with the size of the selection, so the store exceeds
its quota.

Usage: python3 history_include_pin_exceeds_quota.py BINARY [--control]

Steps: ana shares a directory of 8.3 MB, and ben pins it. cleo has `quota = "1 MiB"` and fetches one item of 0.8 MB with
`--include`. During that fetch, ben runs `drain`, which asks cleo for a pin. No fault is injected.
--control starts the drain after the fetch has ended.

Promise S17: a store stays within `quota`.
Expected: cleo's store has at most 1 MiB of ciphertext, also after a restart.
"""

import glob
import json
import os
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from lib import MB, run, wait

IS_CONTROL = "--control" in sys.argv
QUOTA_BYTES = MB


def measure_store(node):
    return sum(os.stat(path).st_blocks * 512 for path in glob.glob(node.data + "/store/*.copy"))


def run_scenario(world):
    ana, ben = world.add("ana", machine="ana"), world.add("ben", machine="ben")
    cleo = world.add("cleo", machine="cleo", quota="1 MiB", lan_rate_limit="200 kB/s")
    assert world.converge()
    source = world.dir + "/A001"
    os.mkdir(source)
    for name, size in [("small.wav", 800_000), ("large.mov", 7_500_000)]:
        with open(f"{source}/{name}", "wb") as file:
            file.write(os.urandom(size))
    code, stdout, stderr = ana.cli("--json", "share", source, "--timeout", 40)
    assert code == 0, stderr
    file_id = json.loads(stdout)["file_id"]
    assert ben.has_copy(file_id) and measure_store(cleo) == 0 and world.converge()

    with ThreadPoolExecutor(1) as pool:
        fetch = pool.submit(
            cleo.cli, "fetch", "A001", "--include", "small.wav", "--output", cleo.out + "/sound", "--timeout", 80
        )
        assert wait(lambda: os.listdir(cleo.out), 30, 0.05), "the fetch has not started"
        if IS_CONTROL:
            fetch.result()
            time.sleep(1)
        assert ben.cli("drain", "--no-wait")[0] == 0
        assert fetch.result()[0] == 0, fetch.result()
    cleo.configure(lan_rate_limit="unlimited")
    cleo.proc.send_signal(signal.SIGHUP)
    wait(lambda: cleo.has_copy(file_id), 15)
    time.sleep(10)
    world.expect(
        measure_store(cleo) <= QUOTA_BYTES,
        "cleo's store is within its quota of 1 MiB",
        measure_store(cleo),
        "bytes;",
        cleo.get("drain"),
    )
    cleo.stop()
    assert cleo.start()
    time.sleep(5)
    world.expect(
        measure_store(cleo) <= QUOTA_BYTES,
        "the same holds after a restart",
        measure_store(cleo),
        "bytes;",
        cleo.get("drain"),
    )


run(run_scenario, sys.argv[1])
