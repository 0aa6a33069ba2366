"""After `fetch --mhl`, the reference tool must accept the output: with `verify -dh`, and beside a dangling link.

Needs ascmhl.
"""

import os
import subprocess
import sys

import lib
from steps import require, run_command, write_file


def run_verifier(*arguments):
    result = subprocess.run(["ascmhl-debug", "verify", *arguments], capture_output=True, text=True)
    print(arguments, result.returncode, result.stderr.splitlines()[-1:])
    return result.returncode


def run_scenario(world):
    ana, card, project = world.add("ana"), f"{world.dir}/card", f"{world.dir}/project"

    def is_manifest_written(path):
        file_id = run_command(ana, "share", path, "--no-wait")["file_id"]
        return '"mhl_path"' in ana.cli("--json", "fetch", file_id, "--output", f"{path}_output", "--mhl")[1]

    write_file(f"{card}/clip.bin")
    subprocess.run(["ascmhl", "create", "-h", "xxh64", card], check=True)
    require(run_verifier("-dh", card) == 0 and is_manifest_written(card), "the card has no manifest")
    world.expect(run_verifier("-dh", f"{card}_output") == 0, "the directory hashes are accepted")

    write_file(f"{project}/clip.bin")
    os.symlink("offline.mov", f"{project}/link")
    is_rejected = is_manifest_written(project) and run_verifier(f"{project}_output") != 0
    world.expect(not is_rejected, "no manifest is written that the tool rejects because of a dangling link")


lib.run(run_scenario, sys.argv[1])
