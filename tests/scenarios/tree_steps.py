"""Steps of the scenarios with recursive watches and subscriptions that preserve paths."""

import os
import time

import lib
from steps import list_names, require, write_file


def read_tree(root):
    """Returns the SHA-256 digest of each visible file by its relative path. Follows no symbolic link."""
    digests = {}
    for directory, names, file_names in os.walk(root):
        names[:] = [name for name in names if not name.startswith(".")]
        for path in (f"{directory}/{name}" for name in file_names if not name.startswith(".")):
            if not os.path.islink(path):
                digests[os.path.relpath(path, root)] = lib.sha(path)
    return digests


def write_frames(directory, numbers):
    """The frames have the mtimes of a render that ended a day ago, so that no watch waits for a further one."""
    modified_at = time.time() - 86_400
    for number in numbers:
        write_file(path := f"{directory}/plate.{number:04}.ari")
        os.utime(path, (modified_at, modified_at))


def export_marker(node, directory, name):
    """Returns the other names that `node` lists once it has shared a new export `name`, which starts with "zz".

    A watch inspects items in the order of their paths, so it has then decided about the earlier ones.
    """
    write_file(f"{directory}/{name}")
    require(lib.wait(lambda: name in list_names(node), 60), f"{name} was not shared: {node.get('watches')}")
    return [other for other in list_names(node) if not other.startswith("zz")]


def is_queue_idle(node):
    return all(job["state"] == "completed" for job in node.get("jobs")["jobs"])


def list_visible_names(node):
    return sorted(file["name"] for file in node.get("files")["files"] if "project" not in file)
