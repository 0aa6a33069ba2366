"""A job of low priority that has received nothing makes an urgent job fail for lack of space.

Steps: the output volume has room for one of two files. Queue the first, whose only holder is off. Then queue the second
with `--priority 10`.
Promise: A2 (higher priorities run first; a stalled job lets the next start).
--control: the urgent job is queued first.
"""

import os
import sys

import lib

IS_CONTROL = "--control" in sys.argv


def run_scenario(world):
    sharer, fetcher = world.add("ana", quota="30 MB"), world.add("ben", quota="1 MB")
    urgent_id = sharer.share(size=20 * lib.MB, saved=0)
    assert lib.wait(lambda: urgent_id in fetcher.ids(), 30)
    laptop = world.add("cy")
    background_id = laptop.share(size=20 * lib.MB, saved=0)
    assert lib.wait(lambda: background_id in fetcher.ids(), 30)
    laptop.stop()
    image = f"{world.dir}/output.img"
    lib.sh(f"truncate -s 42M {image} && mkfs.ext4 -q {image} && mount -o loop {image} {fetcher.out}")
    world.mounts.append(fetcher.out)
    requests = [(background_id, 0), (urgent_id, 10)]
    for file_id, priority in requests[::-1] if IS_CONTROL else requests:
        path = f"{fetcher.out}/{priority}.mov"
        assert fetcher.cli("fetch", file_id, "--output", path, "--no-wait", "--priority", priority)[0] == 0
        assert lib.wait(lambda: fetcher.get("transfers")["transfers"] or os.path.exists(path), 20)

    def get_urgent_job():
        return next(job for job in fetcher.get("jobs")["jobs"] if job["priority"] == 10)

    def has_ended():
        return get_urgent_job()["state"] in ("completed", "failed")

    def get_completed_bytes():
        return sum(transfer["completed_bytes"] for transfer in fetcher.get("transfers")["transfers"])

    # The job has 20 s to start. A busy machine may need longer for the download itself.
    if lib.wait(lambda: has_ended() or get_completed_bytes(), 20):
        lib.wait(has_ended, 60)
    job = get_urgent_job()
    world.expect(
        job["state"] == "completed",
        "the urgent job completes",
        job["state"],
        job["reason"],
        [
            (transfer["completed_bytes"], transfer["waiting_reason"])
            for transfer in fetcher.get("transfers")["transfers"]
        ],
    )


lib.run(run_scenario, sys.argv[1])
