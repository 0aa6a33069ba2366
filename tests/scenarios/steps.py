"""Steps that several scenarios have in common."""

import contextlib
import json
import os
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import lib


def add_device(world, name, **options):
    """Adds a daemon that counts as a separate machine."""
    return world.add(name, machine=name, **options)


def create_pair(world, **fetcher_settings):
    """Returns a sharer and a fetcher. The quota keeps replicas off the fetcher, so that each fetch downloads."""
    sharer, fetcher = world.add("ana"), world.add("ben", quota="1 kB", **fetcher_settings)
    assert world.converge(), "the daemons did not converge"
    return sharer, fetcher


def describe_rule(node, route="watches"):
    rule = node.get(route)["rules"][0]
    return {key: rule.get(key) for key in ("error", "waiting_reason")}


def fetch_file(world, node, file, *options, timeout=20):
    """Returns the exit code, the SHA-256 digest of the output or None, and stderr."""
    output_path = f"{node.out}/output-{next(world.counter)}"
    exit_code, _, stderr = node.cli(
        "fetch", file, "--output", output_path, "--timeout", timeout, *options, limit=timeout + 30
    )
    return exit_code, lib.sha(output_path) if os.path.exists(output_path) else None, stderr


def fetch_with_manifest(node, source, output_path, *options):
    return node.cli("fetch", node.post("share", path=source)["file_id"], "--output", output_path, "--mhl", *options)


def get_completed_bytes(node):
    return sum(
        transfer["completed_bytes"]
        for transfer in node.get("transfers").get("transfers", [])
        if transfer["phase"] == "fetching"
    )


def get_rule(node):
    return node.get("watches")["rules"][0]


def get_waiting_reason(node):
    return node.get("watches")["rules"][0]["waiting_reason"]


def limit_device(device_number, read_rate, write_rate):
    """Limits one of the script's own block devices, in bytes per second. 0 is unlimited."""
    for operation, rate in (("read", read_rate), ("write", write_rate)):
        with open(f"/sys/fs/cgroup/blkio/blkio.throttle.{operation}_bps_device", "w") as file:
            file.write(f"{os.major(device_number)}:{os.minor(device_number)} {rate}")


def list_names(node):
    return sorted(file["name"] for file in node.get("files")["files"])


def mount_ext4(world, size_mb):
    """Returns the mount point of a new volume on a loop device, and its image. Only its users access the device."""
    image_path, volume = f"{world.dir}/drive.img", f"{world.dir}/drive"
    lib.sh(f"mkdir {volume} && truncate -s {size_mb}M {image_path}")
    lib.sh(f"mkfs.ext4 -q -b 4096 -E lazy_journal_init=1 {image_path}")
    lib.sh(f"mount -o loop,noatime,noinit_itable {image_path} {volume}")
    world.mounts.append(volume)
    return volume, image_path


def read_device_counters(device_number):
    """Returns the requests and the bytes that a block device has read, and the same for its writes."""
    with open(f"/sys/dev/block/{os.major(device_number)}:{os.minor(device_number)}/stat") as file:
        fields = [int(field) for field in file.read().split()]
    return fields[0], fields[2] * 512, fields[4], fields[6] * 512


@contextlib.contextmanager
def mount_fuse(command, mount_point):
    """Runs the FUSE server `command` in the foreground, and yields its process."""
    os.makedirs(mount_point, exist_ok=True)
    process = subprocess.Popen([*command, mount_point], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    try:
        assert lib.wait(lambda: os.path.ismount(mount_point), 20, 0.05), f"{command} did not mount"
        yield process
    finally:
        process.kill()
        process.wait()
        subprocess.run(["umount", "-l", mount_point], stderr=subprocess.DEVNULL)


def require(condition, message):
    """Raises a set-up error (exit code 2) unless `condition` is true."""
    if not condition:
        raise RuntimeError(f"set-up failed: {message}")


def run_command(node, *arguments, timeout=90):
    """Runs a set-up command that must exit 0, and returns its JSON document."""
    exit_code, stdout, stderr = node.cli("--json", *arguments, limit=timeout)
    require(exit_code == 0, f"{node.name}: {arguments} exited {exit_code}: {stdout} {stderr}")
    return json.loads(stdout)


def share_file(world, node, name, *options, size_bytes=100_000):
    """Shares random content as `name`, waits until it is saved, and returns the file ID and the SHA-256 digest."""
    source_path = world.source(size_bytes)
    reply = run_command(node, "share", source_path, "--name", name, "--timeout", 60, *options)
    return reply["file_id"], lib.sha(source_path)


def share_path(world, node, path, *options):
    """Returns the file ID once sealing has ended and every running daemon has the entry."""
    exit_code, stdout, stderr = node.cli("--json", "share", path, "--no-wait", *options)
    assert exit_code == 0, (stdout, stderr)
    file_id = json.loads(stdout)["file_id"]
    # The copy is committed before the `Share` entry is signed.
    assert lib.wait(lambda: node.has_copy(file_id) and file_id in node.ids(), 60), "sealing did not end"
    assert world.converge(), "the daemons did not converge"
    return file_id


def write_file(path, size_bytes=1000):
    os.makedirs(os.path.dirname(path), exist_ok=True)
    with open(path, "wb") as file:
        file.write(os.urandom(size_bytes))


def write_random_file(path, size_bytes):
    os.makedirs(os.path.dirname(path), exist_ok=True)
    with open(path, "wb") as file:
        file.write(os.urandom(size_bytes))


def restore_in_place(backup_path, data_path):
    """Restores only the database, or what the script's option selects. The identity file stays untouched."""
    if "--control" in sys.argv:
        return
    if "--rsync" in sys.argv:
        # The daemon tolerates a difference of 1 s between the mtime and the ctime of `commit-count`.
        time.sleep(2)
        lib.sh(f"rsync -a --delete {backup_path}/ {data_path}/")
        return
    lib.sh(f"cp {backup_path}/entries.redb {data_path}/")
    if "--snapshot" in sys.argv and os.path.exists(f"{backup_path}/commit-count"):
        lib.sh(f"cp {backup_path}/commit-count {data_path}/")


def compute_peak_rate(receivers, action, window_seconds=5):
    """Runs `action`, and returns the most bytes per second that `receivers` together received from other nodes."""
    addresses = "{ " + ", ".join(node.ip for node in receivers) + " }"
    rule = f"ip saddr != {addresses} ip daddr {addresses} counter"
    lib.sh("nft -f -", f"table ip rates {{\n chain f {{\n type filter hook forward priority 0;\n {rule}\n }}\n}}\n")

    def read_received_bytes():
        return int(subprocess.check_output(["nft", "list", "table", "ip", "rates"]).split(b" bytes ")[1].split()[0])

    with ThreadPoolExecutor(1) as pool:
        future, samples = pool.submit(action), []
        while not future.done():
            start_time = time.monotonic()
            samples.append((start_time, read_received_bytes(), time.monotonic()))
            time.sleep(0.1)
        future.result()
    lib.sh("nft delete table ip rates")
    rates = [
        (end_bytes - start_bytes) / (end_time - start_time)
        for start_time, start_bytes, _ in samples
        for _, end_bytes, end_time in samples
        if end_time - start_time >= window_seconds
    ]
    require(rates, f"the action took less than {window_seconds} s")
    return max(rates)
