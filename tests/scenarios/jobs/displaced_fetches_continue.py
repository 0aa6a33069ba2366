"""A fetch that waits for an absent holder keeps its space from another waiting fetch, and from a share.

Steps: the fetcher's volume has room for one file of 20 MB.
1. A command fetches part of a directory with --include, and the only holder stops. A job for another file follows.
2. The command is cancelled. The job fetches part of its file, and the holder stops again.
3. The fetcher shares 20 MB, which it then retracts. The holder returns.

Promises: A2, F12, S16. Expected: nothing fails for lack of space, and the job completes.
--control has a volume with room for all of them.
"""

import os
import subprocess
import sys

import lib
import steps


def get_job_states(node):
    return [job["state"] for job in node.get("jobs")["jobs"]]


def count_staged_megabytes(node):
    paths = [os.path.join(root, name) for root, _, names in os.walk(node.out) for name in names]
    return sum(os.stat(path).st_blocks for path in paths) * 512 / lib.MB


def run_scenario(world):
    world.add("ana", quota="1 kB")
    fetcher = world.add("ben", volume_mb=100 if "--control" in sys.argv else 34, grace_period="1 s")
    holder = world.add("cy", lan_rate_limit="2 MB/s")
    steps.run_command(fetcher, "drain")
    source_path, output_path = world.source(20 * lib.MB), f"{fetcher.out}/cut.mov"
    file_id = steps.share_path(world, holder, source_path)
    steps.write_file(f"{world.dir}/card/clip.bin", 20 * lib.MB)
    card_id = steps.share_path(world, holder, f"{world.dir}/card")

    command = fetcher.command("fetch", card_id, "--include", "*.bin", "--output", f"{fetcher.out}/card")
    with subprocess.Popen(command, stderr=subprocess.DEVNULL) as process:
        try:
            steps.require(lib.wait(lambda: count_staged_megabytes(fetcher) >= 1, 30, 0.05), "no item arrived")
            holder.stop()
            steps.run_command(fetcher, "fetch", file_id, "--output", output_path, "--no-wait")
            lib.wait(lambda: count_staged_megabytes(fetcher) >= 20 or get_job_states(fetcher) == ["failed"], 30)
            states = (get_job_states(fetcher), process.poll())
        finally:
            process.terminate()
    world.expect(states == (["running"], None), "both fetches wait", states)
    if states[0] != ["running"]:
        return

    steps.require(holder.start(), "the holder did not start")
    steps.require(lib.wait(lambda: steps.get_completed_bytes(fetcher) >= 2 * lib.MB, 30, 0.05), "no piece arrived")
    holder.stop()
    shared_id = steps.run_command(fetcher, "share", world.source(20 * lib.MB), "--no-wait")["file_id"]
    world.expect(lib.wait(lambda: fetcher.has_copy(shared_id), 30), "the share is sealed", fetcher.get("shares"))
    world.expect(count_staged_megabytes(fetcher) >= 2, "the job keeps its pieces", count_staged_megabytes(fetcher))
    steps.run_command(fetcher, "retract", shared_id)
    steps.require(lib.wait(lambda: not fetcher.has_copy(shared_id), 30), "the retracted copy was not deleted")
    steps.require(holder.start(), "the holder did not start again")
    lib.wait(lambda: get_job_states(fetcher) != ["running"], 60)
    is_complete = os.path.exists(output_path) and lib.sha(output_path) == lib.sha(source_path)
    world.expect(is_complete, "the job completes", fetcher.get("jobs"))


lib.run(run_scenario, sys.argv[1])
