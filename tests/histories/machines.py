"""Machines for the recorded histories: shaped links, switches, volumes that lose power, and their faults."""

import fcntl
import hashlib
import os
import re
import signal
import struct
import subprocess
import threading
import time
from pathlib import Path

import lib
from sealing import EXT4_GOING_FLAGS_NOLOGFLUSH, EXT4_IOC_SHUTDOWN
from steps import require

LINK_MBIT_S = 80
# The letter after `zq` is n in a name, t in a tag and c in a content. The digits are the number of the source.
MARKER_PATTERN = re.compile(rb"zq[ntc]\d{6}")
# `commit` and `noauto_da_alloc` disable the implicit syncs that would hide a missing fsync.
MOUNT_OPTIONS = "loop,noatime,discard,noinit_itable,commit=600,noauto_da_alloc"


def shorten_id(file_id):
    return file_id and file_id[:12]


def hash_tree(root):
    """Returns the SHA-256 digest of each file by its relative path, which is "." for `root` itself."""
    root = Path(root)
    paths = [path for path in [root, *root.rglob("*")] if path.is_file()]
    names = {path: path.relative_to(root) for path in paths}
    return {str(name): lib.sha(path) for path, name in names.items() if ".reelswarm-" not in str(name)}


def find_markers(content):
    return sorted({marker.decode() for marker in MARKER_PATTERN.findall(content)})


def hash_bytes(content):
    return hashlib.sha256(content).hexdigest()


def limit_rate(namespace, interface):
    tbf = f"tbf rate {LINK_MBIT_S}mbit burst 40000 limit 200000"
    lib.sh(f"nsenter --net={namespace} tc qdisc replace dev {interface} root {tbf}")


def start_daemon(node, *options):
    with open(f"{node.w.logs}/{node.name}.log", "a") as log:
        node.proc = subprocess.Popen(node.command("daemon", *options), stdout=log, stderr=log, stdin=subprocess.DEVNULL)
    node.w.log("start", node=node.name)


class Network:
    """Each switch is a router between its machines and the core, with an uplink as fast as one machine's link."""

    def __init__(self, world):
        self.world, self.core, self.switches = world, f"/proc/{os.getpid()}/ns/net", {}

    def add_switch(self, name):
        namespace, prefix = f"{self.world.dir}/switch-{name}.ns", f"10.78.{len(self.switches) + 1}"
        lib.sh(f"touch {namespace} && unshare -n sh -c 'mount --bind /proc/self/ns/net {namespace}'")
        self.world.mounts.append(namespace)
        lib.sh(
            f"nsenter --net={namespace} ip -b -",
            f"link add uplink type veth peer name s{name} netns {os.getpid()}\naddr add {prefix}.2/24 dev uplink\n"
            f"link set dev uplink up\nroute add default via {prefix}.1\n",
        )
        lib.sh("ip -b -", f"addr add {prefix}.1/24 dev s{name}\nlink set s{name} up\n")
        lib.sh(f"nsenter --net={namespace} sysctl -qw net.ipv4.ip_forward=1")
        limit_rate(namespace, "uplink")
        limit_rate(self.core, f"s{name}")
        self.switches[name] = namespace, f"{prefix}.2"

    def attach_machine(self, node, switch=None):
        index, router = node.ip.split(".")[2], self.core
        node.switch = switch
        if switch:
            router, address = self.switches[switch]
            lib.sh(f"ip link set v{index} netns {router} && ip route add 10.77.{index}.0/24 via {address}")
            lib.sh(
                f"nsenter --net={router} ip -b -", f"addr add 10.77.{index}.1/24 dev v{index}\nlink set v{index} up\n"
            )
        limit_rate(node.ns, "e")
        limit_rate(router, f"v{index}")

    def cut_off(self, nodes, wait):
        """Drops all packets between `nodes` and the others until `wait` returns. Such cuts may overlap."""
        self.world.fault("partition", side=[node.name for node in nodes])
        table, side = f"cut{next(self.world.counter)}", "{" + ",".join(node.ip for node in nodes) + "}"
        rules = f"ip saddr {side} ip daddr != {side} drop\nip daddr {side} ip saddr != {side} drop"
        routers = [self.core, *(namespace for namespace, _ in self.switches.values())]
        for router in routers:
            chain = f"chain f {{\ntype filter hook forward priority 1;\n{rules}\n}}"
            lib.sh(f"nsenter --net={router} nft -f -", f"table ip {table} {{\n{chain}\n}}\n")
        wait()
        for router in routers:
            lib.sh(f"nsenter --net={router} nft delete table ip {table}")


def create_volume(node):
    """Puts the home directory on ext4. Whoever accesses it has to hold `volume_lock`."""
    node.volume_lock, node.fault_lock, node.mount_process = threading.RLock(), threading.Lock(), None
    lib.sh(f"truncate -s 4G {node.home}.img && mkfs.ext4 -q -b 4096 -E lazy_journal_init=1 {node.home}.img")
    lib.sh(f"mount -o {MOUNT_OPTIONS} {node.home}.img {node.home} && mkdir {node.out}")
    node.w.mounts.append(node.home)


def cut_power(node):
    """Ends the machine's programs, and drops every write that they have not synced."""
    node.w.fault("power_loss", node)
    with node.volume_lock:
        node.proc.send_signal(signal.SIGSTOP)
        descriptor = os.open(node.home, os.O_RDONLY)
        fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
        os.close(descriptor)
        node.kill(fault=False)
        if node.mount_process:
            node.mount_process.kill()
            node.mount_process.wait()
        is_unmounted = lib.wait(lambda: not subprocess.run(["umount", node.home], capture_output=True).returncode, 60)
        require(is_unmounted, f"the volume of {node.name} is busy")
        lib.sh(f"mount -o {MOUNT_OPTIONS} {node.home}.img {node.home}")


def stop_daemon(node):
    process, start_time = node.proc, time.monotonic()
    node.stop()
    node.w.log("exit", node=node.name, code=process.returncode, seconds=time.monotonic() - start_time)


def select_binary(node, binary):
    """Applies to the commands of `node`, and to its daemon from the next start."""
    node.binary = binary
    node.command = lambda *words: ["nsenter", "--net=" + node.ns, binary, "--data-dir", node.data, *map(str, words)]
