"""An interrupted `init --root-key PATH` cannot be repeated, and leaves the key of a nonexistent group at PATH.

Steps: strace kills `init` at its Nth fsync, for each N. Unless `identity` exists, the same command is run again.
Promise: O2 (an interrupted `init` can be repeated). Expected: exit 0, and PATH has the key of the new group.
--control omits --root-key.
"""

import itertools
import os
import shutil
import subprocess
import sys
import tempfile

IS_CONTROL = "--control" in sys.argv
if not shutil.which("strace"):
    sys.exit(2)
failure_count = 0
for sync_number in itertools.count(1):
    with tempfile.TemporaryDirectory() as directory:
        prefix, key_path = [sys.argv[1], "--data-dir", directory + "/data"], directory + "/root-key.txt"
        command = [*prefix, "init", "--group", "g", "--name", "ana", "--site", "london", "--listen", "127.0.0.1:25001"]
        command += [] if IS_CONTROL else ["--root-key", key_path]
        injection = f"inject=fsync,fdatasync:signal=KILL:when={sync_number}"
        result = subprocess.run(["strace", "-f", "-o", os.devnull, "-e", injection, *command], capture_output=True)
        if os.path.exists(directory + "/data/identity"):
            break
        if result.returncode not in (-9, 137):
            sys.exit(2)
        result = subprocess.run(command, capture_output=True, text=True)
        if result.returncode == 0 and not IS_CONTROL:
            result = subprocess.run([*prefix, "root-key", "restore", key_path], capture_output=True, text=True)
        print(f"{sync_number=} exit_code={result.returncode} {result.stderr.strip()}")
        failure_count += result.returncode != 0
sys.exit(2 if sync_number == 1 else int(failure_count > 0))
