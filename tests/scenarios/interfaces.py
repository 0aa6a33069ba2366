"""Plugs further network interfaces into the namespace of a node, and observes its addresses and traffic."""

import json
import os
import subprocess

import lib


def run_ip(node, *commands):
    lib.sh(f"nsenter --net={node.ns} ip -b -", "".join(command + "\n" for command in commands))


def add_interface(node, name, subnet, metric):
    """Connects `name`, with the address `subnet`.2, to the router. Returns the name of the router's end."""
    router_name = f"{node.name[:6]}-{name}"
    run_ip(node, f"link add {name} type veth peer name {router_name} netns {os.getpid()}")
    lib.sh("ip -b -", f"addr add {subnet}.1/24 dev {router_name}\nlink set {router_name} up\n")
    for prefix, interface in [("", router_name), (f"nsenter --net={node.ns}", name)]:
        lib.sh(f"{prefix} sysctl -qw net.ipv4.conf.all.rp_filter=0 net.ipv4.conf.{interface}.rp_filter=0")
    connect_interface(node, name, subnet, metric)
    return router_name


def connect_interface(node, name, subnet, metric):
    run_ip(
        node,
        f"addr add {subnet}.2/24 dev {name}",
        f"link set dev {name} up",
        f"route add default via {subnet}.1 metric {metric}",
    )


def disconnect_interface(node, name):
    run_ip(node, f"addr flush dev {name}", f"link set dev {name} down")


def list_published_ips(observer, node):
    devices = [device for member in observer.get("members")["members"] for device in member["devices"]]
    addresses = next(device["addresses"] for device in devices if device["device_id"] == node.device_id)
    return [address.rsplit(":", 1)[0] for address in addresses]


def list_listening_ips(node):
    output = subprocess.check_output(["nsenter", "--net=" + node.ns, "ss", "-Hltn"], text=True)
    return {line.split()[3].rsplit(":", 1)[0] for line in output.splitlines()}


def read_counters(node, name):
    output = subprocess.check_output(["nsenter", "--net=" + node.ns, "ip", "-j", "-s", "link", "show", "dev", name])
    return json.loads(output)[0]["stats64"]


def read_received_bytes(node, name):
    return read_counters(node, name)["rx"]["bytes"]


def read_sent_bytes(node, name):
    return read_counters(node, name)["tx"]["bytes"]
