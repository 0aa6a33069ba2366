"""A configured watch never shares the exports that were made while one existing item blocked its first listing.

Steps: the watched directory has an old project with a FIFO in it (--permission: a subdirectory that the daemon's user
cannot read, such as lost+found). The daemon starts with a [[watch]] in config.toml. The user exports cut-1.bin, then
deletes the item that the rule's error names, and exports cut-2.bin.
Promises: A7 and A9 (a watch shares each new item, and skips only existing ones), O4 (configured rules work like added
ones).
Expected: both exports are shared, or the rule's error names cut-1.bin.
--control: the old project has only a regular file.
"""

import json
import os
import shutil
import sys
import time

import lib

IS_CONTROL = "--control" in sys.argv


def add_devices(world, *names, **options):
    """Adds one daemon for each name. Each counts as a separate machine."""
    return [world.add(name, machine=name, **options) for name in names]


def run_checked(node, *arguments):
    """Runs a set-up command that must exit 0, and returns its JSON document."""
    exit_code, stdout, stderr = node.cli("--json", *arguments)
    assert exit_code == 0, f"{node.name}: {arguments} exited {exit_code}: {stderr}"
    return json.loads(stdout)


def list_names(node):
    return [file["name"] for file in node.get("files")["files"]]


def write_file(path, content):
    with open(path, "wb") as file:
        file.write(content)


def run_scenario(world):
    ana, ben, _ = add_devices(world, "ana", "ben", "cleo")
    assert world.converge()
    ana.stop()
    old_directory = f"{ana.out}/old-project"
    os.mkdir(old_directory)
    write_file(f"{old_directory}/notes.txt", b"notes")
    if "--permission" in sys.argv:
        build_command = ana.command
        ana.command = lambda *arguments: [
            "setpriv",
            "--bounding-set=-dac_override,-dac_read_search",
            "--inh-caps=-dac_override,-dac_read_search",
            *build_command(*arguments),
        ]
        os.chown(old_directory, 12345, 12345)
        os.chmod(old_directory, 0o755 if IS_CONTROL else 0o700)
    elif not IS_CONTROL:
        os.mkfifo(f"{old_directory}/render.pipe")
    with open(f"{ana.data}/config.toml", "a") as file:
        file.write(f'[[watch]]\ndirectory = "{ana.out}"\nquiet_period = "1s"\n')
    assert ana.start()
    time.sleep(3)
    write_file(f"{ana.out}/cut-1.bin", os.urandom(50_000))
    time.sleep(2)
    world.say("error of the rule:", run_checked(ana, "watches")["rules"][0]["error"])
    shutil.rmtree(old_directory)
    assert lib.wait(lambda: "old-project" not in (run_checked(ana, "watches")["rules"][0]["error"] or ""), 70, 0.5)
    write_file(f"{ana.out}/cut-2.bin", os.urandom(50_000))
    assert lib.wait(lambda: "cut-2.bin" in list_names(ben), 30), "the watch did not share cut-2.bin"
    is_shared = lib.wait(lambda: "cut-1.bin" in list_names(ben), 8, 0.5)
    error = run_checked(ana, "watches")["rules"][0]["error"]
    world.expect(is_shared or "cut-1.bin" in (error or ""), "cut-1.bin is shared or reported", list_names(ben), error)


if __name__ == "__main__":
    lib.run(run_scenario, sys.argv[1])
