#!/usr/bin/env python3
"""Runs the reproductions of bugs on real daemons. README.md has the requirements and the meaning of each verdict."""

import argparse
import os
import re
import subprocess
import sys
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from enum import StrEnum
from pathlib import Path

DIRECTORY = Path(__file__).resolve().parent
TIMEOUT_SECONDS = 400
# A script whose source matches the pattern needs the device.
DEVICE_PATTERNS = {"/dev/fuse": "bindfs|sshfs|exfat|ntfs", "/dev/loop-control": "-o loop|losetup"}


class Verdict(StrEnum):
    PASSED = "passed"
    FAILED = "FAILED"
    EXPECTED_FAILURE = "expected failure"
    NOT_SHOWN = "did not show"
    SETUP_FAILED = "SET-UP FAILED"
    SKIPPED = "skipped"


VERDICTS = {
    ("fixed", 0): Verdict.PASSED,
    ("fixed", 1): Verdict.FAILED,
    ("open", 0): Verdict.NOT_SHOWN,
    ("open", 1): Verdict.EXPECTED_FAILURE,
}


def list_missing_capabilities(script: Path) -> list[str]:
    source = script.read_text()
    devices = [device for device, pattern in DEVICE_PATTERNS.items() if re.search(pattern, source)]
    capabilities = [device for device in devices if not os.access(device, os.W_OK)]
    capabilities += [name for name in set(re.findall(r"REELSWARM_\w+_BINARY", source)) if name not in os.environ]
    if "mkfs.btrfs" in source and "btrfs" not in Path("/proc/filesystems").read_text():
        capabilities.append("Btrfs")
    if subprocess.run(["unshare", "--mount", "--net", "nft", "add", "table", "t"], capture_output=True).returncode:
        capabilities.append("root, for namespaces and nftables")
    return capabilities


def run_script(script: Path, arguments: argparse.Namespace) -> Verdict:
    if capabilities := list_missing_capabilities(script):
        print(f"{Verdict.SKIPPED:16}         {script.stem}: needs {', '.join(capabilities)}", flush=True)
        return Verdict.SKIPPED
    start_time = time.monotonic()
    command = ["timeout", "--kill-after=10", str(TIMEOUT_SECONDS), sys.executable, "-B", str(script)]
    command += [str(arguments.binary.resolve())] + ["--control"] * arguments.control
    # A pipe would stay open for as long as a FUSE server of the script runs.
    with tempfile.TemporaryFile("w+", errors="replace") as log:
        environment = {**os.environ, "PYTHONPATH": str(DIRECTORY)}
        process = subprocess.run(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, env=environment)
        verdict = VERDICTS.get(("fixed" if arguments.control else script.parent.name, process.returncode))
        log.seek(0)
        output = log.read()
        # Python exits with 1 too if an import fails.
        if not verdict or re.search(r"^(Import|ModuleNotFound)Error", output, re.MULTILINE):
            verdict = Verdict.SETUP_FAILED
        detail = "\n" + output[-3000:] if verdict in (Verdict.FAILED, Verdict.SETUP_FAILED) else ""
    print(f"{verdict:16} {time.monotonic() - start_time:4.0f} s  {script.stem}{detail}", flush=True)
    return verdict


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path)
    parser.add_argument("patterns", nargs="*", default=["*"], help="globs of script names, such as 'open/fetch_*'")
    parser.add_argument("--control", action="store_true", help="leave the triggers out; every script must then pass")
    parser.add_argument("--jobs", type=int, default=4)
    arguments = parser.parse_intermixed_args()
    scripts: set[Path] = set()
    for pattern in arguments.patterns:
        if not (matches := [script for script in DIRECTORY.glob("*/*.py") if script.match(f"{pattern}.py")]):
            parser.error(f"no script matches {pattern!r}")
        scripts.update(script for script in matches if not arguments.control or "--control" in script.read_text())
    # The scripts with files of real size would slow the others down.
    concurrent_scripts = sorted(script for script in scripts if not script.match("large_*"))
    with ThreadPoolExecutor(arguments.jobs) as pool:
        verdicts = dict(pool.map(lambda script: (script, run_script(script, arguments)), concurrent_scripts))
    # Some set-ups race with a transfer, and can lose on a busy machine. A failed expectation is never repeated.
    for script in sorted(scripts):
        if verdicts.get(script) in (None, Verdict.SETUP_FAILED):
            verdicts[script] = run_script(script, arguments)
    counts = Counter(verdicts.values())
    print(", ".join(f"{verdict}: {count}" for verdict, count in counts.items()))
    return int(Verdict.FAILED in counts or Verdict.SETUP_FAILED in counts)


if __name__ == "__main__":
    sys.exit(main())
