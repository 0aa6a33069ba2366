#!/usr/bin/env python3
"""A watch never shares an AIFF with all its audio that lacks the last pad byte or has bytes after its end.

Usage: watches/shares_complete_aiff_with_inexact_size.py PATH_TO_REELSWARM
Exits 1 while the fault exists, 0 once it is gone, and 2 if the set-up fails.
"""

import json
import os
import struct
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
    run("init", "--group", "g", "--name", "a", "--site", "s", "--listen", "127.0.0.1:27146", *options)
    start()


def write(path, data=b"data"):
    Path(path).parent.mkdir(parents=True, exist_ok=True)
    Path(path).write_bytes(data)


def names():
    return [file["name"] for file in run("list")["files"]]


def has_fault():
    def aiff(frame_count=4801):
        body = b"AIFFCOMM" + struct.pack(">IHIHHQ", 18, 1, frame_count, 8, 0x400E, 48000 << 48)
        body += b"SSND" + struct.pack(">III", frame_count + 8, 0, 0) + os.urandom(frame_count) + bytes(1)
        return b"FORM" + struct.pack(">I", len(body)) + body

    found_group()
    os.mkdir("exports")
    run("watch", "exports", "--quiet-period", "1")
    write("exports/control.aif", aiff())
    write("exports/no_pad_byte.aif", aiff()[:-1])
    write("exports/padded.aif", aiff() + bytes(10))
    assert wait(lambda: "control.aif" in names(), 30)
    are_shared = wait(lambda: len(names()) == 3, 15)
    print(names(), run("watches")["rules"][0]["error"])
    return not are_shared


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
