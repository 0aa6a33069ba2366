#!/usr/bin/env python3
"""After `--mhl`, the reference tool crashes in `verify -dh`, and rejects an output with a dangling link. Needs ascmhl.

Usage: manifests/reference_tool_verifies_output.py PATH_TO_REELSWARM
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
daemons = []


def run(*arguments, node="a"):
    command = [BINARY, "--data-dir", node, "--json", *arguments]
    result = subprocess.run(command, capture_output=True, stdin=subprocess.DEVNULL, timeout=120)
    return json.loads(result.stdout)


def wait(condition, seconds):
    deadline = time.monotonic() + seconds
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.2)
    return True


def start(node="a"):
    command = [BINARY, "--data-dir", node, "daemon"]
    daemons.append(subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=open(node + ".log", "a")))
    assert wait(lambda: "state" in run("status", node=node), 30)


def found_group(*options):
    run("init", "--group", "g", "--name", "a", "--site", "s", "--listen", "127.0.0.1:27138", *options)
    start()


def write(path, data=b"data"):
    Path(path).parent.mkdir(parents=True, exist_ok=True)
    Path(path).write_bytes(data)


def share(path):
    return run("share", path, "--no-wait")["file_id"]


def has_fault():
    def verify(*arguments):
        result = subprocess.run(["ascmhl-debug", "verify", *arguments], capture_output=True, text=True)
        print(arguments, result.returncode, result.stderr.splitlines()[-1:])
        return result.returncode

    found_group()
    write("card/clip.bin")
    subprocess.run(["ascmhl", "create", "-h", "xxh64", "card"], check=True)
    assert verify("-dh", "card") == 0
    assert "mhl_path" in run("fetch", share("card"), "--output", "card_output", "--mhl")
    write("project/clip.bin")
    os.symlink("offline.mov", "project/link")
    is_written = "mhl_path" in run("fetch", share("project"), "--output", "project_output", "--mhl")
    return any([verify("-dh", "card_output"), is_written and verify("project_output")])


with tempfile.TemporaryDirectory() as directory:
    os.chdir(directory)
    try:
        code = int(has_fault())
    except Exception:
        traceback.print_exc()
        code = 2
    finally:
        for daemon in daemons:
            daemon.kill()
            daemon.wait()
sys.exit(code)
