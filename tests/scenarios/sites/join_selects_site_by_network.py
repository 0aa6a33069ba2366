"""`join` without `--site` must select the site by the declared networks, and bad input must change nothing.

Steps:
1. A regular member and the admin run `site` commands that must be refused.
2. A machine joins without `--site` before and after the admin declares its network, with the same token.
3. The admin names a site in another case and Unicode normalization.

Promises: O15. Expected: the first join exits 2 and leaves the token unused. The second selects the smallest network.
"""

import sys

import lib
from steps import run_command


def run_scenario(world):
    ana, ben = world.add("ana"), world.add("ben")
    run_command(ana, "site", "add", "paris", "--network", "192.0.2.0/24", "2001:db8::/32")
    sites = run_command(ana, "site", "list")
    for node, expected_text, *arguments in [
        (ben, "not an admin", "add", "rome", "--network", "10.0.0.0/8"),
        (ben, "not an admin", "limit", "london", "1 MB/s"),
        (ana, "not a network", "add", "rome", "--network", "10.0.0.0/8", "10.1.0.0"),
        (ana, '"10.0.0.0/8"', "add", "rome", "--network", "10.0.0.1/8"),
        (ana, "control characters", "add", "ro\x1bme", "--network", "10.0.0.0/8"),
        (ana, 'belongs to site "paris"', "add", "rome", "--network", "192.0.2.0/24"),
        (ana, "has no network", "remove", "london", "--network", "192.0.2.0/24"),
        (ana, "neither a device nor a network", "limit", "rome", "1 MB/s"),
        (ana, "not a rate", "limit", "london", "100"),
        (ana, "--time-zone", "limit", "london", "1 MB/s", "--schedule", "Mon 09:00-17:00"),
        (ana, "not a time zone", "limit", "london", "1 MB/s", "--schedule", "Mon 09:00-17:00", "--time-zone", "Mars"),
        (ana, "takes no schedule", "limit", "london", "unlimited", "--schedule", "9:00-17:00", "--time-zone", "UTC"),
    ]:
        exit_code, _, stderr = node.cli("site", *arguments)
        world.expect(exit_code and expected_text in stderr, f"{arguments} is refused", exit_code, stderr)
    world.expect(run_command(ana, "site", "list") == sites, "the refused commands change nothing")

    joiner = lib.Node(world, "cy", "cy", 2)
    joiner.ns = ben.ns
    arguments = ["join", run_command(ana, "invite", "cy")["token"], "--port", 26001]
    exit_code, _, stderr = joiner.cli(*arguments)
    world.expect(exit_code == 2 and ben.ip in stderr and "--site" in stderr, "no site has the address", stderr)
    run_command(ana, "site", "add", "london", "--network", "10.0.0.0/8")
    run_command(ana, "site", "add", "paris", "--network", f"{ben.ip}/32")
    exit_code, stdout, stderr = joiner.cli(*arguments)
    world.expect(exit_code == 0 and '"paris"' in stdout, "the same token joins", stdout, stderr)
    with open(f"{joiner.data}/config.toml") as file:
        world.expect('site = "paris"' in file.read(), "the configuration has the selected site")
    joiner = lib.Node(world, "di", "di", 2)
    joiner.ns = ben.ns
    stdout = joiner.cli("join", run_command(ana, "invite", "di")["token"], "--listen", f"{ben.ip}:26002")[1]
    world.expect('"paris"' in stdout, "`--listen` selects the same site", stdout)
    run_command(ana, "site", "add", "Z\u00fcrich", "--network", "198.51.100.0/24")
    site = run_command(ana, "site", "add", "ZU\u0308RICH", "--network", "203.0.113.0/24")
    world.expect(
        site["name"] == "Z\u00fcrich" and len(site["networks"]) == 2, "another spelling is the same site", site
    )
    networks = run_command(ana, "site", "remove", "paris", "--network", "192.0.2.0/24")["networks"]
    world.expect(networks == [f"{ben.ip}/32", "2001:db8::/32"], "the other networks stay", networks)


lib.run(run_scenario, sys.argv[1])
