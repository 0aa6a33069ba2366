"""The fetch of a directory exits 0 with truncated files when its network volume fills up.

Steps: a directory is fetched to an sshfs mount with default options, which writes asynchronously and reports a failed
write from close(2). During the fetch, another program fills the server's volume.
Promise: B18, B20 and F1, exit 0 means verified bytes; F8, FUSE volumes work.
Expected: the fetch fails without an output, or every file equals its source.
--control: the volume is not filled.
Needs the packages sshfs and openssh-sftp-server.
"""

import contextlib
import json
import os
import shutil
import subprocess
import sys

import lib

IS_CONTROL = "--control" in sys.argv


def write_random_file(path, size_bytes):
    os.makedirs(os.path.dirname(path), exist_ok=True)
    with open(path, "wb") as file:
        file.write(os.urandom(size_bytes))


def read_file(path):
    with open(path, "rb") as file:
        return file.read()


def share_path(world, node, path, *options):
    """Returns the file ID once sealing has ended and every running daemon has the entry."""
    exit_code, stdout, stderr = node.cli("--json", "share", path, "--no-wait", *options)
    assert exit_code == 0, (stdout, stderr)
    file_id = json.loads(stdout)["file_id"]
    assert lib.wait(lambda: node.has_copy(file_id), 60), "sealing did not end"
    assert world.converge(), "the daemons did not converge"
    return file_id


def create_pair(world, **fetcher_settings):
    """Returns a sharer and a fetcher. The quota keeps replicas off the fetcher, so that each fetch downloads."""
    sharer, fetcher = world.add("ana"), world.add("ben", quota="1 kB", **fetcher_settings)
    assert world.converge(), "the daemons did not converge"
    return sharer, fetcher


def start_command(node, *arguments):
    return subprocess.Popen(
        node.command(*arguments), stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
    )


def get_completed_bytes(node):
    return sum(
        transfer["completed_bytes"]
        for transfer in node.get("transfers").get("transfers", [])
        if transfer["phase"] == "fetching"
    )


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


def list_files(root):
    return sorted(
        os.path.relpath(os.path.join(directory, name), root) for directory, _, names in os.walk(root) for name in names
    )


def build_sshfs_command(world, export_directory):
    """Uses default options. A local sftp-server on a pipe replaces ssh, and its replies have a latency of 3 ms."""
    server_path = shutil.which("sftp-server", path=os.environ["PATH"] + ":/usr/lib/openssh:/usr/libexec/openssh")
    assert server_path and shutil.which("sshfs"), "install sshfs and openssh-sftp-server"
    wrapper_path = world.dir + "/run-sftp-server"
    with open(wrapper_path, "w") as file:
        delay_program = "import os, time\nwhile data := os.read(0, 1 << 20): time.sleep(0.003); os.write(1, data)"
        file.write(f"#!/bin/sh\n{server_path} | {sys.executable} -c '{delay_program}'\n")
    os.chmod(wrapper_path, 0o755)
    return ["sshfs", "-f", "-o", f"ssh_command={wrapper_path}", f"localhost:{export_directory}"]


def run_scenario(world):
    sharer, fetcher = create_pair(world, lan_rate_limit="1 MB/s")
    source_directory, export_directory, mount_point = world.dir + "/A001", world.dir + "/export", world.dir + "/server"
    for index in range(3):
        write_random_file(f"{source_directory}/clip{index}.mov", 2 * lib.MB)
    file_id, output_path = share_path(world, sharer, source_directory), mount_point + "/A001"
    os.mkdir(export_directory)
    lib.sh(f"mount -t tmpfs -o size=30m tmpfs {export_directory}")
    world.mounts.append(export_directory)
    with mount_fuse(build_sshfs_command(world, export_directory), mount_point):
        process = start_command(fetcher, "fetch", file_id, "--output", output_path, "--timeout", 60)
        assert lib.wait(lambda: get_completed_bytes(fetcher) > 2 * lib.MB, 30), "the fetch made no progress"
        if not IS_CONTROL:
            subprocess.run(["dd", "if=/dev/zero", f"of={export_directory}/render.tmp", "bs=1M"], capture_output=True)
        world.say(repr(process.communicate()[0]), f"exit_code={process.returncode}")
    if process.returncode == 0 or os.path.exists(export_directory + "/A001"):
        for name in list_files(source_directory):
            expected, actual = read_file(f"{source_directory}/{name}"), read_file(f"{export_directory}/A001/{name}")
            world.expect(
                actual == expected,
                f"{name} equals its source",
                f"size_bytes={len(actual)} of {len(expected)}",
                f"zero_byte_count={actual.count(0)}",
            )


lib.run(run_scenario, sys.argv[1])
