"""A peer was unreachable while the first address of its DNS name dropped packets, although the second one worked.

Steps:
1. Every device listens on [::] and advertises a DNS name with an IPv6 and an IPv4 address.
2. The router rejects IPv6 with ICMPv6. The daemons restart, and one fetches 1 MB.
3. The router silently drops IPv6, as a VPN that carries only IPv4 does. The daemons restart, and one fetches 1 MB.

Expected: both fetches complete within TIMEOUT_SECONDS.
"""

import sys
import time

import lib

TIMEOUT_SECONDS = 45


def filter_ipv6(verdict):
    lib.sh("nft flush chain ip6 t f && nft add rule ip6 t f meta l4proto tcp " + verdict)


def measure_fetch(world, nodes, file_id, fetcher):
    for node in nodes:
        node.stop()
    start_time = time.monotonic()
    for node in nodes:
        node.start(ready=False)
    reply = fetcher.fetch(file_id, timeout=TIMEOUT_SECONDS)
    return lib.err(reply), round(time.monotonic() - start_time, 1), [node.state() for node in nodes]


def run_scenario(world):
    nodes = world.group(["a", "b", "c", "d"])
    lib.sh("echo 1 > /proc/sys/net/ipv6/conf/all/forwarding")
    lib.sh("nft -f -", "table ip6 t {\n chain f {\n type filter hook forward priority 0;\n }\n}\n")
    hosts = "127.0.0.1 localhost\n"
    for index, node in enumerate(nodes, 1):
        lib.sh(f"ip addr add 2001:db8:{index}::1/64 dev v{index} nodad")
        lib.sh(
            f"nsenter --net={node.ns} ip -b -",
            f"addr add 2001:db8:{index}::2/64 dev e nodad\nroute add ::/0 via 2001:db8:{index}::1\n",
        )
        hosts += f"2001:db8:{index}::2 {node.name}.studio.test\n{node.ip} {node.name}.studio.test\n"
    for name, text in (("hosts", hosts), ("host.conf", "multi on\n")):
        with open(f"{world.dir}/{name}", "w") as file:
            file.write(text)
        lib.sh(f"mount --bind {world.dir}/{name} /etc/{name}")
    for node in nodes:
        node.stop()
        node.configure(listen="[::]:26000", advertise=f"{node.name}.studio.test")
        assert node.start(), f"{node.name} is not ready on its DNS name"
    file_ids = [nodes[0].share(1_000_000) for _ in range(2)]
    assert world.converge(), "the group did not converge"
    fetchers = [next(node for node in nodes if not node.has_copy(file_id)) for file_id in file_ids]

    filter_ipv6("reject with icmpv6 admin-prohibited")
    control = measure_fetch(world, nodes, file_ids[0], fetchers[0])
    world.say("control, IPv6 rejected (error, seconds, states):", control)
    assert control[0] is None, "the control fetch failed"

    filter_ipv6("drop")
    result = measure_fetch(world, nodes, file_ids[1], fetchers[1])
    world.say("doctor:", fetchers[1].cli("doctor")[:2])
    world.expect(result[0] is None, "the fetch uses IPv4 while IPv6 is dropped", result)


lib.run(run_scenario, sys.argv[1])
