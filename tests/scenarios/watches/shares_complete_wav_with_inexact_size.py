#!/usr/bin/env python3
"""A watch never shares a WAV with all its audio whose RIFF size is a few bytes off.

Usage: watches/shares_complete_wav_with_inexact_size.py PATH_TO_REELSWARM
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
    run("init", "--group", "g", "--name", "a", "--site", "s", "--listen", "127.0.0.1:27118", *options)
    start()


def write(path, data=b"data"):
    Path(path).parent.mkdir(parents=True, exist_ok=True)
    Path(path).write_bytes(data)


def names():
    return [file["name"] for file in run("list")["files"]]


def has_fault():
    def wav(size_error):
        body = b"WAVEfmt " + struct.pack("<IHHIIHH", 16, 1, 1, 48000, 96000, 2, 16)
        body += b"data" + struct.pack("<I", 9600) + os.urandom(9600)
        return b"RIFF" + struct.pack("<I", len(body) + size_error) + body

    found_group()
    os.mkdir("exports")
    run("watch", "exports", "--quiet-period", "1")
    write("exports/control.wav", wav(0))
    write("exports/counts_its_header.wav", wav(8))  # As in a sample from Sound Grinder Pro.
    write("exports/padded.wav", wav(0) + bytes(84))  # To a multiple of 512 bytes.
    assert wait(lambda: "control.wav" in names(), 30)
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
