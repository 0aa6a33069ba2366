"""The cumulative counters of one Linux machine."""

import fcntl
import os
import socket
import struct
from contextlib import suppress
from pathlib import Path

from bench.usage import read_process_usage

SIOCGIFADDR = 0x8915
SECTOR_BYTES = 512


def find_interface(address: str) -> str:
    with socket.socket() as probe:
        for _, name in socket.if_nameindex():
            with suppress(OSError):  # The interface has no IPv4 address.
                if fcntl.ioctl(probe, SIOCGIFADDR, struct.pack("256s", name.encode()))[20:24] == socket.inet_aton(
                    address
                ):
                    return name
    return "lo"


def read_counters(interface: str, pid: int) -> dict[str, float]:
    """The counters of the process `pid` are 0 once it has ended."""
    cpu_s = [int(value) / os.sysconf("SC_CLK_TCK") for value in Path("/proc/stat").read_text().split()[1:9]]
    rows = map(str.split, Path("/proc/diskstats").read_text().splitlines())
    disks = [row for row in rows if Path("/sys/block", row[2], "device").exists()]
    link = Path("/proc/net/dev").read_text().split(f"{interface}:")[1].split()
    daemon_cpu_s = peak_rss_mb = 0.0
    with suppress(OSError):
        daemon_cpu_s, peak_rss_mb = read_process_usage(pid)
    return {
        "cpu_total_s": round(sum(cpu_s), 2),
        "cpu_idle_s": round(cpu_s[3] + cpu_s[4], 2),
        "cpu_stolen_s": cpu_s[7],
        "daemon_cpu_s": daemon_cpu_s,
        "peak_rss_mb": round(peak_rss_mb),
        "received_mb": round(int(link[0]) / 1e6, 1),
        "sent_mb": round(int(link[8]) / 1e6, 1),
        "read_mb": round(sum(int(disk[5]) for disk in disks) * SECTOR_BYTES / 1e6),
        "written_mb": round(sum(int(disk[9]) for disk in disks) * SECTOR_BYTES / 1e6),
        "disk_busy_s": max((int(disk[12]) for disk in disks), default=0) / 1e3,
    }
