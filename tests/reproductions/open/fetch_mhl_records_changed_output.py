"""`--mhl` certifies a file that was changed after the verification, if the change happens while it hashes.

Steps: a job fetches a directory with `--mhl` to a slow volume. While the daemon hashes the first file, the user saves
new content to the last file.
Promise: A13, a changed output gets no manifest ("A job fails without a manifest if a name, size or modification time in
its output has changed since the verification").
Expected: no manifest, or one that has the shared content of the file.
--control: the user changes nothing.
"""

import contextlib
import glob
import json
import os
import re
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


def get_last_job(node):
    return node.get("jobs")["jobs"][-1]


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


def run_scenario(world):
    sharer, fetcher = create_pair(world)
    write_random_file(world.dir + "/A001/a_clip.mov", 6 * lib.MB)
    write_random_file(world.dir + "/A001/z_sound.wav", 100_000)
    file_id = share_path(world, sharer, world.dir + "/A001")
    export_directory, mount_point = world.dir + "/export", world.dir + "/drive"
    os.mkdir(export_directory)
    with mount_fuse(["bindfs", "-f", "--read-rate=1M", export_directory], mount_point):
        output_path = mount_point + "/A001"
        assert fetcher.cli("fetch", file_id, "--output", output_path, "--mhl", "--no-wait")[0] == 0

        def list_open_paths():
            return map(os.path.realpath, glob.glob(f"/proc/{fetcher.proc.pid}/fd/*"))

        lib.wait(lambda: output_path + "/a_clip.mov" in list_open_paths() or get_last_job(fetcher)["mhl_path"], 60, 0.1)
        if not IS_CONTROL:
            write_random_file(output_path + "/z_sound.wav", 777)
        assert lib.wait(lambda: get_last_job(fetcher)["state"] in ("completed", "failed"), 60), "the job did not end"
        manifests = "".join(read_file(path).decode() for path in glob.glob(output_path + "/ascmhl/*.mhl"))
        world.expect(
            'size="777"' not in manifests,
            "no manifest records the changed file",
            get_last_job(fetcher)["state"],
            re.findall(r"<hash>.*z_sound.*</hash>", manifests),
        )


lib.run(run_scenario, sys.argv[1])
