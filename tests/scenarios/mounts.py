"""Steps of the scenarios of `mount`."""

import contextlib
import errno
import glob
import json
import os
import subprocess

import lib
from steps import require


@contextlib.contextmanager
def mount_files(node, *options, mount_point=None, launcher=()):
    """Yields the mount point and the process. The mount is in the scenario's namespace, and never outlives it."""
    mount_point = mount_point or node.home + "/mount"
    command = ["setpriv", "--pdeathsig=KILL", *launcher, *node.command("--json", "mount", mount_point, *options)]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        try:
            reply = process.stdout.readline()
            require("error" not in json.loads(reply), f"mount failed: {reply}")
            yield mount_point, process
        finally:
            process.terminate()


def list_mounts():
    with open("/proc/self/mounts", errors="replace") as table:
        return [line.split()[1] for line in table if line.startswith("reelswarm ")]


def list_files(root):
    return sorted(os.path.relpath(f"{path}/{name}", root) for path, _, names in os.walk(root) for name in names)


def wait_for_path(mount_point, file_id, name):
    """Returns the path of a share whose name has one component."""
    suffix = glob.escape(f"{name} [{file_id[:12]}]/{name}")

    def find_paths():
        patterns = [f"{mount_point}/{parents}/{suffix}" for parents in ("everyone/*", "projects/*/*")]
        return [path for pattern in patterns for path in glob.glob(pattern)]

    require(lib.wait(find_paths, 60), f"{name} is not shown")
    return find_paths()[0]


def get_error_name(action):
    """Returns the name of the errno with which `action` fails, or None."""
    try:
        action()
    except OSError as error:
        return errno.errorcode[error.errno]
    return None
