"""A mount outlives its daemon, so it can meet an earlier release, a restored index or another group.

Steps: ana runs an earlier release. dan mounts her files, and the volume of his cache fills. His daemon is rolled back,
and ana retracts a file that he has open. His data directory is restored from before that, and then founds a new group.
Promises: F20, F21, I15. Expected: every read is intact or fails, and no retracted or foreign file stays readable.
"""

import os
import shutil
import subprocess
import sys

import lib
from mounts import get_error_name, list_files, mount_files, wait_for_path
from steps import add_device, require, run_command, share_file, write_file


def run_scenario(world):
    new_binary, earlier_binary = world.binary, os.environ["REELSWARM_EARLIER_BINARY"]
    world.binary = earlier_binary
    ana, _ = (add_device(world, name) for name in ("ana", "cleo"))
    world.binary = new_binary
    dan = add_device(world, "dan", quota="1 kB", volume_mb=100)
    world.binary = earlier_binary
    files = {name: share_file(world, ana, name) for name in ("kept.mov", "retracted.mov")}
    files["large.mov"] = share_file(world, ana, "large.mov", size_bytes=45_000_000)
    write_file(world.dir + "/card/clips/a.mxf", 300_000)
    card_id = run_command(ana, "share", world.dir + "/card")["file_id"]
    world.binary = new_binary

    def restart_daemon(binary):
        dan.stop()
        world.binary = binary
        require(dan.start(), "dan did not become ready")

    with mount_files(dan, mount_point=world.dir + "/mount") as (mount_point, process):
        paths = {name: wait_for_path(mount_point, file_id, name) for name, (file_id, _) in files.items()}

        def is_intact(name):
            with open(paths[name], "rb") as file:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
            return lib.sha(paths[name]) == files[name][1]

        world.expect(all(map(is_intact, files)), "the files of an earlier release are intact")
        difference = subprocess.run(["diff", "-r", world.dir + "/card", wait_for_path(mount_point, card_id, "card")])
        world.expect(difference.returncode == 0, "its directory is intact")
        with open(dan.home + "/filler", "wb", buffering=0) as filler:
            while not get_error_name(lambda: filler.write(bytes(lib.MB))):
                pass
        world.expect(is_intact("large.mov"), "a read on a full volume is intact")
        os.unlink(dan.home + "/filler")
        descriptors = {name: os.open(path, os.O_RDONLY) for name, path in paths.items()}

        def read_error(name):
            return get_error_name(lambda: os.pread(descriptors[name], 1, 0))

        dan.stop()
        lib.sh(f"cp -a {dan.data} {world.dir}/backup")
        restart_daemon(earlier_binary)
        run_command(ana, "retract", files["retracted.mov"][0])
        require(lib.wait(lambda: files["retracted.mov"][0] not in dan.ids(), 60), "the retraction did not arrive")
        is_ended = lib.wait(lambda: read_error("retracted.mov") == "EIO", 60)
        world.expect(is_ended, "a retraction ends an open file under an earlier daemon", list_files(mount_point))

        dan.stop()
        shutil.rmtree(dan.data)
        lib.sh(f"cp -a {world.dir}/backup {dan.data}")
        restart_daemon(new_binary)
        wait_for_path(mount_point, files["kept.mov"][0], "kept.mov")
        world.expect(is_intact("kept.mov"), "a restored daemon serves the mount")
        world.expect(get_error_name(lambda: open(paths["retracted.mov"])) == "ENOENT", "it revives no retracted file")

        descriptors["kept.mov"] = os.open(paths["kept.mov"], os.O_RDONLY)
        require(not read_error("kept.mov"), "the file is unreadable")
        dan.destroy()
        run_command(dan, "init", "--group", "other", "--name", "ana", "--site", "a", "--listen", dan.ip + ":1")
        restart_daemon(new_binary)
        new_id = run_command(dan, "share", world.source(1000), "--name", "kept.mov", "--no-wait")["file_id"]
        wait_for_path(mount_point, new_id, "kept.mov")
        is_replaced = len(list_files(mount_point)) == 1 and read_error("kept.mov") == "EIO"
        world.expect(is_replaced and process.poll() is None, "another group ends the files", list_files(mount_point))


if __name__ == "__main__":
    lib.run(run_scenario, sys.argv[1])
