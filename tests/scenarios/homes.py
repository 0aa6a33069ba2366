"""Gateways, and laptops behind a masquerading router that may reach nothing but those gateways."""

import lib


def add_gateway(world, name, **settings):
    return world.add(name, gateway="true", advertise=f"10.77.{len(world.nodes) + 1}.2", **settings)


def confine_next_nodes(world, node_count, gateways):
    """Applies to the next `node_count` nodes that `world` adds, from their first packet."""
    home_ips = "{" + ",".join(f"10.77.{len(world.nodes) + 1 + offset}.2" for offset in range(node_count)) + "}"
    confine_addresses(home_ips, gateways)


def confine_addresses(home_ips, gateways):
    """`home_ips` is a network or a set in the syntax of nftables."""
    gateway_ips = "{" + ",".join(gateway.ip for gateway in gateways) + "}"
    rules = [
        "add table ip home",
        "add chain ip home f { type filter hook forward priority 0; }",
        "add chain ip home n { type nat hook postrouting priority 100; }",
        f"add rule ip home f ip daddr {home_ips} ct state != established drop",
        f"add rule ip home f ip saddr {home_ips} ip daddr != {gateway_ips} drop",
        f"add rule ip home n ip saddr {home_ips} masquerade",
    ]
    lib.sh("nft -f -", "\n".join(rules) + "\n")


def get_connectivity(node):
    return node.get("status").get("connectivity", {})


def wait_until_registered(node, broker_count):
    return lib.wait(lambda: len(get_connectivity(node).get("broker_ids", [])) >= broker_count, 60)
