#!/usr/bin/env python3
"""A name list with CR line ends is refused as "a table row".

Usage: earlier_invite_cr_line_ends.py PATH_TO_REELSWARM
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
    run("init", "--group", "g", "--name", "a", "--site", "s", "--listen", "127.0.0.1:27144", *options)
    start()


def write(path, data=b"data"):
    Path(path).parent.mkdir(parents=True, exist_ok=True)
    Path(path).write_bytes(data)


def has_fault():
    found_group()
    write("names.txt", b"Ana Silva\rBen Okafor\r")
    message = run("invite", "--from-file", "names.txt").get("error", {}).get("message", "")
    print(message)
    return "table row" in message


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
