"""A London laptop in Sydney must exchange pieces as a Sydney machine, and keep its published site.

Steps:
1. Both sites hold two files. Sydney's link has a limit that would stretch either to 400 s.
2. The laptop moves to Sydney's network, and fetches the first file, and one that only London has.
3. It returns, and fetches the second.

Promises: O6, O15. Expected: each of the two files comes from the site around the laptop, and no limit slows it.
"""

import sys

import lib
from interfaces import add_interface, connect_interface, disconnect_interface, list_published_ips, read_sent_bytes
from steps import add_device, fetch_file, require, run_command, share_path

FILE_BYTES = 40_000_000


def run_scenario(world):
    london = add_device(world, "london")
    sydney = add_device(world, "sydney", site="sydney")
    laptop = add_device(world, "laptop", finds_address=True, quota="1 kB")
    run_command(london, "site", "add", "london", "--network", "10.77.1.0/24", "10.77.3.0/24")
    run_command(london, "site", "add", "sydney", "--network", "10.77.2.0/24", "10.88.0.0/16")
    paths = [world.source(FILE_BYTES) for _ in range(2)]
    file_ids = [share_path(world, london, path) for path in paths]
    for file_id in file_ids:
        run_command(sydney, "seed", file_id)
    require(lib.wait(lambda: all(map(sydney.has_copy, file_ids)), 60), "Sydney did not store the files")
    run_command(london, "site", "limit", "sydney", "100 kB/s")
    require(world.converge(), "the group did not converge")

    def expect_local_fetch(index, remote_node):
        sent_bytes = read_sent_bytes(remote_node, "e")
        result = fetch_file(world, laptop, file_ids[index], timeout=60)
        world.expect(result[1] == lib.sha(paths[index]), "the fetch completes", result)
        remote_bytes = read_sent_bytes(remote_node, "e") - sent_bytes
        world.expect(remote_bytes < FILE_BYTES / 10, f"little comes from {remote_node.name}", remote_bytes)

    def is_visiting():
        return any(check["subject"] == "site" for check in laptop.get("diagnosis")["checks"])

    disconnect_interface(laptop, "e")
    add_interface(laptop, "guest", "10.88.1", 100)
    require(lib.wait(lambda: "10.88.1.2" in list_published_ips(sydney, laptop), 60), "the address is not published")
    world.expect(lib.wait(is_visiting, 30), "`doctor` names the visited site")
    expect_local_fetch(0, london)
    small_path = world.source(200_000)
    result = fetch_file(world, laptop, share_path(world, london, small_path), timeout=60)
    world.expect(result[1] == lib.sha(small_path), "the visitor gets a share of Sydney's limited link", result)
    sites = {site["name"]: site["device_count"] for site in run_command(sydney, "site", "list")["sites"]}
    world.expect(sites == {"london": 2, "sydney": 1}, "its published site is unchanged", sites)

    disconnect_interface(laptop, "guest")
    connect_interface(laptop, "e", "10.77.3", 100)
    world.expect(lib.wait(lambda: not is_visiting(), 30), "the visit ends")
    expect_local_fetch(1, sydney)


lib.run(run_scenario, sys.argv[1])
