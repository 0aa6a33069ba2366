"""A fetch must move to the preferred interface while Wi-Fi stays up, and back when the cable is pulled.

Steps:
1. A laptop fetches 70 MB over Wi-Fi at 8 Mbit/s, which would take 70 s. A cable gets the default route.
2. The cable is pulled, and the laptop fetches a small file.
3. The sharer restarts, and fetches from the laptop, whose first published address is gone.

The sharer runs the earlier release, which never closes a link because of its path.
Promises: O6. Expected: most of the first file arrives through the cable, and all fetches succeed.
"""

import os
import sys
from concurrent.futures import ThreadPoolExecutor

import lib
from interfaces import add_interface, disconnect_interface, list_published_ips, read_received_bytes, run_ip
from steps import fetch_file, get_completed_bytes, require

# Large enough for lanes.
FILE_BYTES = 70_000_000


def run_scenario(world):
    tested_binary = world.binary
    laptop = world.add("laptop", finds_address=True, quota="1 MB")
    world.binary = sharer_binary = os.environ.get("REELSWARM_EARLIER_BINARY", tested_binary)
    sharer = world.add("ana")
    world.binary = tested_binary
    paths = [world.source(FILE_BYTES), world.source(2_000_000)]
    large_id, small_id = [sharer.share(source=path, saved=0) for path in paths]
    require(lib.wait(lambda: {large_id, small_id} <= laptop.ids(), 60), "the laptop did not list the files")
    run_ip(laptop, "route add default via 10.77.1.1 metric 600", "route del default metric 0")
    lib.sh(f"nsenter --net={laptop.ns} sysctl -qw net.ipv4.conf.e.rp_filter=0")
    lib.sh("sysctl -qw net.ipv4.conf.v1.rp_filter=0; tc qdisc add dev v1 root tbf rate 8mbit burst 32kb latency 30ms")

    with ThreadPoolExecutor() as pool:
        fetch = pool.submit(fetch_file, world, laptop, large_id, timeout=120)
        require(lib.wait(lambda: get_completed_bytes(laptop), 60), "the fetch did not start")
        add_interface(laptop, "dock", "10.77.40", 100)
        world.say("the cable is plugged in")
        world.expect(fetch.result()[1] == lib.sha(paths[0]), "the fetch completes", fetch.result())
    cable_bytes = read_received_bytes(laptop, "dock")
    world.expect(cable_bytes > FILE_BYTES / 2, "most bytes arrive through the cable", cable_bytes)
    expected = ["10.77.40.2", laptop.ip]
    world.expect(lib.wait(lambda: list_published_ips(sharer, laptop) == expected, 30), "the cable's address is first")

    disconnect_interface(laptop, "dock")
    result = fetch_file(world, laptop, small_id, timeout=60)
    world.expect(result[1] == lib.sha(paths[1]), "a fetch succeeds after the cable is pulled", result)
    sharer.stop()
    file_id = laptop.share(saved=0)
    world.binary = sharer_binary
    require(sharer.start() and world.converge(), "the sharer did not restart")
    world.expect(lib.err(sharer.fetch(file_id, timeout=60)) is None, "the sharer fetches from the laptop")
    world.expect(world.converge(), "both devices have the same index")


lib.run(run_scenario, sys.argv[1])
