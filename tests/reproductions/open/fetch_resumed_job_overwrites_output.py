"""A job that resumes after a crash writes into its published output, and destroys the user's later work.

Steps: a job fetches a file to a volume without RENAME_NOREPLACE (bindfs here; NFS behaves the same), where the output
is published with link(2). The daemon gets SIGKILL as soon as the output is visible. The user renames the output and
saves new content to it in place. The daemon restarts.
Promise: B19 and F2, a fetch never overwrites an existing file.
Expected: the renamed file keeps the user's content, whatever the state of the job.
--control: the same steps on a local volume, where the output is published with a rename.
"""

import contextlib
import json
import os
import subprocess
import sys
import time

import lib

IS_CONTROL = "--control" in sys.argv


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


def run_trial(fetcher, file_id, output_path):
    """Returns whether the user's content survived the restart."""
    process = start_command(fetcher, "fetch", file_id, "--output", output_path, "--no-wait")
    deadline = time.monotonic() + 40
    while not os.path.lexists(output_path):
        assert time.monotonic() < deadline, "the output did not appear"
        time.sleep(0.0002)
    fetcher.proc.kill()
    fetcher.kill()
    process.wait()
    expected = b"the editor's new export\n" * 40_000
    renamed_path = output_path.replace(".mov", "_graded.mov")
    os.rename(output_path, renamed_path)
    with open(renamed_path, "wb") as file:
        file.write(expected)
    assert fetcher.start(), "the daemon did not restart"
    lib.wait(lambda: get_last_job(fetcher)["state"] in ("completed", "failed"), 30)
    actual = read_file(renamed_path)
    print(
        f"job state={get_last_job(fetcher)['state']}, expected {len(expected)} bytes, got {len(actual)} bytes, "
        f"is_equal={actual == expected}"
    )
    return actual == expected


def run_scenario(world):
    sharer, fetcher = create_pair(world)
    export_directory, mount_point = world.dir + "/export", world.dir + "/nas"
    os.mkdir(export_directory)
    with mount_fuse(["bindfs", "-f", "-o", "attr_timeout=0", export_directory], mount_point):
        output_directory = fetcher.out if IS_CONTROL else mount_point
        is_kept = all(
            run_trial(
                fetcher, share_path(world, sharer, world.source(2 * lib.MB)), f"{output_directory}/cut{index}.mov"
            )
            for index in range(5)
        )
        world.expect(is_kept, "the restarted job leaves the user's content in the renamed file")


lib.run(run_scenario, sys.argv[1])
