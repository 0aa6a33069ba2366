"""A mount could show a project's file to an outsider or to another user, or keep a retracted file in a cache.

Steps: ben, who is in a project, and cleo, who is not, mount the group. ana retracts files that ben has read completely
and still has open, once while his daemon is down. She then removes him. He also tries to share through the mount.
Promise: F21. Expected: each sees the same paths for the files whose keys they have, and no others. An ended file fails
with EIO on an open descriptor, and has no path.
"""

import os
import subprocess
import sys

import lib
from mounts import get_error_name, list_files, mount_files, wait_for_path
from steps import add_device, require, run_command, share_file, write_file

NOBODY_ID = 65534


def open_cached_file(path):
    """Returns a descriptor of a file that is in the page cache and in the mount's cache."""
    lib.sha(path)
    return os.open(path, os.O_RDONLY)


def expect_end(world, path, descriptor, claim):
    def read_errors():
        return [get_error_name(action) for action in (lambda: os.pread(descriptor, 1, 0), lambda: os.stat(path))]

    world.expect(lib.wait(lambda: read_errors() == ["EIO", "ENOENT"], 60), claim, read_errors())
    os.close(descriptor)


def run_scenario(world):
    ana, ben, cleo = (add_device(world, name) for name in ("ana", "ben", "cleo"))
    run_command(ana, "project", "create", "alpha")
    run_command(ana, "project", "add", "alpha", "ana", "ben", "cleo")
    run_command(ana, "project", "remove", "alpha", "cleo")
    secret_id, secret_digest = share_file(world, ana, "secret.mov", "--project", "alpha")
    card = world.dir + "/card"
    write_file(card + "/clips/a.mxf", 300_000)
    write_file(card + "/clips.txt", 0)
    write_file(os.fsdecode(os.fsencode(card) + b"/\xff.wav"))
    os.symlink("clips/a.mxf", card + "/link")
    card_id = run_command(ana, "share", card)["file_id"]

    with mount_files(ben, mount_point=ben.out + "/mount") as (ben_mount, _), mount_files(cleo) as (cleo_mount, _):
        wait_for_path(cleo_mount, card_id, "card")
        first_files = list_files(cleo_mount)
        (cut_id, cut_digest), (clip_id, _) = (share_file(world, ana, name) for name in ("cut.mov", "day 1/a.mov"))
        public_files = [
            *first_files,
            f"everyone/ana/cut.mov [{cut_id[:12]}]/cut.mov",
            f"everyone/ana/day 1/a.mov [{clip_id[:12]}]/day 1/a.mov",
        ]
        secret_file = f"projects/alpha/ana/secret.mov [{secret_id[:12]}]/secret.mov"
        for mount_point, expected in [(cleo_mount, public_files), (ben_mount, [*public_files, secret_file])]:
            is_shown = lib.wait(lambda: list_files(mount_point) == sorted(expected), 60)
            world.expect(is_shown, "exactly the readable files are shown", list_files(mount_point))
        world.expect(os.listdir(cleo_mount) == ["everyone"], "the outsider sees no project")
        reply = cleo.post("mount/read", file_id=secret_id, offset=0, length=1)
        world.expect(lib.err(reply) == "not_permitted", "the API refuses the outsider", reply)
        reply = ben.post("mount/read", file_id=secret_id, offset=2**64 - 1, length=2)
        world.expect(lib.err(reply) == "usage", "the API refuses a range outside the file", reply)

        secret_path, cut_path = f"{ben_mount}/{secret_file}", wait_for_path(ben_mount, cut_id, "cut.mov")
        card_path = wait_for_path(ben_mount, card_id, "card")
        world.expect([lib.sha(secret_path), lib.sha(cut_path)] == [secret_digest, cut_digest], "files are intact")
        difference = subprocess.run(["diff", "--recursive", "--no-dereference", card, card_path])
        world.expect(difference.returncode == 0, "a directory is intact")
        world.expect(get_error_name(lambda: open(cut_path, "w")) == "EROFS", "the mount is read-only")
        for path in (world.dir, ben.home):
            os.chmod(path, 0o755)
        result = subprocess.run(["cat", secret_path], user=NOBODY_ID, group=NOBODY_ID, capture_output=True)
        world.expect(b"Permission denied" in result.stderr and not result.stdout, "another user is refused")

        os.symlink(secret_path, link_path := world.dir + "/link.mov")
        commands = [["share", secret_path], ["watch", os.path.dirname(secret_path)], ["share", link_path]]
        commands += [["share", os.path.dirname(ben_mount)]]
        results = [ben.cli(*command) for command in commands]
        is_refused = all(exit_code and "is a mount" in message for exit_code, _, message in results)
        world.expect(is_refused, "a source in the mount, or above it, is refused", results)
        os.mkdir(links := world.dir + "/links")
        os.rename(link_path, links + "/link.mov")
        result = ben.cli("share", links, "--follow-links")
        world.expect(result[0] and "is a mount" in result[2], "a link into the mount is refused", result)
        # The table of mounts does not show what is below an overlay, so only the mount can refuse this open.
        os.mkdir(overlay := world.dir + "/overlay")
        lib.sh(f"mount -t overlay overlay -o lowerdir={ben_mount}:{links} {overlay}")
        result = ben.cli("share", f"{overlay}/{secret_file}")
        is_refused = result[0] and "Permission denied" in result[2]
        world.expect(is_refused and lib.sha(f"{overlay}/{secret_file}"), "the daemon has no access", result)
        lib.sh(f"umount {overlay}")

        item_path, clip_path = card_path + "/clips/a.mxf", f"{ben_mount}/{public_files[-1]}"
        descriptors = {path: open_cached_file(path) for path in (secret_path, item_path, cut_path, clip_path)}
        run_command(ana, "retract", secret_id, card_id, "--yes")
        for path in (secret_path, item_path):
            expect_end(world, path, descriptors[path], "a retraction ends an open file")
        is_hidden = lib.wait(lambda: os.listdir(ben_mount) == ["everyone"], 60)
        world.expect(is_hidden and lib.sha(cut_path) == cut_digest, "only the other files remain")

        ben.kill()
        run_command(ana, "retract", cut_id, "--yes")
        require(lib.wait(lambda: cut_id not in cleo.ids(), 60), "the retraction did not spread")
        ben.start(ready=False)
        error_name = get_error_name(lambda: open(cut_path))
        world.expect(error_name == "ENOENT", "a restarted daemon catches up before a file opens", error_name)
        expect_end(world, cut_path, descriptors[cut_path], "a missed retraction ends an open file")

        run_command(ana, "remove", "ben", "--yes", "--force")
        expect_end(world, clip_path, descriptors[clip_path], "a removal ends an open file")


if __name__ == "__main__":
    lib.run(run_scenario, sys.argv[1])
