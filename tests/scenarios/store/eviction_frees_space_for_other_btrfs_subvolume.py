#!/usr/bin/env python3
"""A fetch to another Btrfs subvolume of the store's file system exits 7, although it fits after eviction.

Usage: store/eviction_frees_space_for_other_btrfs_subvolume.py PATH_TO_REELSWARM    (as root, with btrfs-progs in PATH)
Exits 1 while the fault exists, 0 once it is gone, and 2 if the set-up fails.
"""

import json
import os
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

BINARY = os.path.abspath(sys.argv[1])
if len(sys.argv) == 2:
    if subprocess.run(["unshare", "-mnu", "true"]).returncode:
        sys.exit(2)
    os.execvp("unshare", ["unshare", "-mnu", sys.executable, __file__, BINARY, "inside"])
daemons = {}
process_options = {}


def run_command(node, *arguments):
    command = [BINARY, "--data-dir", node, "--json", *arguments]
    result = subprocess.run(command, capture_output=True, stdin=subprocess.DEVNULL, timeout=120, **process_options)
    return json.loads(result.stdout)


def run_shell(command):
    subprocess.run(command, shell=True, check=True, stdout=subprocess.DEVNULL)


def wait_until(condition, timeout_seconds):
    deadline = time.monotonic() + timeout_seconds
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.2)
    return True


def start_daemon(node):
    command = [BINARY, "--data-dir", node, "daemon"]
    daemons[node] = subprocess.Popen(
        command, stdout=subprocess.DEVNULL, stderr=open(node + ".log", "a"), **process_options
    )
    assert wait_until(lambda: daemons[node].poll() is not None or "state" in run_command(node, "status"), 30)
    return daemons[node].poll() is None


def stop_daemon(node):
    daemons[node].terminate()
    daemons[node].wait()


def add_node(node, config=""):
    options = ["--site", "s", "--listen", f"127.0.0.1:{25000 + len(daemons)}"]
    if daemons:
        run_command(node, "join", run_command("a", "invite", node)["token"], *options)
    else:
        run_command(node, "init", "--group", "g", "--name", node, *options)
    with open(f"{node}/config.toml", "a") as config_file:
        config_file.write(f"\n{config}\n")
    assert start_daemon(node)
    assert wait_until(lambda: run_command(node, "status")["state"] == "ready", 30)


def share_file(node, name, size_bytes):
    Path(name).write_bytes(os.urandom(size_bytes))
    return run_command(node, "share", name, "--no-wait")["file_id"]


def has_fault():
    run_shell("truncate -s 500M image && mkfs.btrfs -q -m single image")
    run_shell("mkdir volume && mount -o loop image volume && mkdir volume/store")
    add_node("a")
    add_node("b", f'store_directory = "{os.path.abspath("volume/store")}"')
    assert run_command("b", "drain")["is_draining"]
    for index in range(5):
        file_id = share_file("a", f"{index}.bin", 60_000_000)
        assert wait_until(lambda: "error" not in run_command("b", "seed", file_id), 20)
        os.remove(f"{index}.bin")
    file_id = share_file("a", "large.bin", 150_000_000)
    run_shell("btrfs subvolume create volume/media && sync -f volume")
    time.sleep(3)
    result = run_command("b", "fetch", file_id, "--output", "volume/media/output.bin", "--timeout", "60")
    print(result)
    if "error" not in result:
        return False
    assert result["error"]["kind"] == "no_space"
    return True


with tempfile.TemporaryDirectory() as directory:
    os.chdir(directory)
    try:
        run_shell("ip link set lo up")
        code = int(has_fault())
    except Exception:
        traceback.print_exc()
        code = 2
    finally:
        for node in daemons:
            stop_daemon(node)
        subprocess.run(["umount", "-l", "volume"], capture_output=True)
sys.exit(code)
