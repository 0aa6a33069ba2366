"""A saved file is reported as abandoned, and its subscription job fails, on a device that has only its offer.

Steps: ana subscribes to all shares. While ben's laptop seals cut.mov, a partition separates ana from the others, where
the share becomes saved. ana removes the laptop, and fetches the full ID. The partition heals, and ana confirms the
share.
Promise (F3, M9, A4, A6): a fetch waits for the entry and a seeder; a subscription fetches a share after `confirm`.
Expected: the fetch does not exit 6, and the subscription writes the file. With --control, ana removes the laptop after
the heal.
"""

import os
import shutil
import sys

import lib
from steps import add_device, fetch_file, require, run_command

IS_CONTROL = "--control" in sys.argv


def run_scenario(world):
    ana, ben, _, _ = (add_device(world, name) for name in ("ana", "ben", "cleo", "dan"))
    laptop = add_device(world, "laptop", device_of=ben)
    incoming_directory, source_directory, slow_directory = (
        f"{world.dir}/{name}" for name in ("incoming", "source", "slow")
    )
    lib.sh(f"mkdir {incoming_directory} {source_directory} {slow_directory}")
    expected_digest = lib.sha(shutil.move(world.source(2 * lib.MB), source_directory + "/cut.mov"))
    lib.sh(f"bindfs --read-rate=400k {source_directory} {slow_directory}")
    world.mounts.append(slow_directory)
    run_command(ana, "drain")
    run_command(ana, "subscribe", incoming_directory)
    require(world.converge(), "no initial convergence")

    file_id = run_command(laptop, "share", slow_directory + "/cut.mov", "--no-wait")["file_id"]
    require(lib.wait(lambda: ana.get("jobs")["jobs"], 20, 0.05), "ana did not receive the offer")
    world.cut([ana])
    require(
        laptop.get("share", file=file_id, should_wait=True, timeout_seconds=50)["state"] == "saved",
        "the share was not saved",
    )
    require(file_id not in ana.ids(), "ana received the share before the partition")
    laptop.stop()
    if not IS_CONTROL:
        run_command(ana, "remove", "--device", laptop.device_id, "--force")
    exit_code, _, stderr = fetch_file(world, ana, file_id, timeout=40)
    world.expect(exit_code != 6, "the fetch of a saved file does not exit 6", f"exit {exit_code}", repr(stderr))

    world.heal()
    require(lib.wait(lambda: file_id in ana.ids(), 60, 1), "ana did not receive the share after the heal")
    if IS_CONTROL:
        run_command(ana, "remove", "--device", laptop.device_id, "--force")
    if run_command(ana, "unconfirmed")["effects"]:
        run_command(ana, "confirm", "--device", laptop.device_id)
    output_path = incoming_directory + "/cut.mov"
    world.expect(
        lib.wait(lambda: os.path.exists(output_path), 70, 1) and lib.sha(output_path) == expected_digest,
        "the subscription writes the confirmed file",
        ana.get("jobs"),
        ana.get("subscriptions"),
    )
    world.say("a new fetch exits", fetch_file(world, ana, "cut.mov")[0])


if __name__ == "__main__":
    lib.run(run_scenario, sys.argv[1])
