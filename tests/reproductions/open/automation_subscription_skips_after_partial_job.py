"""A subscription never fetches a share for which its directory has an unrelated manual job.

Steps: share the directory A001. On another member, run `fetch A001 --include '*.txt' --output INCOMING/notes --no-wait`
and let it complete. Then run `subscribe INCOMING --include-existing`.
Promise: A4 (a subscription fetches each matching share once); `--include-existing` adds the files that are listed now.
Expected: INCOMING/A001 appears with all its files.
--control: the same partial fetch runs in the foreground, so it leaves no job.
"""

import os
import sys

from lib import run, wait

IS_CONTROL = "--control" in sys.argv


def run_scenario(world):
    sharer, subscriber, _ = world.group(["ana", "ben", "cy"])
    source = f"{world.dir}/A001"
    os.mkdir(source)
    for name in ("clip.bin", "notes.txt"):
        with open(f"{source}/{name}", "wb") as file:
            file.write(os.urandom(50_000))
    assert sharer.cli("share", source)[0] == 0
    options = [] if IS_CONTROL else ["--no-wait"]
    assert (
        subscriber.cli("fetch", "A001", "--include", "*.txt", "--output", f"{subscriber.out}/notes", *options)[0] == 0
    )
    assert wait(lambda: os.path.exists(f"{subscriber.out}/notes/notes.txt"), 30)
    assert subscriber.cli("subscribe", subscriber.out, "--include-existing")[0] == 0
    has_arrived = wait(lambda: os.path.exists(f"{subscriber.out}/A001/clip.bin"), 10)
    if not has_arrived:
        subscriber.stop()
        assert subscriber.start()
        has_arrived = wait(lambda: os.path.exists(f"{subscriber.out}/A001/clip.bin"), 10)
    rule = subscriber.get("subscriptions")["rules"][0]
    world.expect(
        has_arrived,
        "the subscription fetches A001",
        os.listdir(subscriber.out),
        f"error={rule['error']} waiting_reason={rule['waiting_reason']} "
        f"job_count={len(subscriber.get('jobs')['jobs'])}",
    )


run(run_scenario, sys.argv[1])
