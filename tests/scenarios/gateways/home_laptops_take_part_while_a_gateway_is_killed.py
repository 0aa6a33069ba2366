"""A laptop that reached only one machine could not join, never saw `saved`, and fetched only what that machine held.

Steps: two laptops behind masquerading reach nothing but two gateways. They join with tokens of an admin in the studio,
and share until `saved`. One fetches a file that is too large for any quota in the studio, so it comes from the other
laptop, and the gateway that forwards it is killed. Then the admin removes a laptop.
Promises: a gateway forwards only for current devices and unexpired tokens, within its rate limit,
and its loss costs only time.
"""

import json
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import homes
import lib

LARGE_FILE_BYTES = 24_000_000
RATE_LIMIT_BYTES_PER_SECOND = 4_000_000


def count_forwarded_bytes(gateway):
    return homes.get_connectivity(gateway)["forwarded_bytes"]


def check_fetch_between_laptops(world, sharer, fetcher, gateways):
    initial_bytes = {gateway: count_forwarded_bytes(gateway) for gateway in gateways}
    start_time = time.monotonic()
    file_id = sharer.share(size=LARGE_FILE_BYTES, saved=0)
    with ThreadPoolExecutor() as pool:
        fetch = pool.submit(fetcher.fetch, file_id, timeout=120, path=fetcher.out + "/cut", keep=True)

        def count_new_bytes(gateway):
            return count_forwarded_bytes(gateway) - initial_bytes[gateway]

        assert lib.wait(lambda: max(map(count_new_bytes, gateways)) > LARGE_FILE_BYTES / 4, 60, 0.05)
        victim = max(gateways, key=count_new_bytes)
        byte_count, seconds = count_new_bytes(victim), time.monotonic() - start_time
        victim.kill()
        # The limit has a burst of 20 ms, and each connection may be one read ahead.
        max_bytes = RATE_LIMIT_BYTES_PER_SECOND * seconds + 500_000
        world.expect(byte_count <= max_bytes, "the gateway keeps its rate limit", byte_count, seconds)
        reply = fetch.result()
    is_equal = not lib.err(reply) and lib.sha(fetcher.out + "/cut") == world.files[file_id]["sha"]
    world.expect(is_equal, "the fetch outlasts its gateway", reply)
    world.expect(sharer.wait_saved(file_id, 60).get("state") == "saved", "the other laptop's receipt arrives")
    return next(gateway for gateway in gateways if gateway is not victim)


def run_scenario(world):
    world.settings["quota"] = "10 MB"
    ana, ben = world.add("ana"), world.add("ben")
    gateways = [homes.add_gateway(world, name, wan_rate_limit="32 Mbit/s") for name in ("gate1", "gate2")]
    world.converge()
    expiring_token = ana.post("invite", invitee={"member": {"name": "late"}}, lifetime_seconds=1)["token"]
    homes.confine_next_nodes(world, 2, gateways)
    cleo, dan = (world.add(name, site="home", quota="1 GB") for name in ("cleo", "dan"))
    for laptop in (cleo, dan):
        world.expect(homes.wait_until_registered(laptop, 2), "it registers", homes.get_connectivity(laptop))
        file_id = laptop.share(saved=60)
        world.expect(file_id in world.saved, f"the share of {laptop.name} is saved")
        world.expect(not lib.err(ben.fetch(file_id, timeout=60)), "the studio fetches it")
    world.expect(not lib.err(cleo.fetch(ben.share(), timeout=60)), "a laptop fetches the studio's file")
    world.expect(world.converge(), "all have one index")
    checks = json.loads(cleo.cli("doctor", "--json")[1])["checks"]
    world.expect("gate1" in str([check for check in checks if check["subject"] == "connections"]), "doctor", checks)

    arguments = ["join", expiring_token, "--site", "home", "--listen", f"{cleo.ip}:26001"]
    code, _, message = cleo.cli(*arguments, data_directory=cleo.home + "/late")
    world.expect(code != 0 and "has not expired" in message, "an expired token is not forwarded", message)

    gateway = check_fetch_between_laptops(world, cleo, dan, gateways)

    ana.cli("remove", "dan", "--force", "--yes")
    world.expect(lib.wait(lambda: dan.get("status").get("is_removed"), 60), "the laptop learns of its removal")
    cleo.stop()
    is_idle = lib.wait(lambda: homes.get_connectivity(gateway)["forwarded_connection_count"] == 0, 60)
    world.expect(is_idle, "nothing is forwarded for it", homes.get_connectivity(gateway))


lib.run(run_scenario, sys.argv[1])
