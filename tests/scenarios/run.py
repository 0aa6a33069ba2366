#!/usr/bin/env python3
"""Runs the scenarios on real daemons. README.md has the requirements and the meaning of each verdict."""

import argparse
import functools
import os
import re
import subprocess
import sys
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from enum import StrEnum
from pathlib import Path

DIRECTORY = Path(__file__).resolve().parent
TIMEOUT_SECONDS = 400
EXPECTED_FAILURE_PREFIX = "xfail_"
# A script that reads this variable runs once with the binary of each release.
EARLIER_BINARY_VARIABLE = "REELSWARM_EARLIER_BINARY"
EARLIER_RELEASES = ("62e5c46", "8964bde")
# A script whose source matches the pattern needs the device.
DEVICE_PATTERNS = {
    "/dev/fuse": "bindfs|sshfs|exfat|ntfs|mount_files",
    "/dev/loop-control": "-o loop|losetup|mount_ext4",
}


class Verdict(StrEnum):
    PASSED = "passed"
    FAILED = "FAILED"
    EXPECTED_FAILURE = "expected failure"
    UNEXPECTED_PASS = "UNEXPECTED PASS"
    SETUP_FAILED = "SET-UP FAILED"
    SKIPPED = "skipped"


FAILURE_VERDICTS = (Verdict.FAILED, Verdict.UNEXPECTED_PASS, Verdict.SETUP_FAILED)
# A set-up can lose a race on a busy machine, and a known bug can depend on one. A failed expectation is never repeated.
MAX_REPEAT_COUNTS = {Verdict.SETUP_FAILED: 1, Verdict.UNEXPECTED_PASS: 3}
# Keyed by whether the script is expected to fail, and by its exit code.
VERDICTS = {
    (False, 0): Verdict.PASSED,
    (False, 1): Verdict.FAILED,
    (True, 0): Verdict.UNEXPECTED_PASS,
    (True, 1): Verdict.EXPECTED_FAILURE,
}


@dataclass(frozen=True)
class Case:
    """One run of a script."""

    script: Path
    earlier_release: str | None = None

    def __str__(self) -> str:
        name = f"{self.script.parent.name}/{self.script.stem}"
        return f"{name} with {self.earlier_release}" if self.earlier_release else name

    def get_release_variable(self) -> str | None:
        return f"REELSWARM_{self.earlier_release.upper()}_BINARY" if self.earlier_release else None

    def is_expected_to_fail(self) -> bool:
        """A known issue with earlier releases concerns only those that its script names."""
        is_release_affected = not self.earlier_release or self.earlier_release in self.script.read_text()
        return self.script.name.startswith(EXPECTED_FAILURE_PREFIX) and is_release_affected


def list_cases(script: Path) -> list[Case]:
    if EARLIER_BINARY_VARIABLE in script.read_text():
        return [Case(script, release) for release in EARLIER_RELEASES]
    return [Case(script)]


def find_scripts(pattern: str) -> list[Path]:
    """Returns the scripts whose area, name or path matches the glob `pattern`."""
    pattern = pattern.removesuffix(".py").rstrip("/")
    return [path for path in DIRECTORY.glob("*/*.py") if path.match(f"{pattern}.py") or path.parent.match(pattern)]


@functools.cache
def can_create_namespaces() -> bool:
    command = ["unshare", "--mount", "--net", "nft", "add", "table", "t"]
    return subprocess.run(command, capture_output=True).returncode == 0


def list_missing_capabilities(case: Case) -> list[str]:
    source = case.script.read_text()
    devices = [device for device, pattern in DEVICE_PATTERNS.items() if re.search(pattern, source)]
    capabilities = [device for device in devices if not os.access(device, os.W_OK)]
    if (variable := case.get_release_variable()) and variable not in os.environ:
        capabilities.append(variable)
    if "mkfs.btrfs" in source and "btrfs" not in Path("/proc/filesystems").read_text():
        capabilities.append("Btrfs")
    if "limit_device" in source and not Path("/sys/fs/cgroup/blkio").is_dir():
        capabilities.append("the blkio controller of cgroup v1")
    if not can_create_namespaces():
        capabilities.append("root, for namespaces and nftables")
    return capabilities


def run_case(case: Case, arguments: argparse.Namespace) -> Verdict:
    if capabilities := list_missing_capabilities(case):
        print(f"{Verdict.SKIPPED:16}         {case}: needs {', '.join(capabilities)}", flush=True)
        return Verdict.SKIPPED
    start_time = time.monotonic()
    command = ["timeout", "--kill-after=10", str(TIMEOUT_SECONDS), sys.executable, "-B", str(case.script)]
    command += [str(arguments.binary.resolve())] + ["--control"] * arguments.control
    environment = {**os.environ, "PYTHONPATH": str(DIRECTORY)}
    if variable := case.get_release_variable():
        environment[EARLIER_BINARY_VARIABLE] = os.path.abspath(os.environ[variable])
    # A pipe would stay open for as long as a FUSE server of the script runs.
    with tempfile.TemporaryFile("w+", errors="replace") as log:
        process = subprocess.run(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, env=environment)
        log.seek(0)
        output = log.read()
    verdict = VERDICTS.get((case.is_expected_to_fail() and not arguments.control, process.returncode))
    # Python exits with 1 too if an import fails.
    if not verdict or re.search(r"^(Import|ModuleNotFound)Error", output, re.MULTILINE):
        verdict = Verdict.SETUP_FAILED
    detail = "\n" + output[-3000:] if verdict in FAILURE_VERDICTS else ""
    print(f"{verdict:16} {time.monotonic() - start_time:4.0f} s  {case}{detail}", flush=True)
    return verdict


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path)
    parser.add_argument("patterns", nargs="*", default=["*"], help="areas or names, as globs: watches '*hung*'")
    parser.add_argument("--control", action="store_true", help="leave the triggers out; every script must then pass")
    parser.add_argument("--jobs", type=int, default=4, help="scripts that run at a time (default: 4)")
    arguments = parser.parse_intermixed_args()
    scripts: set[Path] = set()
    for pattern in arguments.patterns:
        if not (matches := find_scripts(pattern)):
            parser.error(f"no area or script matches {pattern!r}")
        scripts.update(script for script in matches if not arguments.control or "--control" in script.read_text())
    cases = [case for script in sorted(scripts) for case in list_cases(script)]
    with ThreadPoolExecutor(arguments.jobs) as pool:
        verdicts = dict(pool.map(lambda case: (case, run_case(case, arguments)), cases))
    for case in cases:
        repeat_count = 0
        while repeat_count < MAX_REPEAT_COUNTS.get(verdicts[case], 0):
            verdicts[case] = run_case(case, arguments)
            repeat_count += 1
    failures = {case: verdict for case, verdict in verdicts.items() if verdict in FAILURE_VERDICTS}
    for case, verdict in failures.items():
        print(f"{verdict}: {case}")
    counts = Counter(verdicts.values())
    print("scenarios:", ", ".join(f"{count} {verdict}" for verdict, count in counts.items()))
    return int(bool(failures))


if __name__ == "__main__":
    sys.exit(main())
