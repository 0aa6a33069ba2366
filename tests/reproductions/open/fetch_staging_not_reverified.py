"""A fetch exits 0 with wrong bytes if its staged content is replaced while it runs.

Steps: `fetch` writes an 8 MiB file into `project/`. At 25%, the user moves the project to a larger volume and leaves a
symbolic link: `mv project /large/ && ln -s /large/project project`. The project has other files, so `mv` takes about a
second between copying the staging directory and deleting the source.
Promise: B18, B20 and F1. Exit 0 means verified bytes, and a fetch never returns wrong bytes.
Expected: the fetch fails without an output, or the output equals the source.
--control: the project is moved before the fetch starts.
"""

import json
import os
import shutil
import subprocess
import sys
import time

import lib

IS_CONTROL = "--control" in sys.argv
SIZE_BYTES = 8 * lib.MB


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


def move_project(project_directory, volume):
    """The steps of a cross-volume `mv` and `ln -s`. The delay stands for copying the project's other files."""
    destination = f"{volume}/{os.path.basename(project_directory)}"
    subprocess.run(["cp", "-a", project_directory, destination], check=True)
    time.sleep(0.7)
    shutil.rmtree(project_directory)
    os.symlink(destination, project_directory)


def run_scenario(world):
    sharer, fetcher = create_pair(world, lan_rate_limit="1 MB/s")
    volume = world.dir + "/large"
    os.mkdir(volume)
    lib.sh(f"mount -t tmpfs -o size=200m tmpfs {volume}")
    world.mounts.append(volume)
    for index in range(3):
        source_path, project_directory = world.source(SIZE_BYTES), f"{fetcher.out}/project{index}"
        file_id, output_path = share_path(world, sharer, source_path), project_directory + "/cut.mov"
        os.mkdir(project_directory)
        if IS_CONTROL:
            move_project(project_directory, volume)
        process = start_command(fetcher, "fetch", file_id, "--output", output_path, "--timeout", 45)
        if not IS_CONTROL:
            assert lib.wait(lambda: get_completed_bytes(fetcher) > SIZE_BYTES // 4, 30), "the fetch made no progress"
            move_project(project_directory, volume)
        text = process.communicate()[0].strip()
        world.say(f"exit_code={process.returncode}", repr(text))
        if process.returncode == 0 or os.path.exists(output_path):
            wrong_count = sum(
                left != right for left, right in zip(read_file(output_path), read_file(source_path), strict=False)
            )
            world.expect(
                lib.sha(output_path) == lib.sha(source_path),
                "the output equals the source",
                f"wrong_byte_count={wrong_count}",
            )
            return


lib.run(run_scenario, sys.argv[1])
