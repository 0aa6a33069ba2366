"""A share or a watch could publish a project's names through a mount, and the kernel could keep retracted ones.

Steps: ben mounts a project's files inside a directory that he watches recursively. The mount point has a backslash, a
tab and a byte that is not UTF-8. He shares directories with links into the mount and above it. ana retracts a directory
that he has listed and mapped, and still has open. His mount is killed and started again.
Promise: F21. Expected: no share is offered, the retracted directory lists nothing, and its mapping gives SIGBUS.
"""

import os
import signal
import subprocess
import sys

import lib
from mounts import get_error_name, list_mounts, mount_files, wait_for_path
from steps import add_device, list_names, require, run_command, share_path, write_file
from tree_steps import export_marker

# Prints the first byte of a mapping after each line of its input.
MAPPING_READER = """
import mmap, os, resource, sys
resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
mapping = mmap.mmap(os.open(sys.argv[1], os.O_RDONLY), 0, prot=mmap.PROT_READ)
for _ in sys.stdin:
    print(mapping[0], flush=True)
"""


def list_open_directory(descriptor):
    try:
        return os.listdir(descriptor)
    except OSError:
        return []


def run_scenario(world):
    ana, ben = (add_device(world, name) for name in ("ana", "ben"))
    run_command(ana, "project", "create", "alpha")
    run_command(ana, "project", "add", "alpha", "ana", "ben")
    write_file(world.dir + "/card/clips/ending.mxf", 300_000)
    os.makedirs(world.dir + "/card/cast/villain")
    card_id = share_path(world, ana, world.dir + "/card", "--project", "alpha")
    run_command(ben, "watch", ben.out, "--recursive", "--quiet-period", 1, "--everyone")
    earlier_names = list_names(ben)
    os.mkdir(links := world.dir + "/links")

    for mount_name in ("mount", os.fsdecode(b"a\\040b\t\xff")):
        os.makedirs(mount_point := f"{ben.out}/above/{mount_name}")
        with mount_files(ben, mount_point=mount_point) as (_, process):
            card_path = wait_for_path(mount_point, card_id, "card")
            results = [ben.cli("share", card_path + "/cast", "--everyone", "--no-wait")]
            # The first has no file whose open could fail. A listing precedes the files of the others.
            for target in (card_path + "/cast", card_path + "/clips/ending.mxf", ben.out + "/above"):
                os.symlink(target, links + "/link")
                results.append(ben.cli("share", links, "--follow-links", "--everyone", "--no-wait"))
                os.unlink(links + "/link")
            is_refused = all(exit_code and "is a mount" in message for exit_code, _, message in results)
            world.expect(is_refused, "a source that leads into the mount is refused before its offer", results)
            names = export_marker(ben, ben.out, f"zz{next(world.counter)}.mov")
            world.expect(names == earlier_names, "nothing of the mount is shared", names)
            process.send_signal(signal.SIGKILL)
        with mount_files(ben, mount_point=mount_point):
            world.expect(len(list_mounts()) == 1, "a new mount replaces the killed one", list_mounts())

    with mount_files(ben) as (mount_point, _):
        card_path = wait_for_path(mount_point, card_id, "card")
        directories = [os.open(path, os.O_RDONLY) for path in (card_path, card_path + "/clips")]
        require(all(map(os.listdir, directories)), "a directory is empty")
        command = [sys.executable, "-c", MAPPING_READER, card_path + "/clips/ending.mxf"]
        with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0) as reader:
            reader.stdin.write(b"\n")
            require(reader.stdout.readline(), "the mapping is unreadable")
            run_command(ana, "retract", card_id, "--yes")
            require(lib.wait(lambda: get_error_name(lambda: os.stat(card_path)) == "ENOENT", 60), "the path remains")
            output, _ = reader.communicate(b"\n")
        world.expect((reader.returncode, output) == (-signal.SIGBUS, b""), "a retraction ends a mapping", output)
        names = [list_open_directory(descriptor) for descriptor in directories]
        world.expect(names == [[], []], "an open directory loses its names", names)


if __name__ == "__main__":
    lib.run(run_scenario, sys.argv[1])
