"""A share mixes two versions of a source that another machine rewrites on a network volume during sealing.

Steps: a file is shared from an sshfs mount with default options. The server's disk is slow, so sealing takes about 6 s.
After 2 s, a program on the server overwrites the file in place with ordinary writes, which gives it a new mtime.
Another device fetches the share.
Promise: S4, a source change during sealing fails the share, and never mixes versions.
Expected: the share fails, or the output equals one version.
--control: the file is overwritten through the sharer's own mount.
Needs the packages sshfs, openssh-sftp-server and bindfs.
"""

import os
import shutil
import sys
import time

import lib
from steps import mount_fuse, write_random_file

IS_CONTROL = "--control" in sys.argv
SIZE_BYTES = 12 * lib.MB


def read_file(path):
    with open(path, "rb") as file:
        return file.read()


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
    sharer, fetcher, _ = world.group(["ana", "ben", "cat"])
    disk_directory, export_directory, mount_point = world.dir + "/disk", world.dir + "/export", world.dir + "/server"
    write_random_file(disk_directory + "/cut.mov", SIZE_BYTES)
    versions = [read_file(disk_directory + "/cut.mov"), os.urandom(SIZE_BYTES)]
    os.utime(disk_directory + "/cut.mov", (time.time() - 3600,) * 2)
    time.sleep(2)  # The daemon delays the sealing of a file whose ctime is more recent.
    with (
        mount_fuse(["bindfs", "-f", "--read-rate=2M", disk_directory], export_directory),
        mount_fuse(build_sshfs_command(world, export_directory), mount_point),
    ):
        file_id = sharer.post("share", path=mount_point + "/cut.mov")["file_id"]
        time.sleep(2)
        with open((mount_point if IS_CONTROL else disk_directory) + "/cut.mov", "r+b") as file:
            assert not sharer.has_copy(file_id), "sealing ended before the change"
            file.write(versions[1])
        status = sharer.get("share", file=file_id, should_wait=True, timeout_seconds=50)
    world.say(f"state={status.get('state')}", status.get("reason"))
    if fetcher.cli("fetch", file_id, "--output", fetcher.out + "/cut.mov", "--timeout", 30)[0] == 0:
        actual = read_file(fetcher.out + "/cut.mov")
        world.expect(
            actual in versions,
            "the output equals one version of the source",
            f"starts_as_first={actual[:4096] == versions[0][:4096]}",
            f"ends_as_second={actual[-4096:] == versions[1][-4096:]}",
        )


lib.run(run_scenario, sys.argv[1])
