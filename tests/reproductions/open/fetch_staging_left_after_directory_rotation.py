"""An ended fetch leaves its plaintext staging for good if its directory was renamed and then created again.

Steps: a job writes into `Incoming/`. The user runs `mv Incoming Incoming_monday && mkdir Incoming`, and cancels the
job. The directory keeps its parent, so this is none of the documented cases in which the daemon loses track of a
staging.
Promise: F12, an ended fetch leaves no staging or plaintext within 10 s.
Expected: no `.reelswarm-staging-*` remains after 20 s.
--control: the user renames the directory, and creates no new one.
"""

import glob
import json
import os
import sys

import lib

IS_CONTROL = "--control" in sys.argv


def share_path(world, node, path, *options):
    """Returns the file ID once sealing has ended and every running daemon has the entry."""
    exit_code, stdout, stderr = node.cli("--json", "share", path, "--no-wait", *options)
    assert exit_code == 0, (stdout, stderr)
    file_id = json.loads(stdout)["file_id"]
    assert lib.wait(lambda: node.has_copy(file_id), 60), "sealing did not end"
    assert world.converge(), "the daemons did not converge"
    return file_id


def create_pair(world, **fetcher_settings):
    """Returns a sharer and a fetcher. The quota keeps replicas off the fetcher, so that each fetch downloads."""
    sharer, fetcher = world.add("ana"), world.add("ben", quota="1 kB", **fetcher_settings)
    assert world.converge(), "the daemons did not converge"
    return sharer, fetcher


def get_completed_bytes(node):
    return sum(
        transfer["completed_bytes"]
        for transfer in node.get("transfers").get("transfers", [])
        if transfer["phase"] == "fetching"
    )


def get_last_job(node):
    return node.get("jobs")["jobs"][-1]


def run_scenario(world):
    sharer, fetcher = create_pair(world, lan_rate_limit="1 MB/s")
    file_id, directory = share_path(world, sharer, world.source(10 * lib.MB)), fetcher.out + "/Incoming"
    os.mkdir(directory)
    assert fetcher.cli("fetch", file_id, "--output", directory + "/cut.mov", "--no-wait")[0] == 0
    assert lib.wait(lambda: get_completed_bytes(fetcher) > lib.MB, 30), "the fetch made no progress"
    os.rename(directory, directory + "_monday")
    if not IS_CONTROL:
        os.mkdir(directory)
    fetcher.cli("jobs", "cancel", get_last_job(fetcher)["job_id"])
    assert get_last_job(fetcher)["state"] in ("cancelled", "failed"), get_last_job(fetcher)

    def list_stagings():
        return glob.glob(fetcher.out + "/*/.reelswarm-staging-*/*")

    world.expect(lib.wait(lambda: not list_stagings(), 20), "the staging is removed", list_stagings())


lib.run(run_scenario, sys.argv[1])
