"""Subscriptions of three machines to one directory fail a job permanently, so that a share is never delivered.

Steps: three machines subscribe to one directory (a NAS), each for another tag. Three different files named cut.bin are
shared within one second, one for each tag. A rate limit makes the three fetches overlap.
--same-share: all three subscriptions match a single share instead, and no job may fail.
Promises: A4 (a subscription fetches each new matching share), A5 (a taken name gets a suffix).
Expected: the directory receives the content of every share, and no job fails.
--control: only two machines subscribe.
"""

import json
import os
import sys
import time

import lib

IS_CONTROL = "--control" in sys.argv


def add_devices(world, *names, **options):
    """Adds one daemon for each name. Each counts as a separate machine."""
    return [world.add(name, machine=name, **options) for name in names]


def run_checked(node, *arguments):
    """Runs a set-up command that must exit 0, and returns its JSON document."""
    exit_code, stdout, stderr = node.cli("--json", *arguments)
    assert exit_code == 0, f"{node.name}: {arguments} exited {exit_code}: {stderr}"
    return json.loads(stdout)


def run_scenario(world):
    (ana,) = add_devices(world, "ana", lan_rate_limit="1 MB/s")
    subscribers = add_devices(world, "ben", "cleo", "dan")[: 2 if IS_CONTROL else 3]
    assert world.converge()
    directory = f"{world.dir}/nas"
    os.mkdir(directory)
    tags = ["dailies" if "--same-share" in sys.argv else node.name for node in subscribers]
    for node, tag in zip(subscribers, tags, strict=False):
        run_checked(node, "subscribe", directory, "--tag", tag)
    source_paths = {tag: world.source(2_000_000) for tag in set(tags)}
    time.sleep(1 - time.time() % 1)
    replies = lib.parallel(
        lambda tag: ana.post("share", path=source_paths[tag], name="cut.bin", tags=[tag]), source_paths
    )
    assert all("file_id" in reply for reply in replies), replies

    def list_finished_jobs():
        return [
            job for node in subscribers for job in node.get("jobs")["jobs"] if job["state"] in ("completed", "failed")
        ]

    assert lib.wait(lambda: len(list_finished_jobs()) >= len(subscribers), 60, 0.5), "the jobs did not finish"
    lib.wait(lambda: all(job["state"] == "completed" for job in list_finished_jobs()), 8, 1)
    names = sorted(name for name in os.listdir(directory) if not name.startswith("."))
    digests = {lib.sha(f"{directory}/{name}") for name in names}
    world.expect(set(map(lib.sha, source_paths.values())) <= digests, "the directory has every share", names)
    reasons = [job["reason"] for job in list_finished_jobs() if job["state"] == "failed"]
    world.expect(not reasons, "no job has failed", reasons)
    for node in subscribers:
        for job in node.get("jobs")["jobs"]:
            if job["state"] == "failed":
                world.say("jobs resume:", node.cli("jobs", "resume", job["job_id"]))
                time.sleep(2)
                world.say("afterwards:", [(job["state"], job["reason"]) for job in node.get("jobs")["jobs"]])


if __name__ == "__main__":
    lib.run(run_scenario, sys.argv[1])
