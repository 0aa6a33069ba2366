"""A watch on one machine and a subscription on another, in one network directory, share one export again without limit.

Steps: ana watches a directory, and ben subscribes into it (as on a file server that both mount). Write one 20 kB
export.
Promise: A5 (a subscription never writes in a watched directory) and A7 (a watch shares an item once).
Expected: a rule is refused or reports an error, or the group has at most 2 files after 25 quiet periods.
--control: ben subscribes into another directory.
"""

import os
import sys
import time

from lib import run, wait

IS_CONTROL = "--control" in sys.argv


def run_scenario(world):
    sharer, subscriber, observer = world.group(["ana", "ben", "cy"])
    directory = f"{world.dir}/dailies"
    os.mkdir(directory)
    assert sharer.cli("watch", directory, "--quiet-period", "1", "--tag", "dailies")[0] == 0
    result = subscriber.cli("subscribe", subscriber.out if IS_CONTROL else directory, "--tag", "dailies")
    world.say("subscribe exit code:", result[0])
    with open(f"{directory}/cut.bin", "wb") as file:
        file.write(os.urandom(20_000))
    assert wait(observer.ids, 30), "the export was not shared"
    time.sleep(25)
    names = [share["name"] for share in observer.get("files")["files"]]
    errors = [rule["error"] for rule in sharer.get("watches")["rules"] + subscriber.get("subscriptions")["rules"]]
    world.expect(
        len(names) <= 2,
        "one export gives at most 2 shares",
        f"{len(names)} shares, {len(os.listdir(directory))} files on disk",
        f"errors={errors}",
        f"longest name: {max(names, key=len)}",
    )


run(run_scenario, sys.argv[1])
