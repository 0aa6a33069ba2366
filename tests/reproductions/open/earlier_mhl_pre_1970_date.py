#!/usr/bin/env python3
"""`--mhl` records 1970-01-01 for a file whose modification time is earlier.

Usage: earlier_mhl_pre_1970_date.py PATH_TO_REELSWARM
Exits 1 while the fault exists, 0 once it is gone, and 2 if the set-up fails.
"""

import json
import os
import re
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
    run("init", "--group", "g", "--name", "a", "--site", "s", "--listen", "127.0.0.1:27136", *options)
    start()


def write(path, data=b"data"):
    Path(path).parent.mkdir(parents=True, exist_ok=True)
    Path(path).write_bytes(data)


def share(path):
    return run("share", path, "--no-wait")["file_id"]


def has_fault():
    found_group()
    write("card/clip.bin")
    os.utime("card/clip.bin", (-86400, -86400))
    manifest = Path(run("fetch", share("card"), "--output", "output", "--mhl")["mhl_path"]).read_text()
    print(os.stat("output/clip.bin").st_mtime, re.findall("<path.*</path>", manifest))
    return 'lastmodificationdate="1970' in manifest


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
